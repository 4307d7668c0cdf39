#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace paldera {

// What one client has observed of the chunk servers. It affects only where requests go, never their results.
class ChunkServerHealth {
 public:
  explicit ChunkServerHealth(Duration suspicion_duration) : suspicion_duration_(suspicion_duration) {}

  void record_response(ServerId server_id, TimePoint now) { response_times_[server_id] = now; }
  // The time since which a request sent at `send_time` has seen no response from its server.
  TimePoint get_silence_start(ServerId server_id, TimePoint send_time) const {
    const auto found = response_times_.find(server_id);
    return found == response_times_.end() ? send_time : std::max(send_time, found->second);
  }

  void suspect_server(ServerId server_id, TimePoint now) { suspicion_times_[server_id] = now; }
  // True if the server is a suspect, and became one at or after `earliest_time`.
  bool is_suspect(ServerId server_id, TimePoint now, TimePoint earliest_time = TimePoint::min()) const {
    const auto found = suspicion_times_.find(server_id);
    return found != suspicion_times_.end() && found->second >= earliest_time &&
           now < found->second + suspicion_duration_;
  }
  // The most recent first.
  std::vector<ServerId> list_suspects(TimePoint now) const {
    std::vector<ServerId> suspects;
    for (const auto& [server_id, time] : suspicion_times_) {
      if (now < time + suspicion_duration_) suspects.push_back(server_id);
    }
    std::ranges::sort(suspects, std::greater{},
                      [&](ServerId server_id) { return std::pair(suspicion_times_.at(server_id), server_id); });
    return suspects;
  }

 private:
  Duration suspicion_duration_;
  std::map<ServerId, TimePoint> response_times_;
  std::map<ServerId, TimePoint> suspicion_times_;
};

}  // namespace paldera
