#include "replication/set_aside_replication.h"

#include "base/log.h"
#include "base/path.h"
#include "replication/dataset_positions.h"
#include "replication/dependency.h"
#include "replication/history_fetch.h"
#include "replication/merge_target.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kParentTimeout = 2min;

Task<Result<bool>> is_in_diverged_tree(Client& client, std::string dataset_path) {
  for (std::string_view path = dataset_path;; path = get_parent_path(path)) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(client, std::string(path)));
    if (dataset.is_diverged() || path == "/") co_return dataset.is_diverged();
  }
}

// Returns false if the dataset cannot replicate before a reconciliation ends. Its ancestors may also wait for the
// removal of a diverged dataset, which only kParentTimeout detects.
Task<Result<bool>> wait_for_acknowledgement(const ReplicationResources& resources, std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset target, co_await read_dataset(resources.peer_client, dataset_path));
  const Dependency last_event{&resources.peer_client, dataset_path, target.last_sequence()};
  const Dependency creation{&resources.peer_client, std::string(get_parent_path(dataset_path)),
                            target.parent_sequence()};
  Clock& clock = resources.clock;
  for (const Deadline deadline = clock.get_deadline(kParentTimeout);; co_await clock.sleep_for(kPollInterval)) {
    CO_ASSIGN_OR_RETURN(const bool is_acknowledged, co_await check_dependency(last_event));
    if (is_acknowledged) co_return true;
    CO_ASSIGN_OR_RETURN(const bool is_diverged, co_await is_in_diverged_tree(resources.local_client, dataset_path));
    if (is_diverged) co_return false;
    if (clock.get_time() < deadline) continue;
    CO_ASSIGN_OR_RETURN(const bool is_created, co_await check_dependency(creation));
    if (!is_created) co_return false;
  }
}

// Replicates the dataset before its entry in its parent. A promotion creates that entry if it is still missing.
Task<Status> replicate_before_parent(const ReplicationResources& resources, std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(resources.peer_client, dataset_path));
  std::uint64_t published_sequence = 0;
  const Status status = co_await fetch_history(resources, dataset_path, DatasetReplicator::Target::kIndependentHistory,
                                               primary.last_sequence(), published_sequence);
  if (status.is_ok()) co_return status;
  co_return add_context(status.get_error(),
                        fmt::format("cannot replicate the entries that were set aside in {}", dataset_path));
}

Task<Result<bool>> can_replicate_before_parents(const ReplicationResources& resources,
                                                std::set<std::string> dataset_paths) {
  for (const std::string& path : dataset_paths) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(resources.local_client, path));
    if (local.is_diverged() || get_dataset_depth(resources.local_client.get_settings(), path) !=
                                   get_dataset_depth(resources.peer_client.get_settings(), path)) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace

Task<Result<bool>> wait_for_acknowledgements(ReplicationResources resources, std::set<std::string> dataset_paths) {
  for (const std::string& path : dataset_paths) {
    CO_ASSIGN_OR_RETURN(const bool is_acknowledged, co_await wait_for_acknowledgement(resources, path));
    if (!is_acknowledged) co_return false;
  }
  co_return true;
}

Task<Status> replicate_set_aside_entries(ReplicationResources resources, std::string dataset_path, MergeOutcome merge,
                                         bool has_primary_depth, pb::ReconcileDataset::Response& progress) {
  if (has_primary_depth) {
    merge.set_aside_datasets.erase(dataset_path);
  } else {
    CO_ASSIGN_OR_RETURN(merge, co_await store_second_copies(resources.local_client, resources.peer_client, dataset_path,
                                                            merge.lost_paths, {.sets_all_aside = true}, progress));
  }
  CO_ASSIGN_OR_RETURN(const bool is_acknowledged,
                      co_await wait_for_acknowledgements(resources, merge.set_aside_datasets));
  if (is_acknowledged) co_return Status{};
  // They wait for this dataset, so an error would never end. A finished dataset accepts no second copy.
  CO_ASSIGN_OR_RETURN(const pb::Dataset primary, co_await read_dataset(resources.peer_client, dataset_path));
  if (has_primary_depth && primary.state() != pb::DATASET_STATE_FINISHED &&
      primary.state() != pb::DATASET_STATE_ABORTED) {
    co_return to_status(co_await store_second_copies(resources.local_client, resources.peer_client, dataset_path,
                                                     merge.lost_paths, {.directory = dataset_path}, progress));
  }
  if (resources.view.get_format_version() < kDependencyWaiverFormatVersion) {
    log_warning("the entries of dataset {} below {} replicate only after this site has discarded its own copies",
                dataset_path, kSetAsideRoot);
    co_return Status{};
  }
  CO_ASSIGN_OR_RETURN(const bool can_replicate,
                      co_await can_replicate_before_parents(resources, merge.set_aside_datasets));
  if (!can_replicate) {
    // A directory in "/" is a dataset at any depth, and a repetition gives it the same name.
    CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(resources.local_client, dataset_path));
    const SecondCopy second_copy{.sets_all_aside = !has_primary_depth,
                                 .directory = fmt::format("{}-{:016x}", kSetAsideRoot, local.last_digest())};
    CO_RETURN_IF_ERROR(co_await store_second_copies(resources.local_client, resources.peer_client, dataset_path,
                                                    merge.lost_paths, second_copy, progress));
    merge.set_aside_datasets = {second_copy.directory};
  }
  for (const std::string& path : merge.set_aside_datasets)
    CO_RETURN_IF_ERROR(co_await replicate_before_parent(resources, path));
  co_return Status{};
}

}  // namespace paldera
