#include "server/coordinator_gate.h"

namespace paldera {

void CoordinatorGate::set_open(bool is_open) {
  is_open_ = is_open;
  if (is_open) opened_.notify_all();
}

Task<Status> CoordinatorGate::wait_until_open(Deadline deadline) {
  while (!is_open_) {
    if (co_await clock_.wait_for_notification(opened_, deadline)) continue;
    co_return Error{ErrorCode::kTimeout, "etcd has no reachable quorum whose contents are known to be current"};
  }
  co_return Status{};
}

Task<Result<CoordinatorEntry>> CoordinatorGate::get_entry(std::string key, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await wait_until_open(deadline));
  co_return co_await coordinator_.get_entry(std::move(key), deadline);
}

Task<Result<std::vector<CoordinatorEntry>>> CoordinatorGate::list_entries(std::string prefix, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await wait_until_open(deadline));
  co_return co_await coordinator_.list_entries(std::move(prefix), deadline);
}

Task<Result<std::vector<CoordinatorEntry>>> CoordinatorGate::list_changed_entries(std::string prefix,
                                                                                  std::int64_t known_revision,
                                                                                  Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await wait_until_open(deadline));
  co_return co_await coordinator_.list_changed_entries(std::move(prefix), known_revision, deadline);
}

Task<Result<std::int64_t>> CoordinatorGate::compare_and_swap(std::string key, std::int64_t expected_revision,
                                                             std::string value, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await wait_until_open(deadline));
  co_return co_await coordinator_.compare_and_swap(std::move(key), expected_revision, std::move(value), deadline);
}

}  // namespace paldera
