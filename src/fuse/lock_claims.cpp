#include "fuse/lock_claims.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "fuse/file_system.h"
#include "topology/lock_claim_names.h"

namespace paldera::mount {
namespace {

// A lock that has passed between local processes for this long is offered to other mounts.
constexpr Duration kMaxHandoverDuration = 5s;

pb::Mutation make_claim(const LockedFileId& file, std::uint64_t draft_id) {
  pb::Mutation mutation;
  mutation.set_dataset_path(file.dataset_path);
  pb::WriteFile& write = *mutation.mutable_write_file();
  write.set_path(join_path(file.dataset_path, fmt::format("{}{:016x}", kLockClaimPrefix, file.inode_number)));
  write.set_draft_id(draft_id);
  write.set_creates_draft(true);
  write.set_claims_path(true);
  return mutation;
}

}  // namespace

std::shared_ptr<LockClaims::Claim> LockClaims::retain_claim(const LockedFileId& file) {
  std::shared_ptr<Claim>& claim = claims_[file];
  if (!claim) claim = std::make_shared<Claim>();
  return claim;
}

// The caller still has its reference.
void LockClaims::forget_unused_claim(const LockedFileId& file) {
  const auto found = claims_.find(file);
  if (found->second.use_count() == 2 && found->second->draft_id == 0) claims_.erase(found);
}

Task<Status> LockClaims::acquire_claim(LockTable& locks, LockedFileId file, std::uint64_t handle_id) {
  const std::shared_ptr<Claim> claim = retain_claim(file);
  const ScopeExit forget([&] { forget_unused_claim(file); });
  const Semaphore::Permit lock = co_await claim->mutex.acquire_permit();
  Clock& clock = client_.get_runtime().clock;
  if (!locks.has_exclusive_flock(file, handle_id)) co_return Status{};  // Another thread has unlocked it.
  // The previous holder has lost the lock, and the new one does not know yet that it has it.
  const bool is_handover = std::exchange(claim->handle_id, handle_id) != handle_id && claim->lease;
  if (is_handover && clock.get_time() - claim->begin_time >= kMaxHandoverDuration) {
    co_await discard_draft(file.dataset_path, *claim);
    co_await clock.sleep_for(2 * kMaxRetryDelay);
  }
  if (claim->lease || !locks.has_exclusive_flock(file)) co_return Status{};
  CO_RETURN_IF_ERROR(co_await check_writable_format(client_));
  const bool may_exist = claim->draft_id != 0;
  if (!may_exist) claim->draft_id = client_.get_runtime().random.generate_uint64() | 1;
  const Status status = to_status(co_await client_.apply_mutation(make_claim(file, claim->draft_id)));
  if (status.is_ok()) {
    claim->lease = client_.lease_draft(file.dataset_path, claim->draft_id);
    claim->begin_time = clock.get_time();
  } else if (!may_exist && !is_transient(status.get_error().code)) {
    claim->draft_id = 0;
  }
  co_return status;
}

Task<void> LockClaims::release_claim(LockTable& locks, LockedFileId file) {
  const std::shared_ptr<Claim> claim = retain_claim(file);
  const ScopeExit forget([&] { forget_unused_claim(file); });
  const Semaphore::Permit lock = co_await claim->mutex.acquire_permit();
  if (!locks.has_exclusive_flock(file)) co_await discard_draft(file.dataset_path, *claim);
}

Task<void> LockClaims::release_all_claims() {
  TaskGroup discards;
  for (const auto& [file, claim] : claims_) discards.spawn_task(discard_draft(file.dataset_path, *claim));
  co_await discards.join_tasks();
}

// After a failure the draft expires with its lease.
Task<void> LockClaims::discard_draft(std::string dataset_path, Claim& claim) {
  if (claim.draft_id == 0) co_return;
  claim.lease.reset();
  pb::Mutation mutation;
  mutation.set_dataset_path(std::move(dataset_path));
  mutation.mutable_discard_draft()->set_draft_id(std::exchange(claim.draft_id, 0));
  static_cast<void>(co_await client_.apply_mutation(std::move(mutation)));
}

}  // namespace paldera::mount
