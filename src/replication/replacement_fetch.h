#pragma once

#include <optional>

#include "replication/file_copier.h"
#include "replication/history_merge.h"

namespace paldera {

// Replicates the primary's history beside the diverged history `local`, which `merge` has added to it. See
// metadata/state/history_replacement.h.
//
// Returns the replacement's last event. A file that is lost at a primary of format 3 ends it early, because `admin
// record-lost` is refused while the dataset is diverged. Returns nothing if the replacement then lacks common events.
Task<Result<std::optional<std::uint64_t>>> fetch_replacement(ReplicationResources resources, pb::Dataset local,
                                                             MergeOutcome merge);

}  // namespace paldera
