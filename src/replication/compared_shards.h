#pragma once

#include <set>

#include "io/clock.h"
#include "proto/compared_shards.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// A replica's answer that lists a shard is a lease for this long. See ReplicaLease.
inline constexpr Duration kReplicaLeaseDuration = 60s;

// The shards of this site that are known not to have been rolled back since a comparison with the peer site's, and
// whether an operator has confirmed the others. Serves ConfirmHistory and GetEarlierLease.
//
// A rollback restores everything that a site stores, but ends all of its processes. The servers therefore keep both
// in memory, and pass them to each other. They are lost only if all servers stop.
class ComparedShards {
 public:
  ComparedShards(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client);

  bool has_shard(ShardId shard_id);
  // Whether the shard is compared or confirmed.
  bool is_history_known(ShardId shard_id) { return has_shard(shard_id) || is_confirmed_; }
  void add_shard(ShardId shard_id);
  // The start of the process, or the last change of the role.
  TimePoint get_reset_time() const { return reset_time_; }
  // Of the last add_shard(), or when the set last grew otherwise.
  TimePoint get_addition_time() const { return addition_time_; }
  Condition& get_change_condition() { return changed_; }

 private:
  void apply_role();
  void update_revocation_state();
  void record_addition();
  bool has_all_shards() const { return shard_ids_.size() >= view_.get_settings().shard_count(); }
  Result<Duration> get_earlier_lease();
  Task<Status> confirm_history();
  pb::ComparedShardSet make_message();
  void merge_message(const pb::ComparedShardSet& message);
  Task<void> run_exchanges();
  Task<void> exchange_shards(ServerId server_id);

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  RpcServer& rpc_server_;
  RpcClient& rpc_client_;
  pb::SiteRole role_ = pb::SITE_ROLE_STANDALONE;
  std::uint32_t handover_serial_ = 0;
  std::set<std::uint32_t> shard_ids_;
  bool is_confirmed_ = false;
  bool has_stored_map_ = false;  // role_ is not that of the configuration.
  bool has_current_revocations_ = false;
  bool has_new_shard_ = false;
  TimePoint reset_time_ = clock_.get_time();
  TimePoint addition_time_ = TimePoint::min();
  // Every lease that an earlier process of this site has granted ends before it.
  TimePoint earlier_lease_end_ = clock_.get_deadline(kReplicaLeaseDuration);
  Condition changed_;
  TaskGroup tasks_;
};

// kUnavailable unless `remaining`, a result of GetEarlierLease, is zero.
Status check_no_earlier_lease(Duration remaining);

}  // namespace paldera
