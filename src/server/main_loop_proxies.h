#pragma once

#include "io/clock.h"
#include "io/coordinator.h"
#include "io/loop_channel.h"
#include "metadata/admission_gate.h"
#include "security/audit_log.h"

// What the metadata loop uses in place of objects of the main loop. `clock` is that of the metadata loop.
namespace paldera {

class CoordinatorProxy final : public Coordinator {
 public:
  CoordinatorProxy(Clock& clock, LoopChannel channel, Coordinator& coordinator)
      : clock_(clock), channel_(std::move(channel)), coordinator_(coordinator) {}

  Task<Result<CoordinatorEntry>> get_entry(std::string key, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string prefix, Deadline deadline) override;
  Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision, std::string value,
                                              Deadline deadline) override;

 private:
  Clock& clock_;
  LoopChannel channel_;
  Coordinator& coordinator_;
};

class AdmissionGateProxy final : public AdmissionGate {
 public:
  AdmissionGateProxy(Clock& clock, LoopChannel channel, AdmissionGate& gate)
      : clock_(clock), channel_(std::move(channel)), gate_(gate) {}

  Task<Result<std::uint64_t>> acquire_bytes(GrantRequest request, Deadline deadline) override;
  // Every new file asks. No message is needed if the gate had no refusal of any age within the last `minimum_age`.
  Task<std::vector<pb::WriteRefusal>> list_refusals(Duration minimum_age, Deadline deadline) override;
  void return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) override;

 private:
  Task<std::vector<pb::WriteRefusal>> fetch_refusals(Duration minimum_age, Deadline deadline);
  Task<void> check_for_refusals(Deadline deadline);

  Clock& clock_;
  LoopChannel channel_;
  AdmissionGate& gate_;
  std::optional<TimePoint> no_refusal_time_;  // Every refusal in force began after it.
  TimePoint next_check_time_{};
  TaskGroup checks_;
};

class AuditLogProxy final : public AuditLog {
 public:
  AuditLogProxy(LoopChannel channel, AuditLog& audit_log) : channel_(std::move(channel)), audit_log_(audit_log) {}

  Task<void> append_lines(std::string lines) override;

 private:
  LoopChannel channel_;
  AuditLog& audit_log_;
};

}  // namespace paldera
