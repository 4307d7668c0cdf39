#include "fuse/lock_table.h"

#include <algorithm>
#include <cerrno>

namespace paldera::mount {
namespace {

LockRange get_range(const FileLock& lock) { return {lock.first_offset, lock.last_offset, lock.is_exclusive}; }

FileLock replace_range(FileLock lock, const LockRange& range) {
  lock.first_offset = range.first_offset;
  lock.last_offset = range.last_offset;
  lock.is_exclusive = range.is_exclusive;
  return lock;
}

}  // namespace

LockTable::~LockTable() {
  for (const Waiter& waiter : waiters_) waiter.completion(ENOTCONN);
}

LockTable::Owner* LockTable::find_owner(const LockedFileId& file, const FileLock& lock) {
  const auto found = owners_.find(file);
  if (found == owners_.end()) return nullptr;
  const auto owner = std::ranges::find_if(found->second, [&](const Owner& candidate) {
    return candidate.last_lock.owner_id == lock.owner_id && candidate.last_lock.is_flock == lock.is_flock;
  });
  return owner == found->second.end() ? nullptr : &*owner;
}

std::vector<FileLock> LockTable::list_conflicts(const LockedFileId& file, const FileLock& lock) const {
  std::vector<FileLock> conflicts;
  const auto found = owners_.find(file);
  if (found == owners_.end()) return conflicts;
  for (const Owner& owner : found->second) {
    if (owner.last_lock.owner_id == lock.owner_id || owner.last_lock.is_flock != lock.is_flock) continue;
    if (const std::optional<LockRange> range = owner.ranges.find_conflict(get_range(lock))) {
      conflicts.push_back(replace_range(owner.last_lock, *range));
    }
  }
  return conflicts;
}

bool LockTable::has_locks(const LockedFileId& file) {
  const std::lock_guard guard(mutex_);
  return owners_.contains(file);
}

bool LockTable::has_exclusive_flock(const LockedFileId& file, std::optional<std::uint64_t> handle_id) {
  const std::lock_guard guard(mutex_);
  const auto found = owners_.find(file);
  return found != owners_.end() && std::ranges::any_of(found->second, [&](const Owner& owner) {
           const FileLock& lock = owner.last_lock;
           return lock.is_flock && lock.is_exclusive && (!handle_id || lock.handle_id == *handle_id);
         });
}

bool LockTable::has_record_lock(const LockedFileId& file, std::uint64_t owner_id) {
  const std::lock_guard guard(mutex_);
  return find_owner(file, {.owner_id = owner_id}) != nullptr;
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
  Owner* owner = find_owner(file, range);
  if (owner == nullptr || !owner->ranges.erase_range(get_range(range))) return;
  for (auto& [handle_id, ranges] : owner->handle_ranges) ranges.erase_range(get_range(range));
  owners_.at(file).remove_if([](const Owner& candidate) { return candidate.ranges.get_ranges().empty(); });
}

void LockTable::insert_lock(const LockedFileId& file, const FileLock& lock) {
  Owner* owner = find_owner(file, lock);
  if (owner == nullptr) owner = &owners_[file].emplace_back();
  // The request shows that its handle is open, whatever has been flushed before.
  owner->last_lock = lock;
  for (auto& [handle_id, ranges] : owner->handle_ranges) ranges.erase_range(get_range(lock));
  owner->handle_ranges[lock.handle_id].insert_range(get_range(lock));
  owner->ranges.insert_range(get_range(lock));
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
  if (const auto found = owners_.find(file); found != owners_.end() && found->second.empty()) owners_.erase(found);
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
  const auto found = owners_.find(file);
  if (found == owners_.end()) return false;
  const bool has_waiter = std::ranges::find(waiters_, file, &Waiter::file) != waiters_.end();
  if (requires_waiter && !has_waiter) return false;
  std::set<std::uint64_t> handle_ids;
  for (const Owner& owner : found->second) {
    if (owner.last_lock.is_handle_flushed) handle_ids.insert(owner.last_lock.handle_id);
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
  const auto found = owners_.find(file);
  if (found == owners_.end()) return;
  for (Owner& owner : found->second) {
    if (!owner.handle_ranges.contains(handle_id)) continue;
    FileLock& held = owner.last_lock;
    held.is_handle_flushed |= process_id == 0 || held.process_id == 0 || held.process_id == process_id;
  }
  erase_range(file, {.owner_id = owner_id});
  grant_waiters(file);
}

void LockTable::release_handle(const LockedFileId& file, std::uint64_t handle_id) {
  const std::lock_guard guard(mutex_);
  const auto found = owners_.find(file);
  if (found == owners_.end()) return;
  for (Owner& owner : found->second) {
    const auto released = owner.handle_ranges.extract(handle_id);
    if (!released) continue;
    for (const auto& [offset, range] : released.mapped().get_ranges()) owner.ranges.erase_range(range);
    // visit_flushed_handles() must not pass a handle that no longer exists.
    if (owner.last_lock.handle_id == handle_id && !owner.handle_ranges.empty()) {
      owner.last_lock.handle_id = owner.handle_ranges.begin()->first;
    }
  }
  found->second.remove_if([](const Owner& owner) { return owner.ranges.get_ranges().empty(); });
  grant_waiters(file);
}

}  // namespace paldera::mount
