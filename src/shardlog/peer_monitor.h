#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "io/clock.h"
#include "topology/cluster_view.h"

namespace paldera::shardlog {

// What one server believes about the health of its peers. Only progress depends on it, never safety.
class PeerMonitor {
 public:
  PeerMonitor(Clock& clock, const ClusterView& view) : clock_(clock), view_(view), last_tick_time_(clock.get_time()) {}

  Duration get_tick_interval() const { return view_.get_failure_timeout() / 5; }
  // Call it once per tick interval. A late call shows that this process was not running.
  void record_tick();
  // The time since `time` in which this process could have heard from a peer.
  Duration measure_silence(TimePoint time) const;

  // Whether this process and all but a few peers have been on time for a while. A server that lags is then at fault
  // itself, and is replaced before the failure timeout.
  bool is_site_punctual() const;
  // The silence after which a follower suspects its leader. `was_late`: a recent heartbeat of it was late.
  Duration get_leader_timeout(ServerId leader_id, bool was_late) const;

  void record_request(ServerId server_id);
  void record_reply(ServerId server_id);
  // The server refused or reset a connection, or its leadership timed out.
  void record_failure(ServerId server_id);
  // The server is reachable but failed or stalled a write: new log chunks go elsewhere for a while.
  void avoid_server(ServerId server_id);

  bool is_suspected(ServerId server_id) const;
  // The site is punctual, and the server has left a request unanswered for a tick.
  bool is_lagging(ServerId server_id) const;
  bool is_avoided(ServerId server_id) const;
  std::set<ServerId> get_avoided_servers() const { return select_servers(&PeerMonitor::is_avoided); }
  // The same without those that have only replied late, which one packet lost on this server's own link can cause.
  std::set<ServerId> get_unresponsive_servers() const { return select_servers(&PeerMonitor::is_unresponsive); }
  // The peers that have repeatedly taken a tick or more to reply. None if most have been late, because the cause is
  // then this server or the load of the site. Includes `own_id` if several peers have just been late although this
  // process was on time, which suggests a fault of its own link.
  std::vector<ServerId> list_slow_peers(ServerId own_id) const;
  bool has_recent_reply(ServerId server_id) const;
  bool has_responsive_peer(ServerId own_id) const;
  // Zero unless the server is suspected.
  Duration get_failure_duration(ServerId server_id) const;

 private:
  struct Peer {
    TimePoint last_activity_time{};
    TimePoint last_reply_time{};
    std::optional<TimePoint> unanswered_since;
    bool has_failed = false;
    TimePoint avoided_until{};
  };

  bool is_unresponsive(ServerId server_id) const;
  std::set<ServerId> select_servers(bool (PeerMonitor::*predicate)(ServerId) const) const;
  bool is_tick_late() const;
  bool is_request_late(const Peer& peer) const;
  bool is_outdated(const Peer& peer) const;
  bool has_late_reply(ServerId server_id, Duration max_age) const;

  Clock& clock_;
  const ClusterView& view_;
  TimePoint last_tick_time_;
  TimePoint resume_time_{};
  TimePoint overload_end_time_{};   // Until then, a delay of this process or of many peers is too recent.
  TimePoint own_delay_end_time_{};  // The same, of this process alone.
  std::map<ServerId, Peer> peers_;
  std::map<ServerId, std::array<std::optional<TimePoint>, 3>> late_reply_times_;  // The newest first.
};

}  // namespace paldera::shardlog
