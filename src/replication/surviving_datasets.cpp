#include "replication/surviving_datasets.h"

#include "base/path.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

using DatasetMap = std::map<std::string, pb::Dataset>;

// Adds the children of `parent_path` whose entries are newer than their records, if they have any.
Task<Status> add_empty_children(Client& client, std::string parent_path, DatasetMap& datasets) {
  return client.visit_directory(std::move(parent_path), [&datasets](pb::Entry entry) -> Task<Status> {
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY || !entry.is_replicated_from_peer()) co_return Status{};
    pb::Dataset& dataset = datasets[entry.path()];
    if (entry.sequence() <= dataset.parent_sequence()) co_return Status{};
    dataset.set_path(entry.path());
    dataset.set_state(pb::DATASET_STATE_OPEN);
    dataset.set_is_replicated_from_peer(true);
    co_return Status{};
  });
}

}  // namespace

Task<Result<DatasetMap>> list_surviving_datasets(Client& client, std::uint64_t promotion_map_version) {
  DatasetMap datasets;
  std::vector<std::string> parent_paths;
  pb::ListDatasets::Request request;
  request.set_min_map_version(promotion_map_version);
  CO_RETURN_IF_ERROR(co_await visit_site_datasets(client, request, [&](const pb::Dataset& dataset) -> Task<Status> {
    if (!dataset.is_replicated_from_peer()) co_return Status{};
    datasets[dataset.path()] = dataset;
    // The site refuses to list a dataset whose names may be outdated.
    if (dataset.state() != pb::DATASET_STATE_REMOVED && !dataset.has_outdated_names() &&
        get_path_depth(dataset.path()) < get_dataset_depth(client.get_settings(), dataset.path())) {
      parent_paths.push_back(dataset.path());
    }
    co_return Status{};
  }));
  for (const std::string& path : parent_paths) CO_RETURN_IF_ERROR(co_await add_empty_children(client, path, datasets));
  co_return datasets;
}

}  // namespace paldera
