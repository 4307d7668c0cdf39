#pragma once

#include <functional>
#include <string>

#include "io/clock.h"
#include "io/etcd_client.h"

namespace paldera {

// Keeps the database of one etcd member below its quota. etcd never shrinks that file. At the quota it raises the
// NOSPACE alarm, which refuses writes until it is disarmed, except nested transactions: etcd 3.4 checks neither for
// them.
class EtcdSpaceReclaimer {
 public:
  // Returns the available bytes of the member's file system.
  using FreeSpaceReader = std::function<Task<Result<std::uint64_t>>()>;

  // Examines the member at the client address `address` every `period`, if `is_member_healthy` returns true.
  EtcdSpaceReclaimer(Clock& clock, EtcdClient& client, std::string address, Duration period,
                     std::function<bool()> is_member_healthy, FreeSpaceReader read_free_bytes);

  bool has_alarm() const { return has_alarm_; }

 private:
  Task<void> run_checks(Duration period, std::function<bool()> is_member_healthy);
  Task<Status> reclaim_space();
  Task<Status> disarm_alarms();
  Task<Result<nlohmann::json>> call_member(std::string target, nlohmann::json request = nlohmann::json::object());

  Clock& clock_;
  EtcdClient& client_;
  std::string address_;
  FreeSpaceReader read_free_bytes_;
  bool has_alarm_ = false;
  TaskGroup tasks_;
};

}  // namespace paldera
