#include "client/site_locks.h"

#include <algorithm>

#include "base/log.h"
#include "topology/datasets.h"
#include "topology/lock_limits.h"

namespace paldera {
namespace {

// Also the time for which a new leader waits for the report of a live holder.
constexpr Duration kRenewalInterval = 1s;
// From the sending of the last renewal. The rest of the lease is a margin for the rates of the two clocks. Afterwards
// only the site knows whether the locks hold: they do after an outage of the whole shard.
constexpr Duration kValidDuration = kLockLease - 2s;
// How long a release waits for the site to confirm an overdue lease.
constexpr Duration kConfirmationTimeout = 4s;
constexpr Duration kConfirmationPollInterval = 20ms;
// A lease without locks is kept for this long, because its beginning and its end each take a commit.
constexpr Duration kIdleTimeout = 10s;

bool has_begun(const pb::UpdateLocks::Request& state) { return state.leadership_id() != 0; }

}  // namespace

void SiteLocks::reset_lease(Lease& lease, std::string dataset_path) {
  lease.state.Clear();
  lease.state.set_shard_id(to_integer(get_dataset_shard(client_.get_settings(), dataset_path)));
  lease.state.set_dataset_path(std::move(dataset_path));
  lease.state.set_holder_id(client_.get_runtime().random.generate_uint64());
}

Task<Result<pb::UpdateLocks::Response>> SiteLocks::send_report(Lease& lease, std::optional<pb::FileLock> requested_lock,
                                                               bool is_query) {
  pb::UpdateLocks::Request& state = lease.state;
  const std::string dataset_path = state.dataset_path();
  while (true) {
    const std::vector<pb::FileLock> locks = local_locks_.list_site_locks(dataset_path);
    if (requested_lock && !is_query && std::ssize(locks) >= kMaxHeldLockCount) {
      co_return make_error(ErrorCode::kLimitExceeded, "this client has {} file locks in '{}'; the limit is {}",
                           locks.size(), dataset_path, kMaxHeldLockCount);
    }
    // A release can split a range. The last report covers the parts.
    if (std::ssize(locks) <= kMaxHeldLockCount) state.mutable_held_locks()->Assign(locks.begin(), locks.end());
    state.set_serial(state.serial() + 1);
    const TimePoint time = get_clock().get_time();
    if (requested_lock || !locks.empty()) lease.use_time = time;
    pb::UpdateLocks::Request request = state;
    if (requested_lock) *request.mutable_requested_lock() = *requested_lock;
    request.set_is_query(is_query);
    request.set_renews_lease(time - lease.renewal_time >= kRenewalInterval);

    const Result<pb::UpdateLocks::Response> response =
        co_await client_.get_router().call_leader<pb::UpdateLocks>(request, time + kValidDuration);
    const auto is_overdue = [&] { return get_clock().get_time() >= lease.renewal_time + kValidDuration; };
    const bool is_key_refused =
        response.has_error(ErrorCode::kPermissionDenied) || response.has_error(ErrorCode::kUnauthenticated);
    if (response.has_error(ErrorCode::kExpired) || (has_begun(state) && is_key_refused && is_overdue())) {
      if (!locks.empty()) log_warning("the lease of {} file locks in {} has ended", locks.size(), dataset_path);
      local_locks_.revoke_site_locks(dataset_path, std::nullopt);
      reset_lease(lease, dataset_path);
      co_return make_error(ErrorCode::kExpired, "the lease of the file locks in '{}' has ended", dataset_path);
    }
    CO_RETURN_IF_ERROR(response);

    for (const std::uint64_t inode_number : response->revoked_inode_numbers()) {
      local_locks_.revoke_site_locks(dataset_path, inode_number);
    }
    const bool is_new_leadership = response->leadership_id() != state.leadership_id();
    if (request.renews_lease() || is_new_leadership) lease.renewal_time = time;
    state.set_leadership_id(response->leadership_id());
    state.set_is_registered(response->is_registered());
    if (!is_new_leadership && !is_overdue()) co_return response;
  }
}

Task<Result<pb::UpdateLocks::Response>> SiteLocks::request_lock(std::string dataset_path, pb::FileLock lock,
                                                                std::function<void()> on_grant) {
  std::shared_ptr<Lease>& slot = leases_[dataset_path];
  if (!slot) {
    slot = std::make_shared<Lease>();
    reset_lease(*slot, dataset_path);
    renewals_.spawn_task(run_renewals(dataset_path));
  }
  const std::shared_ptr<Lease> lease = slot;
  const Semaphore::Permit permit = co_await lease->mutex.acquire_permit();
  CO_ASSIGN_OR_RETURN(pb::UpdateLocks::Response response, co_await send_report(*lease, lock, !on_grant));
  if (on_grant && !response.is_undecided() && !response.has_conflicting_lock()) {
    *lease->state.add_held_locks() = std::move(lock);
    on_grant();
  }
  co_return response;
}

Task<Status> SiteLocks::report_change(std::string dataset_path, std::uint64_t inode_number,
                                      std::function<void()> change) {
  const auto found = leases_.find(dataset_path);
  const std::shared_ptr<Lease> lease = found == leases_.end() ? nullptr : found->second;
  Clock& clock = get_clock();
  const auto is_overdue = [&] {
    return lease && has_begun(lease->state) && clock.get_time() >= lease->renewal_time + kValidDuration;
  };
  for (const Deadline deadline = clock.get_deadline(kConfirmationTimeout);
       is_overdue() && clock.get_time() < deadline;) {
    co_await clock.sleep_for(kConfirmationPollInterval);
  }
  // While the lease is overdue, its renewal has the mutex.
  const Semaphore::Permit permit =
      lease && !is_overdue() ? co_await lease->mutex.acquire_permit() : Semaphore::Permit();
  if (change) change();
  if (!lease || !has_begun(lease->state)) co_return Status{};
  if (permit) {
    const Result<pb::UpdateLocks::Response> response = co_await send_report(*lease);
    if (response.is_ok() && std::ranges::count(response->revoked_inode_numbers(), inode_number) > 0) {
      co_return make_error(ErrorCode::kExpired, "the site has revoked the locks of inode {}", inode_number);
    }
    if (!is_overdue()) co_return to_status(response);
  }
  co_return make_error(ErrorCode::kExpired, "the site has not confirmed the file locks in '{}' in time", dataset_path);
}

void SiteLocks::schedule_report(const std::string& dataset_path) {
  const auto found = leases_.find(dataset_path);
  if (found == leases_.end()) return;
  found->second->is_report_due = true;
  found->second->report_condition.notify_all();
}

// After a failure the lease expires.
Task<Status> SiteLocks::end_lease(Lease& lease, Deadline deadline) {
  pb::UpdateLocks::Request request = lease.state;
  reset_lease(lease, request.dataset_path());
  if (!has_begun(request)) co_return Status{};
  request.clear_held_locks();
  request.set_ends_lease(true);
  co_return to_status(co_await client_.get_router().call_leader<pb::UpdateLocks>(request, deadline));
}

Task<void> SiteLocks::run_renewals(std::string dataset_path) {
  const std::shared_ptr<Lease>& lease = leases_.at(dataset_path);
  Clock& clock = get_clock();
  do {
    if (!lease->is_report_due) {
      co_await clock.wait_for_notification(lease->report_condition, clock.get_deadline(kRenewalInterval));
    }
    const Semaphore::Permit permit = co_await lease->mutex.acquire_permit();
    lease->is_report_due = false;
    if (!has_begun(lease->state)) continue;
    const bool is_reported = (co_await send_report(*lease)).is_ok();
    if (is_reported && lease->state.held_locks().empty() && clock.get_time() - lease->use_time >= kIdleTimeout) {
      static_cast<void>(co_await end_lease(*lease, clock.get_deadline(kLockLease)));
    }
  } while (has_begun(lease->state) || lease.use_count() > 1);
  leases_.erase(dataset_path);
}

Task<void> SiteLocks::end_leases(Deadline deadline) {
  renewals_.cancel_tasks();
  std::vector<Task<Status>> calls;
  calls.reserve(leases_.size());
  for (const auto& [dataset_path, lease] : leases_) calls.push_back(end_lease(*lease, deadline));
  co_await wait_for_all(std::move(calls));
}

}  // namespace paldera
