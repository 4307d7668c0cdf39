#include "fuse/lock_table.h"

#include <algorithm>
#include <cerrno>
#include <set>

namespace paldera::mount {
namespace {

bool overlaps_range(const FileLock& first, const FileLock& second) {
  return first.is_flock == second.is_flock && first.first_offset <= second.last_offset &&
         second.first_offset <= first.last_offset;
}

}  // namespace

LockTable::~LockTable() {
  for (const Waiter& waiter : waiters_) waiter.completion(ENOTCONN);
}

std::vector<FileLock> LockTable::list_conflicts(const LockedFileId& file, const FileLock& lock) const {
  std::vector<FileLock> conflicts;
  const auto found = locks_.find(file);
  if (found == locks_.end()) return conflicts;
  std::ranges::copy_if(found->second, std::back_inserter(conflicts), [&](const FileLock& held) {
    return held.owner_id != lock.owner_id && (held.is_exclusive || lock.is_exclusive) && overlaps_range(held, lock);
  });
  return conflicts;
}

bool LockTable::has_locks(const LockedFileId& file) {
  const std::lock_guard guard(mutex_);
  return locks_.contains(file);
}

std::optional<FileLock> LockTable::find_conflict(const LockedFileId& file, const FileLock& lock) {
  const std::lock_guard guard(mutex_);
  const std::vector<FileLock> conflicts = list_conflicts(file, lock);
  return conflicts.empty() ? std::nullopt
                           : std::optional(std::ranges::min(conflicts, {}, &FileLock::is_handle_flushed));
}

bool LockTable::causes_deadlock(const LockedFileId& file, const FileLock& lock) const {
  std::set<std::uint64_t> visited_ids;
  std::vector<FileLock> blockers;
  // Of two owners in one process, at least one is an open file description, whatever the inspection of its call found.
  const auto add_blockers = [&](const LockedFileId& awaited_file, const FileLock& request) {
    std::ranges::copy_if(
        list_conflicts(awaited_file, request), std::back_inserter(blockers),
        [&](const FileLock& held) { return held.process_id == 0 || held.process_id != request.process_id; });
  };
  for (add_blockers(file, lock); !blockers.empty();) {
    const std::uint64_t owner_id = blockers.back().owner_id;
    blockers.pop_back();
    if (owner_id == lock.owner_id) return true;
    if (!visited_ids.insert(owner_id).second) continue;
    for (const Waiter& waiter : waiters_) {
      if (!waiter.is_process_owned || waiter.lock.owner_id != owner_id) continue;
      add_blockers(waiter.file, waiter.lock);
    }
  }
  return false;
}

void LockTable::erase_range(const LockedFileId& file, const FileLock& range) {
  std::vector<FileLock> kept;
  for (const FileLock& held : locks_[file]) {
    if (held.owner_id != range.owner_id || !overlaps_range(held, range)) {
      kept.push_back(held);
      continue;
    }
    if (held.first_offset < range.first_offset) kept.emplace_back(held).last_offset = range.first_offset - 1;
    if (held.last_offset > range.last_offset) kept.emplace_back(held).first_offset = range.last_offset + 1;
  }
  locks_[file] = std::move(kept);
}

void LockTable::insert_lock(const LockedFileId& file, const FileLock& lock) {
  erase_range(file, lock);
  locks_[file].push_back(lock);
}

// A granted lock can replace an exclusive one of its owner, so the search starts again after each.
void LockTable::grant_waiters(const LockedFileId& file) {
  const auto is_grantable = [&](const Waiter& waiter) {
    return waiter.file == file && list_conflicts(file, waiter.lock).empty();
  };
  for (auto waiter = std::ranges::find_if(waiters_, is_grantable); waiter != waiters_.end();
       waiter = std::ranges::find_if(waiters_, is_grantable)) {
    insert_lock(file, waiter->lock);
    waiter->completion(0);
    waiters_.erase(waiter);
  }
  if (locks_[file].empty()) locks_.erase(file);
}

void LockTable::acquire_lock(const LockedFileId& file, const FileLock& lock, bool may_block, Completion completion,
                             const std::function<void(WaiterId)>& on_wait) {
  const std::lock_guard guard(mutex_);
  // flock(2) converts a lock by releasing it first, so that two owners of shared locks can both ask for exclusive ones.
  if (lock.is_flock && !list_conflicts(file, lock).empty()) {
    erase_range(file, lock);
    grant_waiters(file);
  }
  const std::vector<FileLock> conflicts = list_conflicts(file, lock);
  if (conflicts.empty()) {
    insert_lock(file, lock);
    completion(0);
    return grant_waiters(file);
  }
  if (!may_block && !std::ranges::all_of(conflicts, &FileLock::is_handle_flushed)) return completion(EAGAIN);
  waiters_.push_back({++last_waiter_id_, file, lock, std::move(completion)});
  on_wait(last_waiter_id_);
}

bool LockTable::is_waiting(WaiterId id) {
  const std::lock_guard guard(mutex_);
  return std::ranges::find(waiters_, id, &Waiter::id) != waiters_.end();
}

void LockTable::check_deadlock(WaiterId id) {
  const std::lock_guard guard(mutex_);
  const auto waiter = std::ranges::find(waiters_, id, &Waiter::id);
  if (waiter == waiters_.end()) return;
  waiter->is_process_owned = true;
  if (!causes_deadlock(waiter->file, waiter->lock)) return;
  waiter->completion(EDEADLK);
  waiters_.erase(waiter);
}

bool LockTable::visit_flushed_handles(const LockedFileId& file, bool requires_waiter,
                                      const std::function<void(std::uint64_t)>& visit) {
  const std::lock_guard guard(mutex_);
  const auto found = locks_.find(file);
  if (found == locks_.end()) return false;
  const bool has_waiter = std::ranges::find(waiters_, file, &Waiter::file) != waiters_.end();
  if (requires_waiter && !has_waiter) return false;
  std::set<std::uint64_t> handle_ids;
  for (const FileLock& held : found->second) {
    if (held.is_handle_flushed) handle_ids.insert(held.handle_id);
  }
  std::ranges::for_each(handle_ids, visit);
  return !handle_ids.empty();
}

void LockTable::cancel_request(WaiterId id, int error_number) {
  const std::lock_guard guard(mutex_);
  const auto waiter = std::ranges::find(waiters_, id, &Waiter::id);
  if (waiter == waiters_.end()) return;
  waiter->completion(error_number);
  waiters_.erase(waiter);
}

void LockTable::release_range(const LockedFileId& file, const FileLock& lock) {
  const std::lock_guard guard(mutex_);
  erase_range(file, lock);
  grant_waiters(file);
}

void LockTable::record_close(const LockedFileId& file, std::uint64_t handle_id, std::uint64_t owner_id,
                             pid_t process_id) {
  const std::lock_guard guard(mutex_);
  const auto found = locks_.find(file);
  if (found == locks_.end()) return;
  for (FileLock& held : found->second) {
    const bool may_be_holder = process_id == 0 || held.process_id == 0 || held.process_id == process_id;
    held.is_handle_flushed |= held.handle_id == handle_id && may_be_holder;
  }
  erase_range(file, {.owner_id = owner_id});
  grant_waiters(file);
}

void LockTable::release_handle(const LockedFileId& file, std::uint64_t handle_id) {
  const std::lock_guard guard(mutex_);
  const auto found = locks_.find(file);
  if (found == locks_.end()) return;
  std::erase_if(found->second, [&](const FileLock& held) { return held.handle_id == handle_id; });
  grant_waiters(file);
}

}  // namespace paldera::mount
