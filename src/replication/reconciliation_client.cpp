#include "replication/reconciliation_client.h"

#include <algorithm>

#include "base/path.h"
#include "replication/dataset_positions.h"
#include "replication/merge_target.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 1s;

}  // namespace

Task<Result<std::set<std::string>>> list_diverged_datasets(Client& client) {
  std::set<std::string> paths;
  CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, {}, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (dataset.is_diverged()) paths.insert(dataset.path());
    co_return Status{};
  }));
  co_return paths;
}

Task<Result<std::vector<std::string>>> plan_reconciliation(Client& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto diverged_paths, co_await list_diverged_datasets(client));
  // A dataset replicates only after its ancestors.
  const auto is_related = [](std::string_view left, std::string_view right) {
    return is_path_within(left, right) || is_path_within(right, left);
  };
  std::vector<std::string> paths;
  for (const std::string& diverged_path : diverged_paths) {
    if (is_related(diverged_path, kSetAsideRoot)) paths.push_back(diverged_path);
  }
  for (const std::string& diverged_path : diverged_paths) {
    if (!is_related(diverged_path, kSetAsideRoot) && is_related(diverged_path, path)) paths.push_back(diverged_path);
  }
  co_return paths;
}

Task<Result<pb::ReconcileDataset::Response>> run_reconciliation(
    Client& client, std::string dataset_path, std::function<void(const pb::ReconcileDataset::Response&)> on_progress,
    std::vector<std::string> lost_paths) {
  Clock& clock = client.get_runtime().clock;
  pb::ReconcileDataset::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), dataset_path)));
  request.set_dataset_path(std::move(dataset_path));
  request.mutable_lost_paths()->Assign(lost_paths.begin(), lost_paths.end());
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    CO_ASSIGN_OR_RETURN(const auto progress, co_await client.get_router().call_leader<pb::ReconcileDataset>(
                                                 request, clock.get_deadline(kRequestTimeout)));
    if (progress.is_done()) co_return progress;
    on_progress(progress);
    request.set_is_repetition(true);
    co_await clock.sleep_for(interval);
  }
}

}  // namespace paldera
