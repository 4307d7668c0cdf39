#pragma once

#include <optional>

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

  // Requires a successful comparison. Runs until it is cancelled.
  Task<void> run_replication();
  // Starts the reconciliation of the dataset unless it is running, and returns its progress or, once, its outcome.
  // kUnavailable while another dataset is being reconciled.
  Result<pb::ReconcileDataset::Response> poll_reconciliation(const std::string& dataset_path);

 private:
  struct Reconciliation {
    std::string dataset_path;
    pb::ReconcileDataset::Response progress;
    Status status;
  };

  Task<Status> reconcile_dataset(Reconciliation& reconciliation);

  ReplicationResources resources_;
  HistoryComparer comparer_;
  ShardReplicator replicator_;
  std::optional<Reconciliation> reconciliation_;
  TaskGroup tasks_;
};

}  // namespace paldera
