#pragma once

#include "metadata/state/shard_update.h"

namespace paldera::metadata {

// The time of a change that `update` makes to the dataset. In format 3 it advances by at least half the elapsed shard
// clock, so Last-Modified keeps advancing after the wall clock has stepped back, and the wall clock catches up.
std::int64_t advance_dataset_time(const ShardUpdate& update, pb::DatasetRecord& record);
// For a change that has its time already, such as a replicated event.
void record_dataset_time(const ShardUpdate& update, pb::DatasetRecord& record, std::int64_t time_unix_ns);

}  // namespace paldera::metadata
