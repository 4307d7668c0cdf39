#pragma once

#include "metadata/state/shard_update.h"

// The record of which segments a shard has removed, without which no server deletes their chunks (I5). Adjacent ranges
// are merged, so that only a live segment or a skipped serial number separates two.
namespace paldera::metadata {

pb::SegmentRange make_segment_range(std::uint64_t first_serial, std::uint64_t last_serial);
// `range` may overlap recorded ranges.
void record_removed_segments(ShardUpdate& update, pb::SegmentRange range);
bool is_segment_removed(const KeyValueReader& store, SegmentId segment_id);

}  // namespace paldera::metadata
