#include "support/simulated_coordinator.h"

namespace paldera {

Duration SimulatedCoordinator::draw_latency() {
  return 200us + Duration(random_.generate_below(Duration(2ms).count()));
}

// The operation runs as an event of its own, so it takes effect even if the caller is paused or crashes.
template <typename T>
Task<Result<T>> SimulatedCoordinator::run_operation(std::function<Result<T>(SimulatedEtcd&)> operation,
                                                    Deadline deadline) {
  const auto result = std::make_shared<std::optional<Result<T>>>();
  const bool is_available = etcd_.has_quorum && is_reachable_();
  const bool times_out = !is_available || random_.generate_fraction() < etcd_.timeout_probability;
  const TimePoint execution_time = std::max(clock_.get_time(), etcd_.pause_end_time) + etcd_.latency / 2 +
                                   (times_out ? 1000 * draw_latency() : draw_latency());
  if (is_available && (!times_out || random_.generate_below(2) == 0)) {
    time_.schedule_event(execution_time, [&etcd = etcd_, operation, result] { result->emplace(operation(etcd)); });
  }
  const TimePoint reply_time = execution_time + etcd_.latency / 2 + draw_latency();
  if (times_out || reply_time > deadline) {
    co_await clock_.sleep_until(std::min(deadline, clock_.get_deadline(5s)));
    co_return Error{ErrorCode::kTimeout, "etcd did not reply"};
  }
  co_await clock_.sleep_until(reply_time);
  co_return std::move(**result);
}

Task<Result<CoordinatorEntry>> SimulatedCoordinator::get_entry(std::string key, Deadline deadline) {
  return run_operation<CoordinatorEntry>(
      [key](SimulatedEtcd& etcd) {
        const auto found = etcd.entries.find(key);
        return found == etcd.entries.end() ? CoordinatorEntry{.key = key} : found->second;
      },
      deadline);
}

Task<Result<std::vector<CoordinatorEntry>>> SimulatedCoordinator::list_entries(std::string prefix, Deadline deadline) {
  return run_operation<std::vector<CoordinatorEntry>>(
      [prefix](SimulatedEtcd& etcd) {
        std::vector<CoordinatorEntry> entries;
        for (auto entry = etcd.entries.lower_bound(prefix);
             entry != etcd.entries.end() && entry->first.starts_with(prefix); ++entry) {
          entries.push_back(entry->second);
        }
        return entries;
      },
      deadline);
}

Task<Result<std::int64_t>> SimulatedCoordinator::compare_and_swap(std::string key, std::int64_t expected_revision,
                                                                  std::string value, Deadline deadline) {
  return run_operation<std::int64_t>(
      [key, expected_revision, value](SimulatedEtcd& etcd) -> Result<std::int64_t> {
        const auto found = etcd.entries.find(key);
        const std::int64_t revision = found == etcd.entries.end() ? 0 : found->second.revision;
        if (revision != expected_revision) {
          return make_error(ErrorCode::kConflict, "key {} has revision {}, not {}", key, revision, expected_revision);
        }
        etcd.entries[key] = {key, value, ++etcd.revision};
        return etcd.revision;
      },
      deadline);
}

}  // namespace paldera
