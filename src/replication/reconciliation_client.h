#pragma once

#include <functional>
#include <set>
#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

// An operator's calls after a site was rolled back.
namespace paldera {

// Sorted, so a dataset follows its ancestors.
Task<Result<std::set<std::string>>> list_diverged_datasets(Client& client);

// At the replica. Returns when the dataset replicates again.
Task<Result<pb::ReconcileDataset::Response>> run_reconciliation(
    Client& client, std::string dataset_path, std::function<void(const pb::ReconcileDataset::Response&)> on_progress);

}  // namespace paldera
