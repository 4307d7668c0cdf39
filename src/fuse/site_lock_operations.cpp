// A lock of a staged file is granted once no lock of this mount conflicts with it, and then none at the site.

#include <fcntl.h>

#include "fuse/file_system.h"
#include "topology/lock_limits.h"

namespace paldera::mount {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 100ms;
// How long a close waits for the site to learn of it, and a request that may not block waits for such a close.
constexpr Duration kClosingTimeout = 5s;
// A new leader waits for the report of a dead mount until its lease ends.
constexpr Duration kUndecidedTimeout = kLockLease + 15s;

// The site adds a granted lock to the others. It learns from a report if that has downgraded or extended one.
bool may_change_held_lock(LockTable& locks, const LockedFileId& file, const FileLock& lock) {
  if (lock.is_flock) return !lock.is_exclusive && locks.has_exclusive_lock(file, lock);
  const FileLock surrounding_lock{.is_exclusive = true,
                                  .first_offset = std::max<std::uint64_t>(lock.first_offset, 1) - 1,
                                  .last_offset = lock.last_offset + 1};
  return locks.find_conflict(file, surrounding_lock).has_value();
}

}  // namespace

Worker& FileSystem::get_lock_worker(const LockedFileId& file) const {
  return *workers_[std::hash<std::string>()(file.dataset_path) % workers_.size()];
}

void FileSystem::post_site_lock_request(const LockRequest& call) {
  Worker& worker = get_lock_worker(call.file);
  worker.post_task([=, this, &worker] { return request_site_lock(worker, call); });
}

Task<void> FileSystem::request_site_lock(Worker& worker, LockRequest call) {
  SiteLocks& site_locks = worker.get_site_locks(locks_);
  const LockedFileId& file = call.file;
  const bool needs_report = may_change_held_lock(locks_, file, call.lock);
  bool is_granted = false;
  std::function<void()> on_grant;
  if (!call.is_query) on_grant = [&] { is_granted = locks_.insert_site_lock(file, call.lock); };
  const Result<pb::UpdateLocks::Response> response =
      co_await site_locks.request_lock(file.dataset_path, to_site_lock(file, call.lock), on_grant);
  if (is_granted) {
    // After a failure the next renewal reports it.
    if (needs_report) static_cast<void>(co_await site_locks.report_change(file.dataset_path, file.inode_number, {}));
    co_return call.request.reply_error_number(0);
  }
  if (!response.is_ok() && !response.has_error(ErrorCode::kExpired)) {
    co_return call.request.refuse_operation(ENOLCK, nodes_.get_node(call.node_id).path, response.get_error().message);
  }

  Clock& clock = worker.get_clock();
  const Duration elapsed_time = clock.get_time() - call.start_time;
  const bool is_decided = response.is_ok() && !response->is_undecided();
  if (is_decided && response->has_conflicting_lock()) {
    const pb::FileLock& conflict = response->conflicting_lock();
    // As flock(2) does, so that the holders of two shared locks can both ask for exclusive ones.
    if (call.lock.is_flock && locks_.release_range(file, call.lock)) {
      static_cast<void>(co_await site_locks.report_change(file.dataset_path, file.inode_number, {}));
    }
    if (!call.may_block && (!conflict.is_closing() || elapsed_time >= kClosingTimeout)) {
      if (!call.is_query) co_return call.request.reply_error_number(EAGAIN);
      co_return reply_conflict(call.request, FileLock{.is_exclusive = conflict.is_exclusive(),
                                                      .first_offset = conflict.first_offset(),
                                                      .last_offset = conflict.last_offset()});
    }
  } else if (is_decided && call.is_query) {
    co_return reply_conflict(call.request, std::nullopt);
  } else if (is_decided) {
    site_locks.schedule_report(file.dataset_path);  // Another request of this mount has been granted first.
  } else if (!call.may_block && elapsed_time >= kUndecidedTimeout) {
    co_return call.request.refuse_operation(ENOLCK, nodes_.get_node(call.node_id).path,
                                            "the site does not know the locks of another mount");
  }
  co_await clock.sleep_for(std::clamp(elapsed_time / 4, kMinPollInterval, kMaxPollInterval));
  if (is_stopping_) co_return call.request.reply_error_number(ENOTCONN);
  if (call.may_block && fuse_req_interrupted(call.request.get_handle()) != 0) {
    co_return call.request.reply_error_number(EINTR);
  }
  call.is_query ? find_lock_conflict(call) : acquire_lock(call);
}

// The next holder may be on another host, and must find what was written under the lock.
void FileSystem::save_locked_writes(LockRequest call, const std::function<void(const LockRequest&)>& proceed) {
  if (!locks_.has_exclusive_lock(call.file, call.lock)) return proceed(call);
  post_node_operation(call.node_id, [=](Worker& /*worker*/, NodeState node) -> Task<void> {
    const Status status = node.file ? co_await node.file->save_changes() : Status{};
    LockRequest saved_call = call;
    if (!status.is_ok()) saved_call.request.replace_success(get_error_number(status.get_error().code));
    proceed(saved_call);
  });
}

void FileSystem::release_site_lock(const LockRequest& call) {
  Worker& worker = get_lock_worker(call.file);
  worker.post_task([=, this, &worker]() -> Task<void> {
    bool was_held = false;
    const Status status = co_await worker.get_site_locks(locks_).report_change(
        call.file.dataset_path, call.file.inode_number, [&] { was_held = locks_.release_range(call.file, call.lock); });
    const bool is_lost =
        locks_.has_lost_lock(call.lock.handle_id) || (was_held && status.has_error(ErrorCode::kExpired));
    is_lost ? refuse_lost_lock(call.request, call.node_id) : call.request.reply_error_number(0);
  });
}

void FileSystem::schedule_lock_report(const LockedFileId& file) {
  Worker& worker = get_lock_worker(file);
  worker.post_task([=, this, &worker]() -> Task<void> {
    worker.get_site_locks(locks_).schedule_report(file.dataset_path);
    co_return;
  });
}

// The kernel does not wait for the RELEASE that ends a lock, so the site learns before the close returns that the lock
// may be ending. A request of another host then waits for the outcome.
void FileSystem::announce_close(Request request, const fuse_file_info& info,
                                const std::function<void(Request)>& flush) {
  const auto proceed = [this, request, flush, handle_id = info.fh](bool is_unconfirmed) {
    Request checked_request = request;
    if (is_unconfirmed || locks_.has_lost_lock(handle_id)) checked_request.replace_success(EIO);
    flush(checked_request);
  };
  const FileHandle& handle = get_file_handle(info);
  if (!handle.uses_site_locks()) return proceed(false);
  const LockedFileId file = handle.get_locked_file_id();
  if (!locks_.begin_close(file, info.fh, info.lock_owner)) return proceed(false);
  Worker& worker = get_lock_worker(file);
  worker.post_task([=, this, &worker, &clock = worker.get_clock()]() -> Task<void> {
    const Status status = co_await run_with_deadline(
        clock, clock.get_deadline(kClosingTimeout),
        worker.get_site_locks(locks_).report_change(file.dataset_path, file.inode_number, {}));
    proceed(status.has_error(ErrorCode::kExpired));
  });
}

void FileSystem::refuse_lost_lock(const Request& request, NodeId id) {
  request.refuse_operation(EIO, nodes_.get_node(id).path, "the descriptor has lost its lock; open the file again");
}

}  // namespace paldera::mount
