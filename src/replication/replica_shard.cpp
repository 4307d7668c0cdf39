#include "replication/replica_shard.h"

#include "replication/dataset_positions.h"
#include "replication/history_merge.h"

namespace paldera {

Task<void> ReplicaShard::run_replication() {
  tasks_.spawn_task(comparer_.run_requested_comparisons());
  co_await replicator_.replicate_shard();
}

// This site discards its history only after the primary has saved everything of it.
Task<Status> ReplicaShard::reconcile_dataset(std::string dataset_path, pb::ReconcileDataset::Response& progress) {
  Client& local_client = resources_.local_client;
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset_path));
  if (!local.is_diverged()) co_return Status{};
  CO_ASSIGN_OR_RETURN(
      const std::uint64_t common_sequence,
      co_await merge_history_into_primary(local_client, resources_.peer_client, dataset_path, 0, progress));
  CO_RETURN_IF_ERROR(co_await comparer_.discard_local_history(local, common_sequence));
  resources_.link_shares.record_success(local.path());
  co_return Status{};
}

}  // namespace paldera
