#pragma once

#include <functional>
#include <string>

#include "io/clock.h"
#include "io/etcd_client.h"

namespace paldera {

// Keeps the database of one etcd member below its quota. etcd never shrinks that file, and once the file has reached
// the quota, the whole cluster refuses writes until the NOSPACE alarm is disarmed.
class EtcdSpaceReclaimer {
 public:
  // Examines the member at the client address `address` every `period`, if `is_member_healthy` returns true.
  EtcdSpaceReclaimer(Clock& clock, EtcdClient& client, std::string address, Duration period,
                     std::function<bool()> is_member_healthy);

  bool has_alarm() const { return has_alarm_; }

 private:
  Task<void> run_checks(Duration period, std::function<bool()> is_member_healthy);
  Task<Status> reclaim_space();
  Task<Status> disarm_alarms();
  Task<Result<nlohmann::json>> call_member(std::string target, nlohmann::json request = nlohmann::json::object());

  Clock& clock_;
  EtcdClient& client_;
  std::string address_;
  bool has_alarm_ = false;
  TaskGroup tasks_;
};

}  // namespace paldera
