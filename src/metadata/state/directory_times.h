#pragma once

#include "metadata/state/shard_update.h"

// The time at which a name in a directory was last bound or unbound. The dataset's record, which every event rewrites
// anyway, holds it for the root and the most recently changed directories, and the entry holds it for the others.
namespace paldera::metadata {

// For a stored entry. 0 if no change is recorded.
std::int64_t get_content_change_time(const pb::Dataset& dataset, const pb::Entry& entry);
void record_content_change(ShardUpdate& update, pb::DatasetRecord& record, std::uint64_t directory_id,
                           std::int64_t time_unix_ns);

}  // namespace paldera::metadata
