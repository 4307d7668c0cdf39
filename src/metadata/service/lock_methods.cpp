#include "metadata/service/lock_methods.h"

#include "base/format_version.h"
#include "metadata/service/authorization.h"
#include "topology/lock_limits.h"

namespace paldera::metadata {
namespace {

using HolderId = LockHolders::HolderId;

pb::Operation make_registration(const HolderId& id, bool is_registered) {
  pb::Operation operation;
  pb::Operation::SetLockHolder& change = *operation.mutable_set_lock_holder();
  change.set_dataset_path(id.dataset_path);
  change.set_holder_id(id.holder_id);
  change.set_is_registered(is_registered);
  return operation;
}

// The locks end only after the commit, because the next leader would accept the report of a stored holder.
Task<Status> remove_holders(ShardSession& session, std::vector<HolderId> ids, CommandPriority priority,
                            Deadline deadline) {
  std::vector<pb::Operation> operations;
  for (const HolderId& id : ids) {
    if (session.lock_holders.find_holder(id)->is_registered) operations.push_back(make_registration(id, false));
  }
  if (!operations.empty()) {
    CO_RETURN_IF_ERROR(co_await session.submit_operations(std::move(operations), priority, deadline));
  }
  for (const HolderId& id : ids) {
    const LockHolders::Holder* holder = session.lock_holders.find_holder(id);
    if (holder != nullptr && holder->is_ending) session.lock_holders.remove_holder(id);
  }
  co_return Status{};
}

Status check_request(const ShardSession& session, const Principal& principal, const pb::UpdateLocks::Request& request) {
  RETURN_IF_ERROR(session.check_dataset_path(request.dataset_path()));
  RETURN_IF_ERROR(check_dataset_grant(principal, session.get_settings(), request.dataset_path(), std::nullopt));
  if (request.held_locks_size() > kMaxHeldLockCount) {
    return make_error(ErrorCode::kLimitExceeded, "the request has {} held_locks; the limit is {}",
                      request.held_locks_size(), kMaxHeldLockCount);
  }
  if (has_site_locks(session.get_format_version())) return {};
  return make_error(ErrorCode::kUnavailable, "shard {} has format {}, which has no file locks", session.get_shard_id(),
                    session.get_format_version());
}

}  // namespace

Task<Result<pb::UpdateLocks::Response>> serve_update_locks(ShardSession& session, const CallContext& call,
                                                           pb::UpdateLocks::Request request) {
  CO_RETURN_IF_ERROR(check_request(session, *call.principal, request));
  request.DiscardUnknownFields();
  // A deposed leader may grant a lock to a registered holder: its successor waits for that holder's report.
  const bool is_new_leadership = request.leadership_id() != session.get_leadership_id();
  const bool renews_lease = request.renews_lease() || is_new_leadership;
  if (renews_lease || !request.is_registered()) {
    CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  }
  const bool may_exclude =
      session.is_staging_dataset(request.dataset_path()) &&
      check_dataset_grant(*call.principal, session.get_settings(), request.dataset_path(), pb::PERMISSION_WRITE)
          .is_ok();
  LockHolders& holders = session.lock_holders;
  const HolderId id{request.dataset_path(), request.holder_id()};
  const bool begins_lease = request.leadership_id() == 0;
  if (holders.find_holder(id) == nullptr && is_new_leadership && !request.is_registered()) {
    const bool is_registered = begins_lease && may_exclude;
    CO_RETURN_IF_ERROR(holders.check_capacity(is_registered, 1));
    holders.add_holder(id, {.is_registered = is_registered, .has_reported = begins_lease});
  }
  LockHolders::Holder* holder = holders.find_holder(id);
  if (holder == nullptr || holder->is_ending) {
    co_return make_error(ErrorCode::kExpired, "the lease of the file locks in '{}' has ended", id.dataset_path);
  }
  if (renews_lease) holder->renewal_time = session.get_clock().get_time();

  pb::UpdateLocks::Response response;
  response.set_leadership_id(session.get_leadership_id());
  response.set_is_registered(holder->is_registered);
  if (request.ends_lease()) {
    holder->is_ending = true;
    CO_RETURN_IF_ERROR(co_await remove_holders(session, {id}, CommandPriority::kUserMaintenance, call.deadline));
  } else if (!is_new_leadership) {
    CO_RETURN_IF_ERROR(holders.update_locks(request, may_exclude && holder->is_registered, response));
  } else if (begins_lease && holder->is_registered) {
    CO_RETURN_IF_ERROR(co_await session.submit_operation(make_registration(id, true), CommandPriority::kUserMaintenance,
                                                         call.deadline));
  }
  co_return response;
}

Task<Status> expire_lock_holders(ShardSession& session, Deadline deadline) {
  co_return co_await remove_holders(session, session.lock_holders.end_expired_leases(session.get_clock().get_time()),
                                    CommandPriority::kMaintenance, deadline);
}

}  // namespace paldera::metadata
