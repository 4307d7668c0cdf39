#pragma once

#include <map>
#include <set>

#include "io/coordinator.h"
#include "io/runtime.h"
#include "metadata/metadata_service.h"
#include "replication/compared_shards.h"
#include "replication/copy_worker.h"
#include "replication/file_copier.h"
#include "replication/link_shares.h"
#include "replication/miss_resolver.h"
#include "replication/replica_lease.h"
#include "replication/replica_shard.h"
#include "replication/replication_status_service.h"
#include "replication/site_clients.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// What a server does with the files of the peer site, according to its own site's role. At a replica, the leader of
// each shard pulls the same shard of the primary.
class ReplicationService final : private HistoryGate {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    Coordinator& coordinator;
  };

  // Adds a leader task, so it must be constructed before the replicas start.
  ReplicationService(Dependencies dependencies, ShardRouter& router, MetadataService& metadata_service);

 private:
  void register_shard_methods();
  Result<ReplicaShard*> find_replica_shard(ShardId shard_id);
  // Delays users' reads at a replica, which may have been rolled back, until it has compared the shard with the
  // primary's or has found the primary unreachable. In that case it refuses them unless the history is known.
  Task<Status> wait_for_replica_history(ShardId shard_id, Deadline deadline) override;
  Status check_primary_history(ShardId shard_id, RequestKind kind) override;
  std::optional<Duration> get_history_wait(ShardId shard_id) override;
  LeaseState get_lease_state(ShardId shard_id) override { return replica_lease_.get_lease_state(shard_id); }
  void record_comparison(ShardId shard_id) override;
  // A rollback also undoes revocations, so a shard counts as compared only after this has succeeded.
  Task<Status> copy_peer_revocations(ShardId shard_id);
  // Also returns when the site is no longer a primary.
  Task<void> wait_for_peer_revocations(ShardId shard_id);
  Task<void> add_primary_shard(ShardId shard_id);
  void set_read_status(ShardId shard_id, Status status);
  // For a shard whose comparison has failed or cannot start.
  void update_read_status(ShardId shard_id);
  Task<void> replicate_shard(ShardId shard_id);
  Task<Status> prepare_and_replicate_shard(ShardId shard_id);
  // Compares the shard with the peer's, and reconciles datasets on request, for a rejoin. Runs until it is cancelled.
  Task<void> serve_fenced_shard(ShardId shard_id);
  Task<void> restore_lost_segments();

  Dependencies dependencies_;
  MetadataService& metadata_service_;
  SiteClients clients_;
  TransferLimits transfer_limits_;
  CopyWorker copy_worker_;
  LinkShares link_shares_;
  ReplicationStatusService status_service_;
  MissResolver miss_resolver_;
  std::map<ShardId, ReplicaShard*> replica_shards_;
  std::map<ShardId, ReconciliationRunner*> fenced_shards_;
  ComparedShards compared_shards_;
  ReplicaLease replica_lease_;
  std::map<ShardId, Status> read_statuses_;  // What users' reads get. They wait for a shard that has none.
  Condition read_status_changed_;
  TimePoint next_mismatch_log_time_{};
  TaskGroup tasks_;
};

}  // namespace paldera
