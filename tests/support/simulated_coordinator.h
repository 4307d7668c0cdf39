#pragma once

#include <functional>
#include <map>
#include <string>

#include "io/coordinator.h"
#include "io/random.h"
#include "support/virtual_time.h"

namespace paldera {

// The state of one site's etcd. Copying it takes a snapshot, assigning it rolls it back.
struct SimulatedEtcd {
  std::map<std::string, CoordinatorEntry> entries;
  std::int64_t revision = 1;
  bool has_quorum = true;
  // Probability that a call times out. Half of such changes still take effect, some after the deadline.
  double timeout_probability = 0;
  // Added to every call, half of it before the call takes effect. A change takes effect even after its deadline.
  Duration latency{};
  // The members are paused until this time, and then execute the calls that arrived meanwhile.
  TimePoint pause_end_time{};
};

// One host's connection to a SimulatedEtcd. `is_reachable` tells whether the host can reach a quorum now.
class SimulatedCoordinator final : public Coordinator {
 public:
  SimulatedCoordinator(
      SimulatedEtcd& etcd, VirtualTime& time, Clock& clock, Random& random,
      std::function<bool()> is_reachable = [] { return true; })
      : etcd_(etcd), time_(time), clock_(clock), random_(random), is_reachable_(std::move(is_reachable)) {}

  Task<Result<CoordinatorEntry>> get_entry(std::string key, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string prefix, Deadline deadline) override;
  Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision, std::string value,
                                              Deadline deadline) override;

 private:
  template <typename T>
  Task<Result<T>> run_operation(std::function<Result<T>(SimulatedEtcd&)> operation, Deadline deadline);
  Duration draw_latency();

  SimulatedEtcd& etcd_;
  VirtualTime& time_;
  Clock& clock_;
  Random& random_;
  std::function<bool()> is_reachable_;
};

}  // namespace paldera
