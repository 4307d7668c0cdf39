#pragma once

#include <functional>

#include "replication/reconciliation_runner.h"
#include "replication/shard_replicator.h"

namespace paldera {

// The work of one shard's leader at a replica: it compares the shard with the primary's, replicates it, and reconciles
// its diverged datasets on request.
class ReplicaShard {
 public:
  ReplicaShard(ReplicationResources resources, ShardId shard_id)
      : resources_(resources),
        comparer_(resources.local_client, resources.peer_client, shard_id),
        replicator_(resources, shard_id, comparer_) {}

  HistoryComparer& get_comparer() { return comparer_; }
  ShardReplicator& get_replicator() { return replicator_; }
  ReconciliationRunner& get_reconciliation_runner() { return reconciliation_runner_; }

  // Requires a successful comparison. Runs until it is cancelled.
  Task<void> run_replication();

 private:
  Task<Status> reconcile_dataset(std::string dataset_path, pb::ReconcileDataset::Response& progress);

  ReplicationResources resources_;
  HistoryComparer comparer_;
  ShardReplicator replicator_;
  ReconciliationRunner reconciliation_runner_{std::bind_front(&ReplicaShard::reconcile_dataset, this)};
  TaskGroup tasks_;
};

}  // namespace paldera
