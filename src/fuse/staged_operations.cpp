// The files of staging datasets. journal/staged-files-in-the-mount.md has the reasoning.

#include <boost/asio/ip/host_name.hpp>

#include "base/path.h"
#include "base/scope_exit.h"
#include "fuse/file_system.h"
#include "fuse/leased_file.h"

namespace paldera::mount {
namespace {

// How long a lease waits for the kernel to repeat the call that took it.
constexpr Duration kHandoverTimeout = 1s;

std::string get_writer_name() {
  boost::system::error_code error;
  return fmt::format("the mount with process id {} on host {}", getpid(), boost::asio::ip::host_name(error));
}

NodeAttributes convert_own_entry(const Worker& worker, const StagedFileWriter& writer) {
  NodeAttributes attributes = convert_entry(worker, writer.get_entry());
  attributes.is_live = false;
  return attributes;
}

bool has_closed_version(const NodeState& node) {
  return !node.file && !node.attributes.is_live && node.attributes.entry_key != 0;
}

ExpectedEntries list_expected_directory(const NodeState& directory) {
  const std::optional<pb::ExpectedEntry> expected = expect_directory(directory);
  return expected ? ExpectedEntries{*expected} : ExpectedEntries{};
}

}  // namespace

NodeState FileSystem::add_leased_file(Worker& worker, NodeId parent_id, std::string_view name,
                                      std::unique_ptr<StagedFileWriter> writer) {
  const NodeAttributes attributes = convert_own_entry(worker, *writer);
  const std::optional<NodeState> node = nodes_.add_open_file(parent_id, name, attributes, [&](NodeId id) {
    auto file = std::make_shared<LeasedFile>(make_file_dependencies(worker), id,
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
                                  .writer_name = get_writer_name(),
                                  .expected_entries = list_expected_directory(nodes_.get_node(parent_id))};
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
  const auto file = std::make_shared<LeasedFile>(make_file_dependencies(worker), node.id,
                                                 FileIdentity{device_, node.attributes.inode_number});
  Semaphore::Permit lock = co_await file->lock_file();
  // After ESTALE the kernel looks the name up again. If that has a newer version, this call takes the lease for it.
  if (node.attributes.entry_key == 0 || !nodes_.has_name_of_its_file(node.id))
    co_return request.reply_error_number(ESTALE);
  if (!nodes_.attach_file(node.id, file)) {
    const std::shared_ptr<WritableFile> other = nodes_.find_staged_file(node.attributes.entry_key);
    if (other && other != nodes_.find_file(node.id)) co_return request.reply_error_number(ESTALE);
    co_return post_writing_operation(request, node.id, std::move(operation));
  }
  PathLocks::Lock path_lock = co_await lock_path(worker, node.id);
  // A lookup of another hard link can move the node, and so release its directory.
  node = nodes_.retain_parent(node.id);
  const NodeState parent = nodes_.get_node(node.parent_id);
  const ScopeExit release_parent([&] { nodes_.forget_node(parent.id, 1); });
  const StagedOpenOptions options{.writer_name = get_writer_name(),
                                  .expected_entries = list_expected_directory(parent)};
  auto writer = co_await worker.get_client().open_staged_file(node.path, options);
  if (writer.is_ok() && !node.is_advanced && convert_own_entry(worker, **writer).is_same_entry(node.attributes)) {
    path_lock.reset();
    file->set_writer(*std::move(writer));
    worker.add_open_file(file);
    co_await operation(worker, nodes_.get_node(node.id));
    if (file->is_open()) static_cast<void>(co_await file->close_unused_file());  // The operation has failed.
    co_return;
  }

  // The kernel's size and pages may be those of another version. The lease waits with a new node, so that the kernel's
  // only retry cannot lose the same race.
  const Status status = to_status(writer);
  std::optional<NodeState> successor;
  if (writer.is_ok()) successor = add_leased_file(worker, node.parent_id, get_base_name(node.path), *std::move(writer));
  nodes_.detach_file(node.id);
  lease_closed_version(node.id);
  path_lock.reset();
  lock.reset();
  // The name has passed to a file that this mount writes, which the retry can share.
  const bool is_leased_here = status.has_error(ErrorCode::kConflict) &&
                              status.get_error().message.find(options.writer_name + ";") != std::string::npos;
  if (!successor && !is_leased_here && !status.has_error(ErrorCode::kNotFound)) {
    co_return request.reply_status(status, node.path);
  }
  request.reply_error_number(ESTALE);
  if (!successor) co_return;
  co_await worker.get_clock().sleep_for(kHandoverTimeout);
  lock = co_await successor->file->lock_file();
  if (successor->file->is_open()) static_cast<void>(co_await successor->file->close_unused_file());
  lock.reset();
  nodes_.forget_node(successor->id, 1);
}

void FileSystem::hold_staged_file(Worker& worker, FileHandle& handle, const NodeState& node) {
  handle.staged_worker = &worker;
  handle.staged_readers_key = next_staged_readers_key_++;
  handle.dataset_path = worker.get_dataset_path(node.path);
  worker.get_staged_readers()[handle.staged_readers_key].live = open_live_reader(worker, node);
}

void FileSystem::add_staged_reader(FileHandle& handle) {
  const std::lock_guard lock(staged_readers_mutex_);
  staged_readers_.emplace(handle.node_id, &handle);
  if (const NodeState node = nodes_.get_node(handle.node_id); has_closed_version(node))
    select_staged_version(handle, node);
}

void FileSystem::lease_closed_version(NodeId id) {
  const std::lock_guard lock(staged_readers_mutex_);
  auto reader = staged_readers_.lower_bound({id, nullptr});
  // Without a reader, the node may no longer exist.
  if (reader == staged_readers_.end() || reader->first != id) return;
  const NodeState node = nodes_.get_node(id);
  if (!has_closed_version(node)) return;
  for (; reader != staged_readers_.end() && reader->first == id; ++reader) select_staged_version(*reader->second, node);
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
  if (node.file || node.is_truncating || node.attributes.entry_key == 0) {
    return read_open_file(request, id, handle, offset, size);
  }
  Worker& worker = *handle.staged_worker;
  if (offset + size > node.attributes.size && offset < node.attributes.appended_size &&
      node.attributes.has_open_append()) {
    return worker.post_task([=, this, &worker] { return read_open_append(worker, request, node, offset, size); });
  }
  if (!node.attributes.is_live) {
    select_staged_version(handle, node);
    return read_path_.read_data(request, handle.stream, offset, size);
  }
  worker.post_task([=, &worker, key = handle.staged_readers_key]() -> Task<void> {
    const std::shared_ptr<LiveFileReader> reader = worker.get_staged_readers()[key].live;
    const Result<BufferList> data = co_await reader->read_range(offset, size);
    reply_buffers(request, {&data, 1}, node.path);
  });
}

void FileSystem::release_staged_file(FileHandle& handle) {
  {
    const std::lock_guard lock(staged_readers_mutex_);
    staged_readers_.erase({handle.node_id, &handle});
  }
  if (handle.stream.file) read_path_.release_version(handle.stream.file);
  Worker& worker = *handle.staged_worker;
  worker.post_task([&worker, key = handle.staged_readers_key]() -> Task<void> {
    worker.get_staged_readers().erase(key);
    co_return;
  });
}

}  // namespace paldera::mount
