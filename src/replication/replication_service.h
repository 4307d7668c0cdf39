#pragma once

#include "manager/manager_service.h"
#include "metadata/metadata_service.h"
#include "replication/copy_worker.h"
#include "replication/file_copier.h"
#include "replication/link_shares.h"
#include "replication/miss_resolver.h"
#include "replication/replication_board.h"
#include "replication/shard_replicator.h"
#include "replication/site_clients.h"

namespace paldera {

// Everything that a server does with the peer site, according to its own site's role. At a replica, the leader of each
// shard pulls the same shard of the primary, and the manager pulls the access keys.
class ReplicationService {
 public:
  // Adds leader and manager tasks, so it must be constructed before those services start.
  ReplicationService(ServerContext context, ShardRouter& router, MetadataService& metadata_service,
                     ManagerService& manager_service);

 private:
  // Runs the task that `create_task` returns whenever the site has `role`.
  Task<void> run_in_role(pb::SiteRole role, std::function<Task<void>()> create_task);
  Task<void> replicate_shard(ShardId shard_id);
  Task<Status> prepare_and_replicate_shard(ShardId shard_id);
  Task<void> restore_lost_segments();
  Task<void> report_held_back_datasets(ActiveManager& manager);
  Task<Result<pb::GetReplicationStatus::Response>> read_board(const ActiveManager& manager);
  Task<void> replicate_keys();
  Task<Status> copy_keys();

  ServerContext context_;
  ShardRouter& router_;
  MetadataService& metadata_service_;
  ManagerService& manager_service_;
  SiteClients clients_;
  TransferLimits transfer_limits_;
  CopyWorker copy_worker_;
  LinkShares link_shares_;
  ReplicationBoard board_;
  MissResolver miss_resolver_;
  std::map<ShardId, ShardReplicator*> replicators_;
  TimePoint next_mismatch_log_time_{};
  TaskGroup tasks_;
};

}  // namespace paldera
