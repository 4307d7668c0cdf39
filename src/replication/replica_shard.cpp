#include "replication/replica_shard.h"

#include "replication/dataset_positions.h"
#include "replication/history_merge.h"

namespace paldera {

Task<void> ReplicaShard::run_replication() {
  tasks_.spawn_task(comparer_.run_requested_comparisons());
  co_await replicator_.replicate_shard();
}

Result<pb::ReconcileDataset::Response> ReplicaShard::poll_reconciliation(const std::string& dataset_path) {
  if (reconciliation_ && reconciliation_->dataset_path != dataset_path) {
    if (!reconciliation_->progress.is_done()) {
      return make_error(ErrorCode::kUnavailable, "dataset {} is being reconciled", reconciliation_->dataset_path);
    }
    reconciliation_.reset();
  }
  if (!reconciliation_) {
    tasks_.spawn_task([this, &reconciliation = reconciliation_.emplace(dataset_path)]() -> Task<void> {
      reconciliation.status = co_await reconcile_dataset(reconciliation);
      reconciliation.progress.set_is_done(true);
    });
  }
  if (!reconciliation_->progress.is_done()) return reconciliation_->progress;
  const Reconciliation ended = *std::exchange(reconciliation_, std::nullopt);
  RETURN_IF_ERROR(ended.status);
  return ended.progress;
}

// This site discards its history only after the primary has saved everything of it.
Task<Status> ReplicaShard::reconcile_dataset(Reconciliation& reconciliation) {
  Client& local_client = resources_.local_client;
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, reconciliation.dataset_path));
  if (!local.is_diverged()) co_return Status{};
  CO_RETURN_IF_ERROR(
      co_await merge_history_into_primary(local_client, resources_.peer_client, local.path(), reconciliation.progress));
  CO_RETURN_IF_ERROR(co_await comparer_.discard_local_history(local));
  resources_.link_shares.record_success(local.path());
  co_return Status{};
}

}  // namespace paldera
