#pragma once

#include <map>
#include <optional>
#include <vector>

#include "proto/shardlog.pb.h"
#include "shardlog/host_context.h"
#include "shardlog/log_entry.h"

namespace paldera::shardlog {

// A leader's decisions about its replicas, from their reports: how far to trim, whom to add or remove, and who should
// lead. `is_log_large` means that the log will soon throttle ingest.
class ReplicaSetPlanner {
 public:
  ReplicaSetPlanner(HostContext& host, ShardId shard_id) : host_(host), shard_id_(shard_id) { update_home_servers(); }

  const std::vector<ServerId>& get_home_server_ids() const { return home_servers_; }
  // Follows the cluster map. Returns true if the home servers have changed.
  bool update_home_servers();
  void record_status(ServerId server_id, const pb::ReplicaStatus& status);
  // Call it once per tick.
  void update_health();
  std::int64_t get_reported_revision(ServerId server_id) const;

  // The replicas that have reported a complete state, and have not failed since.
  std::vector<ServerId> list_complete_replicas(const pb::ShardLogRecord& record) const;
  // Whether a replica that is not suspected has yet to send its first report.
  bool awaits_first_report(const pb::ShardLogRecord& record) const;
  // Whether the replica has flushed the state and could take over.
  bool is_ready(ServerId server_id, const pb::ShardLogRecord& record) const;
  // A position that m+1 replicas have flushed.
  LogPosition get_trimmable_position(const pb::ShardLogRecord& record, bool is_log_large) const;
  // The next replica set, in the order of preference for leadership. A replica leaves it only after its replacement
  // has flushed the state.
  std::vector<ServerId> plan_replicas(const pb::ShardLogRecord& record, bool is_log_large);
  // A replica that should lead in place of this one.
  std::optional<ServerId> find_preferred_leader(const pb::ShardLogRecord& record) const;

 private:
  struct Report {
    std::optional<pb::ReplicaStatus> status;
    bool is_healthy = false;
    TimePoint change_time{};  // Of is_healthy.
    bool is_new_replica = false;
  };

  const Report& get_report(ServerId server_id) const;
  Duration get_failure_duration(ServerId server_id) const;
  bool is_stable(ServerId server_id) const;
  bool was_recently_slow(ServerId server_id) const;
  std::vector<ServerId> find_lost_replicas(const std::vector<ServerId>& replicas, bool is_log_large) const;
  Spread make_spread(const std::vector<ServerId>& servers) const;
  std::optional<ServerId> choose_new_replica(const pb::ShardLogRecord& record, std::vector<ServerId> kept_replicas,
                                             bool is_required);
  void sort_by_preference(std::vector<ServerId>& servers) const;

  HostContext& host_;
  ShardId shard_id_;
  std::optional<std::uint64_t> map_version_;
  std::vector<ServerId> home_servers_;
  TimePoint home_change_time_{};
  std::map<ServerId, Report> reports_;
  TimePoint commit_time_{};                   // When this server last reported a new applied position.
  std::map<ServerId, TimePoint> slow_times_;  // When the map last had each home server as slow.
};

}  // namespace paldera::shardlog
