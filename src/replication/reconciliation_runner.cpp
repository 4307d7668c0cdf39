#include "replication/reconciliation_runner.h"

namespace paldera {

Result<ReconciliationRunner::Progress> ReconciliationRunner::poll_reconciliation(const Request& request) {
  if (reconciliation_ && reconciliation_->request.dataset_path() != request.dataset_path()) {
    if (!reconciliation_->progress.is_done()) {
      return make_error(ErrorCode::kUnavailable, "dataset {} is being reconciled",
                        reconciliation_->request.dataset_path());
    }
    reconciliation_.reset();
  }
  if (!reconciliation_) {
    tasks_.spawn_task([this, &reconciliation = reconciliation_.emplace(request)]() -> Task<void> {
      reconciliation.status = co_await reconcile_dataset_(reconciliation.request, reconciliation.progress);
      reconciliation.progress.set_is_done(true);
    });
  }
  if (!reconciliation_->progress.is_done()) return reconciliation_->progress;
  const Reconciliation ended = *std::exchange(reconciliation_, std::nullopt);
  RETURN_IF_ERROR(ended.status);
  return ended.progress;
}

}  // namespace paldera
