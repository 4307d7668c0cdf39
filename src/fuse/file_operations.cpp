#include <fcntl.h>

#include "fuse/draft_file.h"
#include "fuse/file_system.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera::mount {
namespace {

// In failure timeouts: how long a create waits for the replica site to release the name (I10).
constexpr int kNameWaitFactor = 3;
constexpr Duration kNamePollInterval = 10ms;
constexpr int kMaxOpenAttemptCount = 32;
constexpr Duration kFreeNameLifetime = 100ms;
// A smaller read is cheaper through the page cache, so it counts as this many bytes.
constexpr std::uint64_t kMinDirectReadBytes = 128 * kKiB;

bool is_writing_open(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// For a READ or a WRITE.
bool bypasses_page_cache(const fuse_file_info& info) { return info.lock_owner != 0; }

// By an entry, or by a file that is open on another mount.
bool is_name_taken(const Status& status) {
  return status.has_error(ErrorCode::kAlreadyExists) || status.has_error(ErrorCode::kConflict);
}

void refuse_change(Worker& worker, const Request& request, const NodeState& node) {
  const pb::SiteRole role = worker.get_client().get_view().get_map().role();
  if (is_read_only_site(role)) {
    return request.refuse_operation(EROFS, node.path, "this site is read-only");
  }
  request.refuse_operation(
      EPERM, node.path, fmt::format("a closed file cannot be overwritten, appended to or truncated; {}", kStagingHint));
}

void refuse_foreign_writer(const Request& request, std::string_view path) {
  request.refuse_operation(EPERM, path, "the writer is outside the mount's PID namespace");
}

}  // namespace

FileHandle& FileSystem::create_handle(Worker& worker, fuse_file_info& info, const NodeState& node) {
  info.fh =
      reinterpret_cast<std::uint64_t>(new FileHandle{.node_id = node.id, .inode_number = node.attributes.inode_number});
  FileHandle& handle = get_file_handle(info);
  handle.dataset_path = worker.get_dataset_path(node.path);
  if (node.attributes.is_staged()) hold_staged_file(worker, handle, node);
  return handle;
}

// Writers use the page cache. Only then does the kernel update mapped pages, and send FSYNC for O_SYNC.
// No open may drop the pages of a node that can be written: the kernel changes a page before it sends the WRITE, and a
// READ in between would restore the old bytes.
void FileSystem::create_write_handle(fuse_file_info& info, const NodeState& node, const WriteHandle& write_handle) {
  info.keep_cache = !nodes_.take_written_flag(node.id);
  FileHandle& handle = create_handle(node.file->get_worker(), info, node);
  handle.file = node.file;
  handle.write_handle = write_handle;
}

void FileSystem::record_free_name(FreeName name) {
  const std::lock_guard lock(mutex_);
  FreeName& slot = free_names_[std::hash<std::string>()(name.path) % free_names_.size()];
  slot = std::move(name);
}

Task<Result<bool>> FileSystem::check_creation(Worker& worker, NodeId parent_id, std::string name) {
  Client& client = worker.get_client();
  {
    const std::string path = get_child_path(parent_id, name);
    const std::lock_guard lock(mutex_);
    FreeName& slot = free_names_[std::hash<std::string>()(path) % free_names_.size()];
    if (slot.parent_id == parent_id && slot.path == path &&
        get_monotonic_time() - std::exchange(slot.time, {}) < kFreeNameLifetime) {
      co_return slot.is_staging;
    }
  }
  const Deadline deadline = worker.get_clock().get_deadline(kNameWaitFactor * client.get_view().get_failure_timeout());
  while (true) {
    CO_ASSIGN_OR_RETURN(const NameState state, co_await look_up_child(worker, parent_id, name));
    if (state.entry) co_return Error{ErrorCode::kAlreadyExists, "the name exists"};
    if (state.creation_status.is_ok()) co_return state.is_staging;
    const bool is_final = !state.creation_status.has_error(ErrorCode::kNameNotReleased);
    if (is_final || get_monotonic_time() >= deadline) co_return state.creation_status.get_error();
    co_await worker.get_clock().sleep_for(kNamePollInterval);
  }
}

// A directory stays with one worker, and so in one open segment, until its files overlap in time.
Worker& FileSystem::choose_writing_worker(NodeId parent_id) const {
  Worker* chosen = workers_[parent_id % workers_.size()].get();
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (worker->get_open_file_count() * 2 < chosen->get_open_file_count()) chosen = worker.get();
  }
  return *chosen;
}

Task<Result<NodeState>> FileSystem::create_draft_file(Worker& worker, NodeId parent_id, std::string name,
                                                      NodeAttributes attributes) {
  attributes.inode_number = next_inode_number_++;
  // DraftFile recovers the bytes after every failed close.
  const CreateOptions options{
      .accepts_identical = false, .recovers_after_finish = false, .inode_number = attributes.inode_number};
  CO_ASSIGN_OR_RETURN(auto writer, co_await worker.get_client().create_file(get_child_path(parent_id, name), options));
  CO_RETURN_IF_ERROR(co_await writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD));
  std::optional<NodeState> node = nodes_.add_open_file(parent_id, name, attributes, [&](NodeId id) {
    return std::make_shared<DraftFile>(make_file_dependencies(worker), id,
                                       FileIdentity{device_, attributes.inode_number}, std::move(writer));
  });
  if (!node) co_return Error{ErrorCode::kAlreadyExists, "another process is writing it"};
  worker.add_open_file(node->file);
  co_return *std::move(node);
}

Task<Result<NodeState>> FileSystem::create_new_file(Worker& worker, NodeId parent_id, std::string name,
                                                    NodeAttributes attributes) {
  CO_ASSIGN_OR_RETURN(const bool is_staging, co_await check_creation(worker, parent_id, name));
  CO_RETURN_IF_ERROR(co_await check_writable_format(worker.get_client()));
  co_return co_await (is_staging ? create_staged_file(worker, parent_id, name, attributes)
                                 : create_draft_file(worker, parent_id, name, attributes));
}

void FileSystem::create_file(Request request, NodeId parent_id, std::string name, mode_t mode, fuse_file_info info) {
  if (request.get_caller().pid == 0) return refuse_foreign_writer(request, get_child_path(parent_id, name));
  repeated_opens_.record_name(request.get_caller().pid, parent_id, name);
  repeated_opens_.remove_stale_link(request.get_caller().pid);
  // The kernel does not repeat a create twice.
  const bool may_open = (info.flags & O_EXCL) == 0 && repeated_opens_.has_open(request.get_caller().pid);
  Worker& worker = choose_writing_worker(parent_id);
  worker.post_task([=, this, &worker]() mutable -> Task<void> {
    const auto create_node = [&]() -> Task<Result<NodeState>> {
      const PathLocks::Lock lock = co_await lock_path(worker, parent_id, name);
      const NodeAttributes attributes = make_new_attributes(request, parent_id, mode);
      Result<NodeState> created = co_await create_new_file(worker, parent_id, name, attributes);
      for (int attempt = 0; may_open && attempt < kMaxOpenAttemptCount; ++attempt) {
        if (!created.has_error(ErrorCode::kAlreadyExists)) break;
        CO_ASSIGN_OR_RETURN(const std::optional<NodeState> opened,
                            co_await open_existing_file(worker, request, parent_id, name, info.flags));
        if (opened) co_return *opened;
        created = co_await create_new_file(worker, parent_id, name, attributes);
      }
      co_return created;
    };
    const Result<NodeState> node = co_await create_node();
    const bool is_exclusive = (info.flags & O_EXCL) != 0;
    if (node.has_error(ErrorCode::kAlreadyExists) && !is_exclusive) co_return request_repeated_open(request);
    repeated_opens_.remove_open(request.get_caller().pid);
    if (is_exclusive && is_name_taken(to_status(node))) co_return request.reply_error_number(EEXIST);
    if (!node.is_ok()) co_return request.reply_status(node.get_error(), get_child_path(parent_id, name));
    create_write_handle(info, *node,
                        node->file->add_handle(request.get_caller().pid, info.flags).value_or(WriteHandle{}));
    const fuse_entry_param entry = make_entry_reply(*node);
    fuse_reply_create(request.get_handle(), &entry, &info);
  });
}

// GNU tar creates a file with mknod() to set its extended attributes, and then opens it for writing.
void FileSystem::make_empty_file(Request request, NodeId parent_id, std::string name, mode_t mode) {
  if (request.get_caller().pid == 0) return refuse_foreign_writer(request, get_child_path(parent_id, name));
  Worker& worker = choose_writing_worker(parent_id);
  worker.post_task([=, this, &worker]() -> Task<void> {
    PathLocks::Lock path_lock = co_await lock_path(worker, parent_id, name);
    const Result<NodeState> node =
        co_await create_new_file(worker, parent_id, name, make_new_attributes(request, parent_id, mode));
    path_lock.reset();
    if (is_name_taken(to_status(node))) co_return request.reply_error_number(EEXIST);
    if (!node.is_ok()) co_return request.reply_status(node.get_error(), get_child_path(parent_id, name));
    const std::shared_ptr<WritableFile> file = node->file;
    const Semaphore::Permit lock = co_await file->lock_file();
    Status status = Error{ErrorCode::kUnavailable, "the mount is stopping"};
    if (file->is_open()) status = co_await file->reserve_name();
    if (!status.is_ok()) {
      if (node->is_unpublished()) nodes_.remove_unpublished_file(node->id);
      if (file->is_open()) static_cast<void>(co_await file->close_unused_file());
      nodes_.forget_node(node->id, 1);
      co_return status.has_error(ErrorCode::kAlreadyExists) ? request.reply_error_number(EEXIST)
                                                            : request.reply_status(status, node->path);
    }
    file->start_first_open_timeout(request.get_caller().pid);
    reply_entry(request, nodes_.get_node(node->id));
  });
}

void FileSystem::open_file(Request request, NodeId id, fuse_file_info info) {
  const NodeState node = nodes_.get_node(id);
  if (node.attributes.is_staged()) repeated_opens_.remove_stale_link(request.get_caller().pid);
  if (is_writing_open(info.flags)) {
    if (request.get_caller().pid == 0) return refuse_foreign_writer(request, node.path);
    return barrier_.run_after_received([=, this] { open_for_writing(request, id, info); });
  }
  advance_scan(node);
  Worker& worker = read_path_.get_block_worker(node.attributes.entry_key, 0);
  worker.post_task([=, this, &worker]() -> Task<void> {
    const Status status = co_await check_mover_open(worker, request.get_caller().pid, node);
    if (!status.is_ok()) co_return request.reply_status(status, node.path);
    if (node.file || node.attributes.is_staged()) co_return open_for_reading(worker, request, node, info);
    co_await open_closed_file(worker, request, node, info);
  });
}

void FileSystem::open_for_writing(Request request, NodeId id, fuse_file_info info) {
  post_writing_operation(
      request, id, ReadGrantFallback::kSkipLease, [=, this](Worker& worker, NodeState node) mutable -> Task<void> {
        if (!node.file && node.attributes.is_staged_file()) {
          // Without cached pages, a mapping fails at its first access instead of its write-back.
          info.keep_cache = (info.flags & O_ACCMODE) != O_RDWR && !nodes_.take_written_flag(id);
          FileHandle& handle = create_handle(worker, info, node);
          handle.deferred_open = std::make_unique<DeferredOpen>(info.flags, request.get_caller().pid);
          const std::lock_guard lock(deferred_opens_mutex_);
          deferred_opens_[{id, handle.deferred_open->thread_id}] = &handle;
          fuse_reply_open(request.get_handle(), &info);
          co_return;
        }
        if (!node.file) {
          const bool is_current = node.attributes.entry_key != 0 && (co_await fetch_entry(worker, node)).is_ok();
          co_return is_current ? refuse_change(worker, request, node) : request.reply_error_number(ESTALE);
        }
        const std::optional<WriteHandle> write_handle = node.file->add_handle(request.get_caller().pid, info.flags);
        if (!write_handle)
          co_return open_for_writing(request, id, info);  // After the close that is waiting for the lock.
        create_write_handle(info, node, *write_handle);
        fuse_reply_open(request.get_handle(), &info);
      });
}

bool FileSystem::complete_truncating_open(const NodeState& node, FileHandle* handle, pid_t thread_id) {
  if (handle != nullptr) return handle->complete_deferred_open(node.file, thread_id);
  const std::lock_guard lock(deferred_opens_mutex_);
  const auto found = deferred_opens_.find({node.id, thread_id});
  return found == deferred_opens_.end() || found->second->complete_deferred_open(node.file, thread_id);
}

void FileSystem::unregister_deferred_open(FileHandle& handle) {
  if (!handle.deferred_open) return;
  const std::lock_guard lock(deferred_opens_mutex_);
  const auto found = deferred_opens_.find({handle.node_id, handle.deferred_open->thread_id});
  if (found != deferred_opens_.end() && found->second == &handle) deferred_opens_.erase(found);
}

// For a file that is open here or staged. The kernel has just looked its name up, so the node is current.
void FileSystem::open_for_reading(Worker& worker, Request request, const NodeState& node, fuse_file_info info) {
  FileHandle& handle = create_handle(worker, info, node);
  if (node.attributes.is_staged()) add_staged_reader(handle);
  // Cached pages would show another host's writes out of order. Beside local writers, the mapping of a descriptor with
  // direct_io would drop their pages.
  info.direct_io = node.attributes.is_live;
  info.keep_cache = !node.attributes.is_live && (node.file || !nodes_.take_written_flag(node.id));
  fuse_reply_open(request.get_handle(), &info);
}

// Asks the site even if the kernel has the name and the pages, so that an open never shows a replaced file.
Task<void> FileSystem::open_closed_file(Worker& worker, Request request, NodeState node, fuse_file_info info) {
  const PathLocks::Lock lock = co_await lock_path(worker, node.id);
  node.path = nodes_.get_node(node.id).path;
  const TimePoint time = get_monotonic_time();
  auto reader = co_await worker.get_client().open_file(node.path, RedirectPolicy::kRefuse);
  // The name may have a directory or a symbolic link by now, or lie below a file.
  const bool has_no_file = is_stale_path(to_status(reader)) || reader.has_error(ErrorCode::kIsDirectory) ||
                           reader.has_error(ErrorCode::kInvalidArgument);
  if (has_no_file) co_return request.reply_error_number(ESTALE);
  if (!reader.is_ok()) co_return request.reply_status(reader.get_error(), node.path);
  const NodeAttributes attributes = convert_entry(worker, (*reader)->get_entry());
  if (!attributes.is_same_entry(node.attributes) ||
      !nodes_.confirm_open(node.id, attributes, time, request.get_caller().pid)) {
    co_return request.reply_error_number(ESTALE);
  }
  FileHandle& handle = create_handle(worker, info, node);
  handle.stream.file = make_stored_file(worker, node);
  worker.get_cache().add_reader(*handle.stream.file, *std::move(reader));
  // Filling the page cache takes a reader longer than its reads, and gains only if the file is read again.
  handle.reads_directly = has_coherent_direct_io_ && node.attributes.size >= min_direct_file_bytes_ &&
                          nodes_.add_direct_read_bytes(node.id, 0) < node.attributes.size;
  info.direct_io = handle.reads_directly;
  info.keep_cache = !nodes_.take_written_flag(node.id);
  fuse_reply_open(request.get_handle(), &info);
}

void FileSystem::read_data(Request request, NodeId id, const fuse_file_info& info, std::uint64_t offset,
                           std::size_t size) {
  FileHandle& handle = get_file_handle(info);
  request = handle.pending_reads.add_read(request, offset, size, bypasses_page_cache(info));
  if (const std::shared_ptr<WritableFile> file = nodes_.find_file(id); file && !bypasses_page_cache(info)) {
    file->get_direct_write_guard().record_cached_read();
  }
  if (handle.staged_worker != nullptr) return read_staged_file(request, id, handle, offset, size);
  if (handle.reads_directly) nodes_.add_direct_read_bytes(id, std::max(size, kMinDirectReadBytes));
  if (std::unique_lock lock(handle.stream.mutex); handle.stream.file) {
    const std::shared_ptr<const StoredFile> file = handle.stream.file;
    lock.unlock();
    if (offset == 0) prefetch_scanned_files(id, *file);  // The reply can end the node.
    return read_path_.read_data(request, handle.stream, offset, size);
  }
  read_open_file(request, id, handle, offset, size);
}

void FileSystem::read_open_file(Request request, NodeId id, FileHandle& handle, std::uint64_t offset,
                                std::size_t size) {
  post_node_operation(id, [=, this, &handle](Worker& worker, NodeState node) -> Task<void> {
    if (node.is_truncating) {
      co_return defer_read([=, this, &handle] { read_open_file(request, id, handle, offset, size); });
    }
    if (node.file) {
      const Result<Buffer> data = co_await node.file->read_data(offset, size);
      if (!data.is_ok()) co_return request.reply_status(data.get_error(), node.path);
      const iovec piece{data->data(), data->size()};
      co_return request.reply_data({&piece, 1});
    }
    if (node.attributes.entry_key == 0) co_return request.refuse_operation(ESTALE, node.path, "it was not published");
    if (handle.staged_worker != nullptr) co_return read_staged_file(request, id, handle, offset, size);
    ReadStream& stream = handle.stream;
    if (const std::lock_guard lock(stream.mutex); !stream.file) stream.file = make_stored_file(worker, node);
    read_path_.read_data(request, stream, offset, size);
  });
}

void FileSystem::write_data(Request request, const fuse_file_info& info, std::uint64_t offset, Buffer data) {
  FileHandle& handle = get_file_handle(info);
  const pid_t thread_id = info.writepage ? 0 : request.get_caller().pid;
  const std::shared_ptr<WritableFile> file = handle.get_file();
  const auto post_write = [&] { file->write_data(request, handle.write_handle, thread_id, offset, std::move(data)); };
  if (bypasses_page_cache(info)) {
    // The guard of a deferred open may be younger than a READ that has overtaken this write.
    const bool is_guarded = file && !handle.deferred_open;
    if (!is_guarded || !file->get_direct_write_guard().post_direct_write(post_write)) {
      fuse_reply_write(request.get_handle(), 0);
    }
    return;
  }
  if (file) return post_write();
  if (!handle.deferred_open) return request.reply_error_number(EBADF);
  write_without_lease(request, handle, thread_id, offset, std::move(data));
}

// Another handle may have the lease, and the kernel writes a mapping back through any handle that was mapped.
void FileSystem::write_without_lease(Request request, FileHandle& handle, pid_t thread_id, std::uint64_t offset,
                                     Buffer data) {
  post_node_operation(handle.node_id, [=, this, &handle](Worker& /*worker*/, NodeState node) -> Task<void> {
    if (node.file && handle.complete_deferred_open(node.file, thread_id)) {
      co_return handle.get_file()->write_data(request, handle.write_handle, thread_id, offset, data);
    }
    if (thread_id == 0) nodes_.record_failed_write_back(node.id);
    handle.deferred_open->has_refused_write = true;
    request.refuse_operation(EACCES, node.path,
                             "a key without a read grant must truncate a staged file to size 0 before it writes");
  });
}

// Space cannot be reserved, so allocation only extends the file.
void FileSystem::allocate_range(Request request, NodeId id, int mode, std::uint64_t end_offset) {
  if (mode != 0) return request.reply_error_number(mode == FALLOC_FL_KEEP_SIZE ? 0 : EOPNOTSUPP);
  post_node_operation(id, [=, this](Worker& worker, NodeState node) -> Task<void> {
    if (co_await resize_file(worker, request, node, std::max(end_offset, node.attributes.size))) {
      request.reply_error_number(0);
    }
  });
}

Task<bool> FileSystem::resize_file(Worker& worker, Request request, const NodeState& node, std::uint64_t size) {
  if (!node.file) {
    refuse_change(worker, request, node);
  } else if (size > kMaxFileBytes) {
    request.refuse_operation(EFBIG, node.path, "a file has at most 1 TiB");
  } else if (const Status status = co_await node.file->truncate_file(size, request.get_caller().pid); !status.is_ok()) {
    request.reply_status(status, node.path);
  } else {
    co_return true;
  }
  co_return false;
}

void FileSystem::flush_file(Request request, const fuse_file_info& info) {
  FileHandle& handle = get_file_handle(info);
  unregister_deferred_open(handle);
  const pid_t thread_id = request.get_caller().pid;
  handle.pending_reads.record_close(thread_id);
  const auto end_locks = [=, this] { end_locks_at_close(thread_id, info); };
  if (const std::shared_ptr<WritableFile> file = handle.get_file()) {
    const bool ends_record_lock = locks_.has_record_lock(handle.get_locked_file_id(), info.lock_owner);
    return file->flush_file(request, handle.write_handle, ends_record_lock, end_locks);
  }
  end_locks();
  request.reply_error_number(handle.deferred_open && handle.deferred_open->has_refused_write ? EACCES : 0);
}

// The file of a handle that writes may have ended with an error, and the node may have another by now.
void FileSystem::synchronize_file(Request request, NodeId id, const fuse_file_info& info) {
  if (const std::shared_ptr<WritableFile> file = get_file_handle(info).get_file())
    return file->synchronize_file(request);
  post_node_operation(id, [request](Worker& /*worker*/, NodeState node) -> Task<void> {
    if (node.file) co_return request.reply_status(co_await node.file->save_changes(), node.path);
    if (node.attributes.entry_key == 0) co_return request.refuse_operation(ESTALE, node.path, "it was not published");
    request.reply_error_number(0);
  });
}

void FileSystem::release_file(Request request, const fuse_file_info& info) {
  unregister_deferred_open(get_file_handle(info));
  end_locks_at_release(info);
  get_file_handle(info).pending_reads.run_after_reads([=, this] {
    const std::unique_ptr<FileHandle> handle(&get_file_handle(info));
    if (handle->staged_worker != nullptr) release_staged_file(*handle);
    handle->file ? handle->file->release_handle(request) : request.reply_error_number(0);
  });
}

}  // namespace paldera::mount
