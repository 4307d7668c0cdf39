#pragma once

#include "io/clock.h"
#include "io/coordinator.h"

namespace paldera {

// Holds the calls to a coordinator while it is closed, which it is at first. A held call fails with kTimeout.
class CoordinatorGate final : public Coordinator {
 public:
  CoordinatorGate(Clock& clock, Coordinator& coordinator) : clock_(clock), coordinator_(coordinator) {}

  bool is_open() const { return is_open_; }
  void set_open(bool is_open);

  Task<Result<CoordinatorEntry>> get_entry(std::string key, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string prefix, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_changed_entries(std::string prefix, std::int64_t known_revision,
                                                                   Deadline deadline) override;
  Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision, std::string value,
                                              Deadline deadline) override;

 private:
  Task<Status> wait_until_open(Deadline deadline);

  Clock& clock_;
  Coordinator& coordinator_;
  bool is_open_ = false;
  Condition opened_;
};

}  // namespace paldera
