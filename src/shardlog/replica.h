#pragma once

#include <map>
#include <memory>

#include "shardlog/leader_role.h"
#include "shardlog/shard_state.h"

namespace paldera::shardlog {

// One shard on one server. While the record names the server as a replica, it follows the log, re-seeds itself when it
// cannot, and takes over when the leader is lost.
class Replica {
 public:
  Replica(HostContext& host, ShardId shard_id) : host_(host), state_(host, shard_id) {}

  void start_replica();
  // Writes the buffered changes, cancels all work and ends the leadership.
  void stop_replica();

  ShardState& get_state() { return state_; }
  // Null unless this server leads the shard or is taking it over.
  LeaderRole* get_leader_role() {
    return leader_role_ && !leader_role_->get_end_cause() ? leader_role_.get() : nullptr;
  }
  // Includes the record if it is newer than `known_revision`.
  pb::ReplicaStatus get_status(std::int64_t known_revision);
  // With the fields that only the response to a probe has.
  pb::ReplicaStatus get_probe_status(std::int64_t known_revision);
  // Discards the state, which is then seeded again, if a majority of the replicas agree on another digest.
  Task<void> compare_digests();
  // Reads the record from the coordinator if neither it nor the leader has confirmed the record for `max_age`. Does
  // nothing while the server has several such reads outstanding.
  Task<void> refresh_stale_record(Duration max_age);

  // Call it once per tick.
  void check_health();
  void process_heartbeat(ServerId sender_id, bool proves_contact, const pb::ShardHeartbeat::Shard& heartbeat);
  void process_disconnection(ServerId server_id);

 private:
  using Statuses = std::map<ServerId, pb::ReplicaStatus>;

  Task<void> run_replica();
  Task<void> follow_log();
  Task<Status> reseed_state();

  bool can_take_over();
  void track_leader_change();
  void check_leader_is_up();
  Duration get_leader_timeout() const;
  Duration get_leader_silence() const { return host_.peers.measure_silence(contact_time_); }
  Deadline get_election_time();
  Task<Statuses> probe_servers(std::vector<ServerId> server_ids, Duration timeout);
  Task<bool> confirm_leader_loss();
  Task<bool> defer_to_rival(const Statuses& statuses);
  Task<Result<pb::ShardLogRecord>> raise_epoch();
  Task<void> run_election();
  Task<void> lead_shard(pb::ShardLogRecord record);

  HostContext& host_;
  ShardState state_;
  bool is_running_ = false;
  bool has_digest_mismatch_ = false;  // At the last comparison.

  ServerId tracked_leader_id_{};
  TimePoint contact_time_{};       // The last heartbeat, or when tracked_leader_id_ was set.
  TimePoint heartbeat_time_{};     // The last heartbeat.
  TimePoint lateness_end_time_{};  // Until then, a late heartbeat of the leader is recent.
  std::optional<TimePoint> disconnection_time_;
  std::optional<TimePoint> leader_down_time_;  // Since when the map has had the leader as down, despite its heartbeats.
  std::uint64_t takeover_map_version_ = 0;     // Of the map at this replica's last takeover.
  bool has_known_leader_ = false;              // Since this process started.
  bool is_takeover_requested_ = false;
  bool is_raising_epoch_ = false;
  TimePoint next_election_time_{};
  std::optional<TimePoint> deferral_end_time_;  // Set once for each loss of the leader.
  int declined_election_count_ = 0;
  int failed_takeover_count_ = 0;

  TimePoint next_follow_time_{};
  std::optional<TimePoint> follow_failure_time_;

  std::unique_ptr<LeaderRole> leader_role_;
  TaskGroup tasks_;
};

}  // namespace paldera::shardlog
