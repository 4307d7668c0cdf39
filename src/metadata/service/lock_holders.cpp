#include "metadata/service/lock_holders.h"

#include <algorithm>

#include "topology/lock_limits.h"

namespace paldera::metadata {
namespace {

using Holder = LockHolders::Holder;

constexpr std::size_t kMaxShardLockCount = 1U << 18;
constexpr std::size_t kHolderLockCount = 16;

// Prefers a lock that is not closing.
const pb::FileLock* find_holder_conflict(const Holder& holder, const pb::FileLock& lock) {
  const pb::FileLock* conflict = nullptr;
  for (const pb::FileLock& held :
       std::ranges::equal_range(holder.locks, lock.inode_number(), {}, &pb::FileLock::inode_number)) {
    if (held.is_flock() != lock.is_flock() || (!held.is_exclusive() && !lock.is_exclusive())) continue;
    if (held.first_offset() > lock.last_offset() || lock.first_offset() > held.last_offset()) continue;
    if (!held.is_closing()) return &held;
    if (conflict == nullptr) conflict = &held;
  }
  return conflict;
}

// The same among the other registered holders.
const pb::FileLock* find_conflict(const std::map<std::uint64_t, Holder>& holders, const Holder& requester,
                                  const pb::FileLock& lock) {
  const pb::FileLock* closing_conflict = nullptr;
  for (const auto& [id, holder] : holders) {
    if (&holder == &requester || !holder.is_registered) continue;
    const pb::FileLock* conflict = find_holder_conflict(holder, lock);
    if (conflict != nullptr && !conflict->is_closing()) return conflict;
    if (closing_conflict == nullptr) closing_conflict = conflict;
  }
  return closing_conflict;
}

}  // namespace

Holder* LockHolders::find_holder(const HolderId& id) {
  const auto dataset = datasets_.find(id.dataset_path);
  if (dataset == datasets_.end()) return nullptr;
  const auto holder = dataset->second.find(id.holder_id);
  return holder == dataset->second.end() ? nullptr : &holder->second;
}

void LockHolders::add_holder(const HolderId& id, Holder holder) {
  const auto [added, is_new] = datasets_[id.dataset_path].try_emplace(id.holder_id, std::move(holder));
  if (is_new) lock_counts_[added->second.is_registered] += kHolderLockCount;
}

void LockHolders::remove_holder(const HolderId& id) {
  const Holder* holder = find_holder(id);
  if (holder == nullptr) return;
  lock_counts_[holder->is_registered] -= kHolderLockCount + holder->locks.size();
  DatasetHolders& holders = datasets_.at(id.dataset_path);
  holders.erase(id.holder_id);
  if (holders.empty()) datasets_.erase(id.dataset_path);
}

Status LockHolders::check_capacity(bool is_registered, std::size_t lock_count) const {
  if (lock_counts_[is_registered] + lock_count <= kMaxShardLockCount) return {};
  return make_error(ErrorCode::kLimitExceeded, "the shard has {} file locks; the limit is {}",
                    lock_counts_[is_registered], kMaxShardLockCount);
}

std::vector<LockHolders::HolderId> LockHolders::end_expired_leases(TimePoint time) {
  std::vector<HolderId> ids;
  for (auto& [dataset_path, holders] : datasets_) {
    for (auto& [holder_id, holder] : holders) {
      holder.is_ending |= time - holder.renewal_time >= kLockLease;
      if (holder.is_ending) ids.push_back({dataset_path, holder_id});
    }
  }
  return ids;
}

void LockHolders::replace_locks(Holder& holder, std::vector<pb::FileLock> locks) {
  std::ranges::sort(locks, {}, [](const auto& lock) { return std::pair(lock.inode_number(), lock.first_offset()); });
  lock_counts_[holder.is_registered] -= holder.locks.size();
  lock_counts_[holder.is_registered] += locks.size();
  holder.locks = std::move(locks);
}

Status LockHolders::update_locks(const pb::UpdateLocks::Request& request, bool may_exclude,
                                 pb::UpdateLocks::Response& response) {
  DatasetHolders& holders = datasets_.at(request.dataset_path());
  Holder& holder = holders.at(request.holder_id());
  response.set_is_undecided(true);
  if (request.serial() < holder.serial) return {};
  const std::size_t lock_count = request.held_locks().size() + (request.has_requested_lock() ? 1 : 0);
  if (lock_count > holder.locks.size()) {
    RETURN_IF_ERROR(check_capacity(holder.is_registered, lock_count - holder.locks.size()));
  }
  holder.serial = request.serial();
  replace_locks(holder, {request.held_locks().begin(), request.held_locks().end()});

  // A revocation is repeated until the holder has dropped the locks of the file.
  std::set<std::uint64_t> revoked_inode_numbers = std::exchange(holder.revoked_inode_numbers, {});
  const bool may_be_overridden = !std::exchange(holder.has_reported, true) && !holder.is_registered;
  for (const pb::FileLock& lock : holder.locks) {
    if (revoked_inode_numbers.contains(lock.inode_number()) || (lock.is_exclusive() && !may_exclude) ||
        (may_be_overridden && find_conflict(holders, holder, lock) != nullptr)) {
      holder.revoked_inode_numbers.insert(lock.inode_number());
      revoked_inode_numbers.insert(lock.inode_number());
    }
  }
  response.mutable_revoked_inode_numbers()->Add(revoked_inode_numbers.begin(), revoked_inode_numbers.end());
  if (!request.has_requested_lock() || !revoked_inode_numbers.empty()) return {};

  if (request.requested_lock().is_exclusive() && !request.is_query() && !may_exclude) {
    return make_error(ErrorCode::kPermissionDenied,
                      "an exclusive lock in '{}' needs a write grant, and a staging dataset that is not finished",
                      request.dataset_path());
  }
  decide_request(holders, holder, request, response);
  return {};
}

void LockHolders::decide_request(DatasetHolders& holders, Holder& requester, const pb::UpdateLocks::Request& request,
                                 pb::UpdateLocks::Response& response) {
  const auto has_unknown_locks = [](const auto& item) {
    return item.second.is_registered && !item.second.has_reported;
  };
  if (std::ranges::any_of(holders, has_unknown_locks)) return;
  response.set_is_undecided(false);
  const pb::FileLock& lock = request.requested_lock();
  if (const pb::FileLock* conflict = find_conflict(holders, requester, lock)) {
    *response.mutable_conflicting_lock() = *conflict;
    return;
  }
  if (request.is_query()) return;
  for (auto& [id, holder] : holders) {
    if (!holder.is_registered && find_holder_conflict(holder, lock) != nullptr) {
      holder.revoked_inode_numbers.insert(lock.inode_number());
    }
  }
  const auto position = std::ranges::upper_bound(requester.locks, lock.inode_number(), {}, &pb::FileLock::inode_number);
  requester.locks.insert(position, lock);
  ++lock_counts_[requester.is_registered];
}

}  // namespace paldera::metadata
