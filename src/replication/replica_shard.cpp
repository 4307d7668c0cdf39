#include "replication/replica_shard.h"

#include "replication/dataset_positions.h"
#include "replication/handover_check.h"
#include "replication/history_merge.h"
#include "replication/replacement_fetch.h"
#include "replication/set_aside_replication.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kExpediteInterval = 1s;
constexpr Duration kReconciliationRetryTimeout = 60s;

}  // namespace

// The handover has compared the histories, so these datasets need not wait for a comparison.
Task<void> ReplicaShard::wait_for_takeover() {
  ClusterView& view = resources_.view;
  if (!is_takeover_pending(view.get_map())) co_return;
  TaskGroup expediter;
  expediter.spawn_task([this]() -> Task<void> {
    for (;; co_await resources_.clock.sleep_for(kExpediteInterval)) {
      (void)co_await visit_missing_common_events(resources_.local_client, resources_.peer_client, to_integer(shard_id_),
                                                 std::bind_front(&ShardReplicator::expedite_dataset, &replicator_));
    }
  });
  while (is_takeover_pending(view.get_map())) co_await view.get_map_change_condition().wait();
}

Task<Error> ReplicaShard::run_replication() {
  tasks_.spawn_task(replicator_.replicate_shard());
  co_return co_await comparer_.run_requested_comparisons();
}

// The caller's router repeats a request that fails with kUnavailable, which starts the next attempt. kTimeout ends
// that.
Task<Status> ReplicaShard::attempt_reconciliation(pb::ReconcileDataset::Request request,
                                                  pb::ReconcileDataset::Response& progress) {
  if (resources_.clock.get_time() - last_failure_time_ >= kReconciliationRetryTimeout) first_failure_time_.reset();
  const Status status = co_await reconcile_dataset(request, progress);
  last_failure_time_ = resources_.clock.get_time();
  const std::uint64_t stored_count = progress.merged_count() + progress.set_aside_count();
  // Each attempt counts from 0, so a lower count shows a new outage. A persistent failure repeats its count, or has 0.
  if (stored_count != std::exchange(last_stored_count_, stored_count) && stored_count > 0) first_failure_time_.reset();
  const TimePoint first_failure_time = std::exchange(first_failure_time_, std::nullopt).value_or(last_failure_time_);
  if (!status.has_error(ErrorCode::kUnavailable)) co_return status;
  if (last_failure_time_ - first_failure_time >= kReconciliationRetryTimeout) {
    co_return make_error(ErrorCode::kTimeout, "repeated attempts to reconcile dataset {} have failed: {}",
                         request.dataset_path(), status.get_error().message);
  }
  first_failure_time_ = first_failure_time;
  co_return status;
}

// This site discards its history only after the primary has saved everything of it, and, in format 4, after it has
// replicated that again.
Task<Status> ReplicaShard::reconcile_dataset(pb::ReconcileDataset::Request request,
                                             pb::ReconcileDataset::Response& progress) {
  Client& local_client = resources_.local_client;
  const std::string& dataset_path = request.dataset_path();
  const LostPaths lost_paths(request.lost_paths().begin(), request.lost_paths().end());
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset_path));
  if (!local.is_diverged()) co_return Status{};
  Result<MergeOutcome> outcome =
      co_await merge_history_into_primary(local_client, resources_.peer_client, dataset_path, lost_paths, progress);
  // During a WAN cut, a request fails with either code, depending on where its deadline falls.
  if (outcome.has_error(ErrorCode::kTimeout)) co_return Error{ErrorCode::kUnavailable, outcome.get_error().message};
  if (outcome.has_error(ErrorCode::kDataLoss) || outcome.has_error(ErrorCode::kChecksumMismatch)) {
    co_return make_error(outcome.get_error().code,
                         "{}; if the file cannot become readable again, repeat the command with --lost PATH",
                         outcome.get_error().message);
  }
  CO_ASSIGN_OR_RETURN(const MergeOutcome merge, std::move(outcome));
  std::optional<std::uint64_t> replacement_sequence;
  // With another depth, the primary's events apply here only after all of the beamline's histories are discarded.
  const bool has_primary_depth = get_dataset_depth(local_client.get_settings(), dataset_path) ==
                                 get_dataset_depth(resources_.peer_client.get_settings(), dataset_path);
  const bool has_format_4 = resources_.view.get_format_version() >= 4;
  if (has_format_4) {
    CO_RETURN_IF_ERROR(
        co_await replicate_set_aside_entries(resources_, dataset_path, merge, has_primary_depth, progress));
  }
  if (has_format_4 && has_primary_depth) {
    CO_ASSIGN_OR_RETURN(replacement_sequence, co_await fetch_replacement(resources_, local, merge));
  }
  CO_RETURN_IF_ERROR(co_await comparer_.discard_local_history(local, merge.common_sequence, replacement_sequence));
  resources_.link_shares.record_success(local.path());
  // Those that this dataset has held back replicate now, unless another diverged dataset holds them back too.
  if (has_format_4) CO_RETURN_IF_ERROR(co_await wait_for_acknowledgements(resources_, merge.set_aside_datasets));
  co_return Status{};
}

}  // namespace paldera
