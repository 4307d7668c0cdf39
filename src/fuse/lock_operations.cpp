#include <fcntl.h>

#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

// How long a request that may not block waits for the RELEASE of a handle that may have been closed.
constexpr Duration kReleaseTimeout = 1s;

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

}  // namespace

void FileSystem::test_lock(Request request, const fuse_file_info& info, struct flock range) {
  const std::optional<FileLock> conflict =
      locks_.find_conflict(get_file_handle(info).get_locked_file_id(), make_file_lock(info, range, false));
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

void FileSystem::change_lock(Request request, const fuse_file_info& info, const struct flock& range, bool is_flock,
                             bool may_block) {
  const LockedFileId file = get_file_handle(info).get_locked_file_id();
  const FileLock lock = make_file_lock(info, range, is_flock);
  if (range.l_type == F_UNLCK) {
    locks_.release_range(file, lock);
    return request.reply_error_number(0);
  }
  const auto prepare_cancellation = [&](LockTable::WaiterId id) {
    if (!may_block) return cancel_lock_request(id, EAGAIN, kReleaseTimeout);
    const auto handle_signal = [](fuse_req_t handle, void* waiter_id) {
      static_cast<FileSystem*>(fuse_req_userdata(handle))
          ->cancel_lock_request(reinterpret_cast<LockTable::WaiterId>(waiter_id), EINTR, {});
    };
    fuse_req_interrupt_func(request.get_handle(), handle_signal, reinterpret_cast<void*>(id));
  };
  locks_.acquire_lock(
      file, lock, may_block, [request](int error_number) { request.reply_error_number(error_number); },
      prepare_cancellation);
}

// On a worker, because libfuse can report a signal while the table's mutex is held.
void FileSystem::cancel_lock_request(LockTable::WaiterId id, int error_number, Duration delay) {
  Worker& worker = get_next_worker();
  worker.post_task([=, this, &worker]() -> Task<void> {
    co_await worker.get_clock().sleep_for(delay);
    locks_.cancel_request(id, error_number);
  });
}

}  // namespace paldera::mount
