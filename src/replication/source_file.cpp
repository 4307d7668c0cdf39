#include "replication/source_file.h"

#include <set>

namespace paldera {

void take_segment_locations(google::protobuf::RepeatedPtrField<pb::SegmentLocation>& locations,
                            SegmentLocations& segments) {
  for (pb::SegmentLocation& location : locations) {
    const std::uint64_t segment_id = location.segment().segment_id();
    segments.try_emplace(segment_id, std::move(location));
  }
  google::protobuf::RepeatedPtrField<pb::SegmentLocation>().Swap(&locations);
}

// A reader fetches the layout again if a location is missing.
void attach_segment_locations(const SegmentLocations& segments, pb::Layout& layout) {
  if (!layout.segments().empty()) return;
  std::set<std::uint64_t> attached_ids;
  for (const pb::Extent& extent : layout.extents()) {
    const auto found = segments.find(extent.segment_id());
    if (found != segments.end() && attached_ids.insert(found->first).second) *layout.add_segments() = found->second;
  }
}

std::uint64_t count_known_hole_bytes(const SourceFile& file) {
  std::uint64_t hole_bytes = file.layout.end_offset();
  for (const pb::Extent& extent : file.layout.extents()) hole_bytes -= extent.length();
  return std::max(hole_bytes, file.layout.hole_bytes());
}

}  // namespace paldera
