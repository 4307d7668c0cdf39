#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "proto/topology.pb.h"

namespace paldera {

// A server reports at most this many unreachable servers. A full list suggests that the reporter itself is cut off.
inline constexpr std::size_t kMaxUnreachableServerCount = 6;

struct HealthReport {
  std::uint64_t incarnation = 0;
  bool is_reconciled = false;
  std::vector<ServerId> unreachable_servers;
};

// Decides the state of each server from its heartbeats and from what other servers report about it. No I/O.
class HealthTracker {
 public:
  // A server has the latest `stored_state` until it reports or its silence is long enough. Only the first call sets
  // `silent_since`. If that is in the future, it is a connection allowance, which then follows the first reports of
  // the other servers.
  void add_server(ServerId server_id, pb::ServerState stored_state, TimePoint silent_since);
  // For a server that was already down under an earlier manager.
  void restore_down_time(ServerId server_id, TimePoint down_time);
  void remove_server(ServerId server_id) { servers_.erase(server_id); }
  void record_heartbeat(ServerId server_id, HealthReport report, TimePoint now);
  // Call it at least every failure_timeout / 2. A longer gap counts as a pause of this process, not as silence.
  void update_states(TimePoint now, Duration failure_timeout);

  pb::ServerState get_state(ServerId server_id) const { return servers_.at(server_id).state; }
  // False while the state is the stored one.
  bool has_decided_state(ServerId server_id) const { return servers_.at(server_id).has_decided_state; }
  // Zero for a server that is not down.
  Duration get_down_duration(ServerId server_id, TimePoint now) const;
  bool is_silent(ServerId server_id, TimePoint now, Duration timeout) const;
  // Whether the heartbeats of many servers were late at the last update.
  bool has_mass_silence() const { return has_mass_silence_; }

 private:
  struct Server {
    pb::ServerState state = pb::SERVER_STATE_DOWN;
    bool has_decided_state = false;
    bool has_reported = false;
    bool may_be_connecting = false;  // It has not reported, and is within its connection allowance.
    HealthReport report;
    TimePoint last_heartbeat{};
    TimePoint last_unhealthy{};
    std::optional<TimePoint> restart_time;
    TimePoint down_since{};
    int flap_count = 0;  // Recent transitions to the down state of this incarnation.
  };

  void renew_connection_allowances(TimePoint now, Duration failure_timeout);
  std::map<ServerId, std::size_t> count_unreachable_reports(TimePoint now, Duration failure_timeout) const;
  static void update_state(Server& server, bool is_healthy, TimePoint now, Duration failure_timeout);

  std::map<ServerId, Server> servers_;
  TimePoint last_update_ = TimePoint::max();
  bool has_mass_silence_ = false;
  bool has_new_reporter_ = false;  // Since the last update.
};

}  // namespace paldera
