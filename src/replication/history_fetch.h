#pragma once

#include "replication/dataset_replicator.h"

namespace paldera {

// Replicates `dataset_path` for a reconciliation, and advances `published_sequence` to at least `last_sequence`. The
// dataset must have the same depth at both sites.
Task<Status> fetch_history(ReplicationResources resources, std::string dataset_path, DatasetReplicator::Target target,
                           std::uint64_t last_sequence, std::uint64_t& published_sequence);

}  // namespace paldera
