// The files of staging datasets. journal/staged-files-in-the-mount.md has the reasoning.

#include <fcntl.h>

#include <boost/asio/ip/host_name.hpp>

#include "base/path.h"
#include "base/scope_exit.h"
#include "fuse/file_system.h"
#include "fuse/leased_file.h"

namespace paldera::mount {
namespace {

// How long a lease waits for the kernel to repeat the call that took it.
constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kLocalWriterPollInterval = 40ms;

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

bool is_leased_by_this_mount(const Status& status) {
  return status.has_error(ErrorCode::kConflict) &&
         status.get_error().message.find(get_writer_name() + ";") != std::string::npos;
}

// A request has neither the caller's other groups nor its capabilities, and the kernel has more rules for these bits.
bool is_evidently_permitted(uid_t user_id, const NodeAttributes& file, const NodeAttributes& directory) {
  constexpr mode_t kOwnerAccess = S_IRUSR | S_IWUSR;
  return file.owner.user_id == user_id && (file.mode & (kOwnerAccess | S_ISUID | S_ISGID)) == kOwnerAccess &&
         (directory.mode & S_ISVTX) == 0 && !file.inherits_any();
}

}  // namespace

bool lacks_read_grant(const Status& status) {
  return status.has_error(ErrorCode::kPermissionDenied) &&
         status.get_error().message.ends_with("without truncating it needs a read grant");
}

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

// The file gets a new node, so the kernel has no size or pages that the truncation would outdate.
Task<Result<std::optional<NodeState>>> FileSystem::open_existing_file(Worker& worker, Request request, NodeId parent_id,
                                                                      std::string name, int open_flags) {
  const Error exists_error{ErrorCode::kAlreadyExists, "the name exists"};
  CO_ASSIGN_OR_RETURN(const NameState state, co_await look_up_child(worker, parent_id, name));
  if (!state.entry) co_return std::nullopt;
  const NodeAttributes attributes = convert_entry(worker, *state.entry);
  const NodeState parent = nodes_.get_node(parent_id);
  if (!attributes.is_staged_file() || !checks_expected_entries(worker.get_client()) ||
      !is_evidently_permitted(request.get_caller().uid, attributes, parent.attributes) ||
      (open_flags & O_ACCMODE) == O_RDONLY) {
    co_return exists_error;
  }
  const std::string path = join_path(parent.path, name);
  StagedOpenOptions options{.truncates = (open_flags & O_TRUNC) != 0,
                            .writer_name = get_writer_name(),
                            .expected_entries = list_expected_directory(parent)};
  options.expected_entries.push_back(expect_entry(path, attributes));
  auto writer = co_await worker.get_client().open_staged_file(path, std::move(options));
  if (writer.has_error(ErrorCode::kExpired)) co_return std::nullopt;
  // The reply to a create cannot share a node, whose truncation needs the kernel's lock of the inode.
  if (is_leased_by_this_mount(to_status(writer))) {
    co_await worker.get_clock().sleep_for(kLocalWriterPollInterval);
    co_return std::nullopt;
  }
  CO_RETURN_IF_ERROR(writer);
  co_return add_leased_file(worker, parent_id, name, *std::move(writer));
}

void FileSystem::post_leased_operation(NodeId id, ReadGrantFallback fallback, NodeOperation operation,
                                       LeaseFailureHandler on_failure) {
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (node.file || !node.attributes.is_staged_file()) co_return co_await operation(worker, std::move(node));
    // Its client may remember the file from the last close.
    Worker& owner = *workers_[node.attributes.entry_key % workers_.size()];
    owner.post_task([=, this, &owner] { return reopen_staged_file(owner, node, fallback, operation, on_failure); });
  });
}

Task<void> FileSystem::reopen_staged_file(Worker& worker, NodeState node, ReadGrantFallback fallback,
                                          NodeOperation operation, LeaseFailureHandler on_failure) {
  const Error outdated_error{ErrorCode::kExpired, "the name has another file or version"};
  const auto file = std::make_shared<LeasedFile>(make_file_dependencies(worker), node.id,
                                                 FileIdentity{device_, node.attributes.inode_number});
  if (const Status status = co_await check_writable_format(worker.get_client()); !status.is_ok()) {
    co_return on_failure(status, 0);
  }
  Semaphore::Permit lock = co_await file->lock_file();
  // After ESTALE the kernel looks the name up again. If that has a newer version, this call takes the lease for it.
  if (node.attributes.entry_key == 0 || !nodes_.has_name_of_its_file(node.id)) co_return on_failure(outdated_error, 0);
  if (!nodes_.attach_file(node.id, file)) {
    const std::shared_ptr<WritableFile> other = nodes_.find_staged_file(node.attributes.entry_key);
    if (other && other != nodes_.find_file(node.id)) co_return on_failure(outdated_error, 0);
    co_return post_leased_operation(node.id, fallback, std::move(operation), std::move(on_failure));
  }
  PathLocks::Lock path_lock = co_await lock_path(worker, node.id);
  // A lookup of another hard link can move the node, and so release its directory.
  node = nodes_.retain_parent(node.id);
  const NodeState parent = nodes_.get_node(node.parent_id);
  const ScopeExit release_parent([&] { nodes_.forget_node(parent.id, 1); });
  StagedOpenOptions options{.writer_name = get_writer_name(), .expected_entries = list_expected_directory(parent)};
  auto writer = co_await worker.get_client().open_staged_file(node.path, options);
  if (fallback == ReadGrantFallback::kTruncate && lacks_read_grant(to_status(writer))) {
    options.truncates = true;
    options.expected_entries.push_back(expect_entry(node.path, node.attributes));
    writer = co_await worker.get_client().open_staged_file(node.path, options);
  } else if (fallback == ReadGrantFallback::kAwaitTruncation && lacks_read_grant(to_status(writer)) &&
             worker.get_client().get_view().get_format_version() >= 5) {
    options.awaits_truncation = true;
    file->disable_write_queue();  // The writer refuses writes before the truncation.
    writer = co_await worker.get_client().open_staged_file(node.path, options);
  }
  // A truncation ends the kernel's size and pages, whichever version they are from.
  if (writer.is_ok() && (options.truncates ||
                         (!node.is_advanced && convert_own_entry(worker, **writer).is_same_entry(node.attributes)))) {
    nodes_.change_attributes(node.id, [](NodeAttributes& attributes) {
      attributes.is_live = false;
      attributes.appended_size = 0;
      attributes.max_reported_size = UINT64_MAX;
    });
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
  if (successor && options.awaits_truncation) successor->file->disable_write_queue();
  nodes_.detach_file(node.id);
  lease_closed_version(node.id);
  path_lock.reset();
  lock.reset();
  if (fallback == ReadGrantFallback::kSkipLease && lacks_read_grant(status)) {
    node.file = nullptr;
    co_return co_await operation(worker, node);
  }
  // The name has passed to a file that this mount writes, which the retry can share.
  if (!successor && !is_leased_by_this_mount(status) && !status.has_error(ErrorCode::kNotFound)) {
    co_return on_failure(status, 0);
  }
  on_failure(outdated_error, successor ? successor->id : 0);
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
