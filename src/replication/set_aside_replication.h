#pragma once

#include "replication/file_copier.h"
#include "replication/history_merge.h"

namespace paldera {

// Returns false if one of the primary's `dataset_paths` cannot replicate before a reconciliation ends.
Task<Result<bool>> wait_for_acknowledgements(ReplicationResources resources, std::set<std::string> dataset_paths);

// Returns when each entry that `merge` has stored is remote-safe, or is an event of the primary's history of
// `dataset_path` that a replacement can fetch. If necessary, it stores a second copy, and notes that in `progress`.
// Without `has_primary_depth` there is no replacement. If no copy can replicate in format 4, it only logs a warning.
Task<Status> replicate_set_aside_entries(ReplicationResources resources, std::string dataset_path, MergeOutcome merge,
                                         bool has_primary_depth, pb::ReconcileDataset::Response& progress);

}  // namespace paldera
