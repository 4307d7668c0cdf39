#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>
#include <tuple>

#include "manager/admission/gate_pacer.h"
#include "manager/coalesced_operation.h"
#include "metadata/admission_gate.h"

namespace paldera {

// Queues the writers of each beamline in front of a GatePacer.
class ServerGate final : public AdmissionGate {
 public:
  // Each execution of `heartbeat` is expected to call take_demands() and update_shares() on the pacer.
  ServerGate(Clock& clock, CoalescedOperation& heartbeat, std::function<pb::ServerLoad()> get_load)
      : clock_(clock), heartbeat_(heartbeat), get_load_(std::move(get_load)) {}

  Task<Result<std::uint64_t>> acquire_bytes(GrantRequest request, Deadline deadline) override;
  void return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) override;

  GatePacer& get_pacer() { return pacer_; }
  // Asks the manager first if there are any, so that nothing is refused after the status has reported the end of it.
  Task<std::vector<pb::WriteRefusal>> list_refusals(Duration minimum_age, Deadline deadline) override;

 private:
  // New files queue separately, so that they do not block files in progress, which may fill the tiers further.
  using QueueKey = std::tuple<std::string, bool, bool>;

  struct Waiter {
    bool continues_row = false;
    Condition became_first;
  };

  Task<Result<std::uint64_t>> wait_for_grant(const GrantRequest& request, Deadline deadline);
  Result<GrantDecision> decide_grant(const GrantRequest& request);
  Task<void> refresh_shares(Deadline deadline);

  Clock& clock_;
  CoalescedOperation& heartbeat_;
  std::function<pb::ServerLoad()> get_load_;
  GatePacer pacer_;
  std::map<QueueKey, std::list<Waiter>> queues_;  // Only the first writer of a queue asks the pacer.
  std::size_t waiter_count_ = 0;
};

}  // namespace paldera
