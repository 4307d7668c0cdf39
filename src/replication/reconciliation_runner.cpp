#include "replication/reconciliation_runner.h"

namespace paldera {

Result<ReconciliationRunner::Progress> ReconciliationRunner::poll_reconciliation(const std::string& dataset_path) {
  if (reconciliation_ && reconciliation_->dataset_path != dataset_path) {
    if (!reconciliation_->progress.is_done()) {
      return make_error(ErrorCode::kUnavailable, "dataset {} is being reconciled", reconciliation_->dataset_path);
    }
    reconciliation_.reset();
  }
  if (!reconciliation_) {
    tasks_.spawn_task([this, &reconciliation = reconciliation_.emplace(dataset_path)]() -> Task<void> {
      reconciliation.status = co_await reconcile_dataset_(reconciliation.dataset_path, reconciliation.progress);
      reconciliation.progress.set_is_done(true);
    });
  }
  if (!reconciliation_->progress.is_done()) return reconciliation_->progress;
  const Reconciliation ended = *std::exchange(reconciliation_, std::nullopt);
  RETURN_IF_ERROR(ended.status);
  return ended.progress;
}

}  // namespace paldera
