#include "topology/packed_segments.h"

#include <algorithm>

namespace paldera {

void add_packed_segment(pb::PackedSegments& packed, const pb::Segment& segment) {
  const auto is_plain = [](const pb::ChunkLocation& chunk) {
    return !chunk.is_damaged() && chunk.repair_server_id() == 0;
  };
  if (!segment.is_sealed() || !std::ranges::all_of(segment.chunks(), is_plain)) {
    *packed.add_other_segments() = segment;
    return;
  }
  packed.add_segment_ids(segment.segment_id());
  packed.add_lengths(segment.length());
  for (const pb::ChunkLocation& chunk : segment.chunks()) {
    packed.add_server_ids(chunk.server_id());
    packed.add_generations(chunk.generation());
    packed.add_device_ids(chunk.device_id());
    packed.add_is_on_flash(chunk.tier() == pb::TIER_FLASH);
  }
}

Status visit_packed_segments(const pb::PackedSegments& packed, int chunk_count,
                             const std::function<void(const pb::Segment&)>& visitor) {
  const int segment_count = packed.segment_ids_size();
  for (const int size : {packed.lengths_size() * chunk_count, packed.server_ids_size(), packed.generations_size(),
                         packed.device_ids_size(), packed.is_on_flash_size()}) {
    if (size == segment_count * chunk_count) continue;
    return make_error(ErrorCode::kInvalidArgument, "an array of packed segments covers {} chunks, expected {} times {}",
                      size, segment_count, chunk_count);
  }
  pb::Segment segment;
  segment.set_is_sealed(true);
  for (int index = 0; index < chunk_count; ++index) segment.add_chunks();
  for (int segment_index = 0, array_index = 0; segment_index < segment_count; ++segment_index) {
    segment.set_segment_id(packed.segment_ids(segment_index));
    segment.set_length(packed.lengths(segment_index));
    for (pb::ChunkLocation& chunk : *segment.mutable_chunks()) {
      chunk.set_server_id(packed.server_ids(array_index));
      chunk.set_generation(packed.generations(array_index));
      chunk.set_device_id(packed.device_ids(array_index));
      chunk.set_tier(packed.is_on_flash(array_index) ? pb::TIER_FLASH : pb::TIER_CAPACITY);
      ++array_index;
    }
    visitor(segment);
  }
  std::ranges::for_each(packed.other_segments(), visitor);
  return {};
}

}  // namespace paldera
