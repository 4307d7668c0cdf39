#include "manager/admission/server_gate.h"

#include "base/scope_exit.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxWaiterCount = 100'000;
constexpr Duration kRefreshTimeout = 250ms;

}  // namespace

Task<Result<std::uint64_t>> ServerGate::acquire_bytes(GrantRequest request, Deadline deadline) {
  Result<std::uint64_t> result = co_await wait_for_grant(request, deadline);
  if (!result.has_error(ErrorCode::kFull)) co_return result;
  co_await refresh_shares(deadline);
  co_return co_await wait_for_grant(request, deadline);
}

Task<Result<std::uint64_t>> ServerGate::wait_for_grant(const GrantRequest& request, Deadline deadline) {
  const Error timeout{ErrorCode::kTimeout, "delayed by admission control"};
  if (waiter_count_ >= kMaxWaiterCount) co_return timeout;
  const auto queue_entry = queues_.try_emplace({request.beamline_name, request.starts_file, request.is_staged}).first;
  std::list<Waiter>& queue = queue_entry->second;
  // Partial rows finish first, so that their number stays small and none outlasts its segment.
  const bool continues_row = request.kind == GrantKind::kRestOfRow;
  const auto position = queue.emplace(
      continues_row ? std::ranges::find(queue, false, &Waiter::continues_row) : queue.end(), continues_row);
  const auto waiting_bytes = static_cast<std::int64_t>(std::max<std::uint64_t>(request.minimum_bytes, 1));
  pacer_.add_waiting_bytes(request.beamline_name, waiting_bytes);
  ++waiter_count_;
  const ScopeExit leave_queue([&] {
    --waiter_count_;
    pacer_.add_waiting_bytes(request.beamline_name, -waiting_bytes);
    const bool was_first = position == queue.begin();
    queue.erase(position);
    if (queue.empty()) {
      queues_.erase(queue_entry);
    } else if (was_first) {
      queue.front().became_first.notify_all();
    }
  });

  for (;;) {
    while (position != queue.begin()) {
      if (!co_await clock_.wait_for_notification(position->became_first, deadline)) co_return timeout;
    }
    CO_ASSIGN_OR_RETURN(const GrantDecision decision, decide_grant(request));
    if (decision.granted_bytes) co_return *decision.granted_bytes;
    if (clock_.get_time() >= deadline) co_return timeout;
    co_await clock_.sleep_until(std::min(decision.retry_time, deadline));
  }
}

Result<GrantDecision> ServerGate::decide_grant(const GrantRequest& request) {
  Result<GrantDecision> decision = pacer_.decide_grant(request, get_load_(), clock_.get_time());
  if (pacer_.is_report_due()) heartbeat_.request_execution();
  return decision;
}

void ServerGate::return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) {
  pacer_.return_bytes(beamline_name, size_bytes, is_staged);
}

Task<void> ServerGate::refresh_shares(Deadline deadline) {
  co_await heartbeat_.wait_for_execution(std::min(deadline, clock_.get_deadline(kRefreshTimeout)));
}

Task<std::vector<pb::WriteRefusal>> ServerGate::list_refusals(Duration minimum_age, Deadline deadline) {
  if (!pacer_.list_refusals(clock_.get_time() - minimum_age).empty()) co_await refresh_shares(deadline);
  co_return pacer_.list_refusals(clock_.get_time() - minimum_age);
}

}  // namespace paldera
