#include "replication/reconciliation_client.h"

#include <algorithm>

#include "replication/dataset_positions.h"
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

Task<Result<pb::ReconcileDataset::Response>> run_reconciliation(
    Client& client, std::string dataset_path, std::function<void(const pb::ReconcileDataset::Response&)> on_progress) {
  Clock& clock = client.get_runtime().clock;
  pb::ReconcileDataset::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), dataset_path)));
  request.set_dataset_path(std::move(dataset_path));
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
