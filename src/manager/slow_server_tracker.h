#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace paldera {

// What a server that is up has last reported.
struct SlownessReport {
  ServerId server_id{};
  bool has_slow_flash = false;
  std::vector<ServerId> slow_peers;  // Includes server_id if it suspects its own link.
};

// Decides which running servers are so much slower than the others that writes should avoid them. No I/O.
class SlowServerTracker {
 public:
  // For a server that a previous manager found slow.
  void mark_slow(ServerId server_id, TimePoint now) { evidence_times_[server_id] = now; }
  void update_servers(const std::vector<SlownessReport>& reports, TimePoint now, Duration failure_timeout);
  bool is_slow(ServerId server_id) const { return evidence_times_.contains(server_id); }

 private:
  struct SelfReport {
    TimePoint first_time;
    TimePoint last_time;
  };

  // The server that has suspected its own link for `failure_timeout`, if no other server has recently done so.
  std::optional<ServerId> find_isolated_self_report(TimePoint now, Duration failure_timeout) const;

  std::map<ServerId, SelfReport> self_reports_;
  std::map<ServerId, TimePoint> evidence_times_;
};

}  // namespace paldera
