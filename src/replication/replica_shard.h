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
        shard_id_(shard_id),
        comparer_(resources.local_client, resources.peer_client, shard_id),
        replicator_(resources, shard_id, comparer_) {}

  HistoryComparer& get_comparer() { return comparer_; }
  ShardReplicator& get_replicator() { return replicator_; }
  ReconciliationRunner& get_reconciliation_runner() { return reconciliation_runner_; }

  // Returns when the peer has taken over the primary role that this site has handed to it. Meanwhile it replicates the
  // datasets that delay the takeover after a rejoin.
  Task<void> wait_for_takeover();
  // Requires a successful comparison. Ends only if the primary has another peer.
  Task<Error> run_replication();

 private:
  Task<Status> attempt_reconciliation(pb::ReconcileDataset::Request request, pb::ReconcileDataset::Response& progress);
  Task<Status> reconcile_dataset(pb::ReconcileDataset::Request request, pb::ReconcileDataset::Response& progress);

  ReplicationResources resources_;
  ShardId shard_id_;
  HistoryComparer comparer_;
  ShardReplicator replicator_;
  // Of the consecutive attempts at a reconciliation that have failed with kUnavailable.
  std::optional<TimePoint> first_failure_time_;
  TimePoint last_failure_time_;
  std::uint64_t last_stored_count_ = 0;  // The entries that the last attempt has merged or set aside.
  ReconciliationRunner reconciliation_runner_{std::bind_front(&ReplicaShard::attempt_reconciliation, this)};
  TaskGroup tasks_;
};

}  // namespace paldera
