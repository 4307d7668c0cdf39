#include <fcntl.h>

#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

// How long a request that may not block waits for the RELEASE of a handle that may have been closed.
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kPollInterval = 2ms;
// A read-ahead that ends within this time is not cancelled for a lock request.
constexpr Duration kReadAheadTimeout = 100ms;
// Between the attempts to get the lock of another mount.
constexpr Duration kMinClaimRetryDelay = 5ms;
// An inspection blocks while the process is in execve().
constexpr Duration kCallInspectionTimeout = 10s;

FileLock make_file_lock(const fuse_file_info& info, const struct flock& range, bool is_flock) {
  const auto first_offset = static_cast<std::uint64_t>(range.l_start);
  return {.is_flock = is_flock,
          .is_exclusive = range.l_type == F_WRLCK,
          .first_offset = first_offset,
          .last_offset = range.l_len == 0 ? INT64_MAX : first_offset + range.l_len - 1,
          .owner_id = info.lock_owner,
          .handle_id = info.fh,
          .process_id = range.l_pid};
}

void reply_conflict(const Request& request, struct flock range, const std::optional<FileLock>& conflict) {
  range.l_type = F_UNLCK;
  if (conflict) {
    range.l_type = conflict->is_exclusive ? F_WRLCK : F_RDLCK;
    range.l_start = static_cast<off_t>(conflict->first_offset);
    range.l_len =
        conflict->last_offset == INT64_MAX ? 0 : static_cast<off_t>(conflict->last_offset) - range.l_start + 1;
    range.l_pid = conflict->process_id;
  }
  fuse_reply_lock(request.get_handle(), &range);
}

}  // namespace

void FileSystem::test_lock(Request request, const fuse_file_info& info, struct flock range) {
  const LockedFileId file = get_file_handle(info).get_locked_file_id();
  const FileLock lock = make_file_lock(info, range, false);
  const auto reply_if_certain = [=, this] {
    const std::optional<FileLock> conflict = locks_.find_conflict(file, lock);
    if (conflict && conflict->is_handle_flushed) return false;
    reply_conflict(request, range, conflict);
    return true;
  };
  if (reply_if_certain()) return;
  start_read_ahead_cancellation(file, /*requires_waiter=*/false);
  start_release_wait(reply_if_certain, [=, this] { reply_conflict(request, range, locks_.find_conflict(file, lock)); });
}

void FileSystem::start_release_wait(std::function<bool()> is_complete, std::function<void()> on_timeout) {
  Worker& worker = get_next_worker();
  worker.post_task([=, &clock = worker.get_clock()]() -> Task<void> {
    for (const Deadline deadline = clock.get_deadline(kReleaseTimeout); clock.get_time() < deadline;) {
      co_await clock.sleep_for(kPollInterval);
      if (is_complete()) co_return;
    }
    on_timeout();
  });
}

void FileSystem::change_lock(Request request, const fuse_file_info& info, const struct flock& range, bool is_flock,
                             bool may_block) {
  FileHandle& file_handle = get_file_handle(info);
  const LockedFileId file = file_handle.get_locked_file_id();
  const FileLock lock = make_file_lock(info, range, is_flock);
  const bool is_writer = file_handle.get_file() != nullptr;
  // No other mount sees a new ordinary file while it has a writer.
  const bool needs_claim = is_flock && lock.is_exclusive && (!is_writer || file_handle.staged_worker != nullptr);
  // Any exclusive holder can take over the claim of the previous one.
  if (is_flock && lock.is_exclusive) file_handle.may_hold_claim = true;
  const bool ends_claim = is_flock && !lock.is_exclusive && file_handle.may_hold_claim;
  const auto complete_request = [=, this](int error_number) {
    if (needs_claim && error_number == 0) return claim_lock(request, file, lock, may_block, is_writer);
    if (!ends_claim) return request.reply_error_number(error_number);
    release_lock_claim(file, [=] { request.reply_error_number(error_number); });
  };
  if (range.l_type == F_UNLCK) {
    locks_.release_range(file, lock);
    return complete_request(0);
  }
  const auto prepare_cancellation = [&](LockTable::WaiterId id) {
    start_read_ahead_cancellation(file);
    if (!may_block) {
      return start_release_wait([this, id] { return !locks_.is_waiting(id); },
                                [this, id] { locks_.cancel_request(id, EAGAIN); });
    }
    if (!is_flock) start_deadlock_detection(id, request.get_caller().pid);
    const auto handle_signal = [](fuse_req_t handle, void* waiter_id) {
      static_cast<FileSystem*>(fuse_req_userdata(handle))
          ->interrupt_lock_request(reinterpret_cast<LockTable::WaiterId>(waiter_id));
    };
    fuse_req_interrupt_func(request.get_handle(), handle_signal, reinterpret_cast<void*>(id));
  };
  locks_.acquire_lock(file, lock, may_block, complete_request, prepare_cancellation);
}

// The other mount ends its claim only after the holder's close has returned, so a request that may not block waits too.
void FileSystem::claim_lock(Request request, LockedFileId file, FileLock lock, bool may_block, bool is_leased) {
  Worker& worker = get_claiming_worker(file);
  worker.post_task([=, this, &worker, &clock = worker.get_clock()]() -> Task<void> {
    Status status = co_await worker.get_lock_claims().acquire_claim(locks_, file, lock.handle_id);
    const Deadline deadline = may_block ? kNoDeadline : clock.get_deadline(kReleaseTimeout);
    const auto is_interrupted = [&] { return is_stopping_ || fuse_req_interrupted(request.get_handle()) != 0; };
    for (Duration delay = kMinClaimRetryDelay;
         status.has_error(ErrorCode::kConflict) && clock.get_time() < deadline && !is_interrupted();
         delay = std::min(2 * delay, LockClaims::kMaxRetryDelay)) {
      co_await clock.sleep_for(delay);
      status = co_await worker.get_lock_claims().acquire_claim(locks_, file, lock.handle_id);
    }
    const bool is_conflict = status.has_error(ErrorCode::kConflict);
    // HDF5 opens no file for writing without the lock. The lease excludes the other writers.
    const bool is_refused = !status.is_ok() && !is_conflict && !is_transient(status.get_error().code);
    if (status.is_ok() || (is_refused && is_leased)) co_return request.reply_error_number(0);
    locks_.release_range(file, lock);
    release_lock_claim(file, [] {});
    if (is_conflict) co_return request.reply_error_number(may_block ? EINTR : EAGAIN);
    request.refuse_operation(ENOLCK, file.dataset_path,
                             "an exclusive lock must exclude other hosts, which needs the creation of a draft: " +
                                 status.get_error().message);
  });
}

void FileSystem::release_lock_claim(LockedFileId file, std::function<void()> on_completion) {
  Worker& worker = get_claiming_worker(file);
  worker.post_task([=, this, &worker]() -> Task<void> {
    co_await worker.get_lock_claims().release_claim(locks_, file);
    on_completion();
  });
}

// On a worker, because libfuse can report a signal while the table's mutex is held.
void FileSystem::interrupt_lock_request(LockTable::WaiterId id) {
  get_next_worker().post_task([this, id]() -> Task<void> {
    locks_.cancel_request(id, EINTR);
    co_return;
  });
}

// A request does not tell F_OFD_SETLKW from F_SETLKW, but the system call of its thread does.
void FileSystem::start_deadlock_detection(LockTable::WaiterId id, pid_t thread_id) {
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker, &clock = worker.get_clock()]() -> Task<void> {
    const auto read_command = [thread_id]() -> Result<std::optional<std::uint64_t>> {
      return read_second_call_argument(thread_id);
    };
    std::optional<std::uint64_t> command;
    while (!command) {
      co_await clock.sleep_for(kPollInterval);
      if (!locks_.is_waiting(id)) co_return;
      const auto result = co_await run_with_deadline(clock, clock.get_deadline(kCallInspectionTimeout),
                                                     worker.get_loop().run_blocking(read_command));
      command = result.is_ok() ? *result : 0;
    }
    if (static_cast<int>(*command) != F_OFD_SETLKW) locks_.check_deadlock(id);
  });
}

void FileSystem::end_locks_at_close(pid_t thread_id, const fuse_file_info& info) {
  const LockedFileId file = get_file_handle(info).get_locked_file_id();
  if (!locks_.has_locks(file)) return;
  locks_.record_close(file, info.fh, info.lock_owner,
                      read_thread_status(thread_id).value_or(ThreadStatus{}).process_id);
  start_read_ahead_cancellation(file);
}

void FileSystem::end_locks_at_release(const fuse_file_info& info) {
  const FileHandle& handle = get_file_handle(info);
  locks_.release_handle(handle.get_locked_file_id(), info.fh);
  if (handle.may_hold_claim) release_lock_claim(handle.get_locked_file_id(), [] {});
}

// Repeated, because the kernel sends further reads as earlier ones end.
void FileSystem::start_read_ahead_cancellation(const LockedFileId& file, bool requires_waiter) {
  // A handle exists while it has a lock.
  const auto cancel_reads = [](std::uint64_t handle_id) {
    get_file_handle({.fh = handle_id}).pending_reads.cancel_read_ahead();
  };
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &clock = worker.get_clock()]() -> Task<void> {
    for (const Deadline deadline = clock.get_deadline(kReleaseTimeout); clock.get_time() < deadline;) {
      co_await clock.sleep_for(kReadAheadTimeout);
      if (!locks_.visit_flushed_handles(file, requires_waiter, cancel_reads)) break;
    }
  });
}

}  // namespace paldera::mount
