#pragma once

#include <map>
#include <memory>

#include "proto/replication.pb.h"

namespace paldera {

// The locations of the peer's segments, by id. Many files share one, and it is larger than a small file's other
// metadata.
using SegmentLocations = std::map<std::uint64_t, pb::SegmentLocation>;

// Moves `locations` into `segments`.
void take_segment_locations(google::protobuf::RepeatedPtrField<pb::SegmentLocation>& locations,
                            SegmentLocations& segments);
// Adds the locations of the extents' segments, unless the layout has its own.
void attach_segment_locations(const SegmentLocations& segments, pb::Layout& layout);

// A file at the peer.
struct SourceFile {
  pb::Entry entry;    // The path, sequence, size and checksum.
  pb::Layout layout;  // The first page, without locations.
  std::shared_ptr<const SegmentLocations> segments;
};

// A primary of version 0.6.0 reports only the holes in the first page of the file's layout.
std::uint64_t count_known_hole_bytes(const SourceFile& file);

}  // namespace paldera
