// The files of staging datasets. journal/staged-files-in-the-mount.md has the reasoning.

#include <boost/asio/ip/host_name.hpp>

#include "base/path.h"
#include "fuse/file_system.h"
#include "fuse/leased_file.h"

namespace paldera::mount {
namespace {

// How long a lease waits for the kernel to repeat the call that took it.
constexpr Duration kHandoverTimeout = 1s;
constexpr std::uint64_t kComparedBlockBytes = 4 * kMiB;
constexpr std::uint64_t kMaxFollowedAppendBytes = 64 * kMiB;

std::string get_writer_name() {
  boost::system::error_code error;
  return fmt::format("the mount with process id {} on host {}", getpid(), boost::asio::ip::host_name(error));
}

NodeAttributes convert_own_entry(const Worker& worker, const StagedFileWriter& writer) {
  NodeAttributes attributes = convert_entry(worker, writer.get_entry());
  attributes.is_live = false;
  return attributes;
}

// Whether the newest version, which `reader` has afterwards, begins with the bytes of `previous`.
Task<bool> check_append(LiveFileReader& reader, const NodeAttributes& previous) {
  std::uint64_t size = previous.size;
  Checksum checksum = previous.checksum;
  while (size < reader.get_entry().size() && reader.get_entry().size() - previous.size <= kMaxFollowedAppendBytes) {
    const Result<BufferList> block = co_await reader.read_range(size, kComparedBlockBytes);
    if (!block.is_ok()) co_return false;
    checksum = compute_checksum(*block, checksum);
    for (const Buffer& buffer : *block) size += buffer.size();
  }
  co_return size == reader.get_entry().size() && checksum == reader.get_entry().checksum();
}

}  // namespace

NodeState FileSystem::add_leased_file(Worker& worker, NodeId parent_id, std::string_view name,
                                      std::unique_ptr<StagedFileWriter> writer) {
  const NodeAttributes attributes = convert_own_entry(worker, *writer);
  const std::optional<NodeState> node = nodes_.add_open_file(parent_id, name, attributes, [&](NodeId id) {
    auto file = std::make_shared<LeasedFile>(WritableFile::Dependencies{nodes_, descriptors_, worker}, id,
                                             FileIdentity{device_, attributes.inode_number});
    file->set_writer(std::move(writer));
    return file;
  });
  CHECK(node.has_value());
  worker.add_open_file(node->file);
  return *node;
}

// Always exclusive, because the kernel has not checked the permissions of an existing file.
Task<Result<NodeState>> FileSystem::create_staged_file(Worker& worker, NodeId parent_id, std::string name,
                                                       NodeAttributes attributes) {
  const StagedOpenOptions options{.creates_file = true,
                                  .is_exclusive = true,
                                  .attributes = to_stored_attributes(attributes),
                                  .writer_name = get_writer_name()};
  CO_ASSIGN_OR_RETURN(auto writer,
                      co_await worker.get_client().open_staged_file(get_child_path(parent_id, name), options));
  nodes_.record_content_change(parent_id, writer->get_entry().creation_unix_ns());
  co_return add_leased_file(worker, parent_id, name, std::move(writer));
}

void FileSystem::post_writing_operation(Request request, NodeId id, NodeOperation operation) {
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (node.file || !node.attributes.is_staged_file()) co_return co_await operation(worker, std::move(node));
    // Its client may remember the file from the last close.
    Worker& owner = *workers_[node.attributes.entry_key % workers_.size()];
    owner.post_task([=, this, &owner] { return reopen_staged_file(owner, request, node, operation); });
  });
}

Task<void> FileSystem::reopen_staged_file(Worker& worker, Request request, NodeState node, NodeOperation operation) {
  const auto file = std::make_shared<LeasedFile>(WritableFile::Dependencies{nodes_, descriptors_, worker}, node.id,
                                                 FileIdentity{device_, node.attributes.inode_number});
  Semaphore::Permit lock = co_await file->lock_file();
  // After ESTALE the kernel looks the name up again.
  if (node.is_detached || node.attributes.entry_key == 0) co_return request.reply_error_number(ESTALE);
  if (!nodes_.attach_file(node.id, file)) {
    const std::shared_ptr<WritableFile> other = nodes_.find_staged_file(node.attributes.entry_key);
    if (other && other != nodes_.find_file(node.id)) co_return request.reply_error_number(ESTALE);
    co_return post_writing_operation(request, node.id, std::move(operation));
  }
  node = nodes_.get_node(node.id);
  // Without O_TRUNC, because the name may belong to another file by now.
  auto writer = co_await worker.get_client().open_staged_file(node.path, {.writer_name = get_writer_name()});
  if (writer.is_ok() && convert_own_entry(worker, **writer).is_same_entry(node.attributes)) {
    file->set_writer(*std::move(writer));
    worker.add_open_file(file);
    co_await operation(worker, nodes_.get_node(node.id));
    if (file->is_open()) static_cast<void>(co_await file->close_unused_file());  // The operation has failed.
    co_return;
  }

  // The kernel's size and pages are those of another version. The lease waits with a new node, so that the kernel's
  // only retry cannot lose the same race.
  const Status status = to_status(writer);
  std::optional<NodeState> successor;
  if (writer.is_ok()) successor = add_leased_file(worker, node.parent_id, get_base_name(node.path), *std::move(writer));
  nodes_.detach_file(node.id);
  lock.reset();
  if (!successor && !status.has_error(ErrorCode::kNotFound)) co_return request.reply_status(status, node.path);
  request.reply_error_number(ESTALE);
  if (!successor) co_return;
  co_await worker.get_clock().sleep_for(kHandoverTimeout);
  lock = co_await successor->file->lock_file();
  if (successor->file->is_open()) static_cast<void>(co_await successor->file->close_unused_file());
  lock.reset();
  nodes_.forget_node(successor->id, 1);
}

// A node keeps its closed version for its readers, unless a newer one only appends to it, which `tail -f` must see.
Task<Result<pb::Entry>> FileSystem::fetch_staged_entry(Worker& worker, const NodeState& node) {
  const TimePoint time = get_monotonic_time();
  const std::unique_ptr<LiveFileReader> reader =
      worker.get_client().open_live_file(make_file_entry(node.attributes, node.path));
  CO_RETURN_IF_ERROR(co_await reader->refresh_entry());
  if (!node.attributes.is_live && reader->get_entry().size() > node.attributes.size &&
      co_await check_append(*reader, node.attributes)) {
    nodes_.advance_version(node.id, node.attributes, convert_entry(worker, reader->get_entry()), time);
  } else {
    nodes_.refresh_node(node.id, convert_entry(worker, reader->get_entry()), time);
  }
  co_return reader->get_entry();
}

void FileSystem::hold_staged_file(Worker& worker, FileHandle& handle, const NodeState& node) {
  handle.staged_worker = &worker;
  handle.staged_readers_key = next_staged_readers_key_++;
  handle.dataset_path = worker.get_dataset_path(node.path);
  worker.get_staged_readers()[handle.staged_readers_key].live =
      worker.get_client().open_live_file(make_file_entry(node.attributes, node.path));
  if (!node.file && !node.attributes.is_live) select_staged_version(handle, node);
}

void FileSystem::select_staged_version(FileHandle& handle, const NodeState& node) {
  const std::lock_guard lock(handle.stream.mutex);
  std::shared_ptr<const StoredFile>& file = handle.stream.file;
  if (file && file->entry.staged().version() >= node.attributes.staged_version) return;
  if (file) read_path_.release_version(file);
  file = std::make_shared<const StoredFile>(handle.dataset_path, make_file_entry(node.attributes, node.path));
  handle.stream.window = {};
  Worker& worker = *handle.staged_worker;
  worker.post_task([&worker, key = handle.staged_readers_key, file]() -> Task<void> {
    worker.get_staged_readers()[key].version =
        worker.get_client().open_file_with_layout(file->dataset_path, file->entry, {});
    co_return;
  });
}

void FileSystem::read_staged_file(Request request, NodeId id, FileHandle& handle, std::uint64_t offset,
                                  std::size_t size) {
  const NodeState node = nodes_.get_node(id);
  if (node.file || node.attributes.entry_key == 0) return read_open_file(request, id, handle, offset, size);
  if (!node.attributes.is_live) {
    select_staged_version(handle, node);
    return read_path_.read_data(request, handle.stream, offset, size);
  }
  Worker& worker = *handle.staged_worker;
  worker.post_task([=, &worker, key = handle.staged_readers_key]() -> Task<void> {
    const std::shared_ptr<LiveFileReader> reader = worker.get_staged_readers()[key].live;
    const Result<BufferList> data = co_await reader->read_range(offset, size);
    reply_buffers(request, {&data, 1}, node.path);
  });
}

void FileSystem::release_staged_file(const FileHandle& handle) {
  if (handle.stream.file) read_path_.release_version(handle.stream.file);
  Worker& worker = *handle.staged_worker;
  worker.post_task([&worker, key = handle.staged_readers_key]() -> Task<void> {
    worker.get_staged_readers().erase(key);
    co_return;
  });
}

}  // namespace paldera::mount
