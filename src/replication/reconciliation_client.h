#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "proto/replication.pb.h"

// An operator's calls after a site was rolled back.
namespace paldera {

// Sorted, so a dataset follows its ancestors.
Task<Result<std::set<std::string>>> list_diverged_datasets(Client& client);

// The diverged datasets at, below and above `path`, in the order of their reconciliation. Those that hold entries that
// were set aside come first, because the others add to them.
Task<Result<std::vector<std::string>>> plan_reconciliation(Client& client, std::string path);

// At the replica. Returns when the dataset replicates again. See pb::ReconcileDataset for `lost_paths`.
Task<Result<pb::ReconcileDataset::Response>> run_reconciliation(
    Client& client, std::string dataset_path, std::function<void(const pb::ReconcileDataset::Response&)> on_progress,
    std::vector<std::string> lost_paths = {});

}  // namespace paldera
