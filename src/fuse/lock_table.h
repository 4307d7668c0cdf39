#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "fuse/lock_ranges.h"

namespace paldera::mount {

// The same for every version, node and hard link of a file.
struct LockedFileId {
  std::uint64_t inode_number = 0;
  std::string dataset_path;

  auto operator<=>(const LockedFileId&) const = default;
};

struct FileLock {
  bool is_flock = false;  // Else a record lock of fcntl(). The two kinds do not conflict.
  bool is_exclusive = false;
  std::uint64_t first_offset = 0;
  std::uint64_t last_offset = INT64_MAX;
  std::uint64_t owner_id = 0;      // The kernel's `lock_owner`.
  std::uint64_t handle_id = 0;     // Of the open() through which it was taken.
  pid_t process_id = 0;            // 0: unknown.
  bool is_handle_flushed = false;  // That process may have closed its descriptors of the handle since.
};

// The advisory locks of one mount. The kernel would keep them by inode, and each version of a staged file has its own.
// Thread-safe. The callbacks run under the table's mutex.
class LockTable {
 public:
  using WaiterId = std::uint64_t;
  // Gets 0 or an errno value, exactly once.
  using Completion = std::function<void(int error_number)>;

  ~LockTable();

  bool has_locks(const LockedFileId& file);
  // With `handle_id`, one that was taken through that handle.
  bool has_exclusive_flock(const LockedFileId& file, std::optional<std::uint64_t> handle_id = std::nullopt);
  bool has_record_lock(const LockedFileId& file, std::uint64_t owner_id);
  // As in Linux, the first range of the oldest owner. Prefers a lock whose handle has not been flushed.
  std::optional<FileLock> find_conflict(const LockedFileId& file, const FileLock& lock);
  // Calls `on_wait` if the request waits. One that may not block waits only for locks whose handles have been flushed,
  // because the kernel does not wait for the RELEASE that ends them. The caller must cancel it after a timeout.
  void acquire_lock(const LockedFileId& file, const FileLock& lock, bool may_block, Completion completion,
                    const std::function<void(WaiterId)>& on_wait);
  bool is_waiting(WaiterId id);
  // For a blocking request whose owner is a process. Ends it with EDEADLK if it closes a cycle of such requests. As in
  // Linux, those of an open file description do not count, because any of its users can release its locks.
  void check_deadlock(WaiterId id);
  // Calls `visit` for each flushed handle that has a lock of `file`, and returns whether there is one. With
  // `requires_waiter` there is none unless a request waits for the file.
  bool visit_flushed_handles(const LockedFileId& file, bool requires_waiter,
                             const std::function<void(std::uint64_t handle_id)>& visit);
  // No effect if the request has ended.
  void cancel_request(WaiterId id, int error_number);
  // Removes the range of `lock` from its owner's locks of that kind.
  void release_range(const LockedFileId& file, const FileLock& lock);
  // For a FLUSH, which ends the record locks of `owner_id`. `process_id` is its sender, or 0 if that is unknown.
  void record_close(const LockedFileId& file, std::uint64_t handle_id, std::uint64_t owner_id, pid_t process_id = 0);
  void release_handle(const LockedFileId& file, std::uint64_t handle_id);

 private:
  // The locks of one kind that one owner has of one file.
  struct Owner {
    FileLock last_lock;  // Its fields other than the range apply to all of them.
    LockRanges ranges;
    // The same, by the handle through which each byte was locked last. The id of an open file description is its
    // address, which a new one can get before the RELEASE of the old one arrives.
    std::map<std::uint64_t, LockRanges> handle_ranges;
  };
  struct Waiter {
    WaiterId id = 0;
    LockedFileId file;
    FileLock lock;
    Completion completion;
    bool is_process_owned = false;
  };

  Owner* find_owner(const LockedFileId& file, const FileLock& lock);
  // At most one for each owner.
  std::vector<FileLock> list_conflicts(const LockedFileId& file, const FileLock& lock) const;
  bool causes_deadlock(const LockedFileId& file, const FileLock& lock) const;
  void erase_range(const LockedFileId& file, const FileLock& range);
  void insert_lock(const LockedFileId& file, const FileLock& lock);
  void grant_waiters(const LockedFileId& file);

  std::mutex mutex_;
  std::map<LockedFileId, std::list<Owner>> owners_;  // The oldest first.
  std::list<Waiter> waiters_;                        // The oldest first.
  WaiterId last_waiter_id_ = 0;
};

}  // namespace paldera::mount
