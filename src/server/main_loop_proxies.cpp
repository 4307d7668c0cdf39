#include "server/main_loop_proxies.h"

namespace paldera {

Task<Result<CoordinatorEntry>> CoordinatorProxy::get_entry(std::string key, Deadline deadline) {
  const auto call = [=, &target = coordinator_] { return target.get_entry(key, deadline); };
  return run_with_deadline(clock_, deadline, channel_.call_function(call));
}

Task<Result<std::vector<CoordinatorEntry>>> CoordinatorProxy::list_entries(std::string prefix, Deadline deadline) {
  const auto call = [=, &target = coordinator_] { return target.list_entries(prefix, deadline); };
  return run_with_deadline(clock_, deadline, channel_.call_function(call));
}

Task<Result<std::int64_t>> CoordinatorProxy::compare_and_swap(std::string key, std::int64_t expected_revision,
                                                              std::string value, Deadline deadline) {
  const auto call = [=, &target = coordinator_] {
    return target.compare_and_swap(key, expected_revision, value, deadline);
  };
  return run_with_deadline(clock_, deadline, channel_.call_function(call));
}

Task<Result<std::uint64_t>> AdmissionGateProxy::acquire_bytes(GrantRequest request, Deadline deadline) {
  return channel_.call_function([=, &gate = gate_] { return gate.acquire_bytes(request, deadline); });
}

Task<std::vector<pb::WriteRefusal>> AdmissionGateProxy::list_refusals(Duration minimum_age, Deadline deadline) {
  const TimePoint now = clock_.get_time();
  if (now >= next_check_time_ && checks_.get_task_count() == 0) {
    next_check_time_ = now + minimum_age / 2;
    checks_.spawn_task(check_for_refusals(deadline));
  }
  if (no_refusal_time_ && now - *no_refusal_time_ < minimum_age) co_return {};
  co_return co_await fetch_refusals(minimum_age, deadline);
}

void AdmissionGateProxy::return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) {
  channel_.post_function([=, &gate = gate_] { gate.return_bytes(beamline_name, size_bytes, is_staged); });
}

Task<std::vector<pb::WriteRefusal>> AdmissionGateProxy::fetch_refusals(Duration minimum_age, Deadline deadline) {
  return channel_.call_function([=, &gate = gate_] { return gate.list_refusals(minimum_age, deadline); });
}

Task<void> AdmissionGateProxy::check_for_refusals(Deadline deadline) {
  const TimePoint start_time = clock_.get_time();
  if ((co_await fetch_refusals({}, deadline)).empty()) no_refusal_time_ = start_time;
}

Task<void> AuditLogProxy::append_lines(std::string lines) {
  co_await channel_.call_function([&audit_log = audit_log_, owned = std::move(lines)]() -> Task<bool> {
    co_await audit_log.append_lines(owned);
    co_return true;
  });
}

}  // namespace paldera
