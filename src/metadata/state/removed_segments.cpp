#include "metadata/state/removed_segments.h"

#include <algorithm>

namespace paldera::metadata {
namespace {

// The first range that ends at or after `serial`.
std::optional<pb::SegmentRange> find_next_range(const KeyValueReader& store, std::uint64_t serial) {
  std::optional<pb::SegmentRange> range;
  scan_prefix(store, make_key(Table::kRemovedSegments), make_key(Table::kRemovedSegments, serial),
              [&](std::string_view, std::string_view value) {
                range = parse_record<pb::SegmentRange>(value);
                return false;
              });
  return range;
}

}  // namespace

pb::SegmentRange make_segment_range(std::uint64_t first_serial, std::uint64_t last_serial) {
  pb::SegmentRange range;
  range.set_first_serial(first_serial);
  range.set_last_serial(last_serial);
  return range;
}

void record_removed_segments(ShardUpdate& update, pb::SegmentRange range) {
  for (std::uint64_t serial = range.first_serial() - 1; serial <= range.last_serial() + 1;) {
    const std::optional<pb::SegmentRange> neighbor = find_next_range(update.get_store(), serial);
    if (!neighbor || neighbor->first_serial() > range.last_serial() + 1) break;
    update.erase_key(make_key(Table::kRemovedSegments, neighbor->last_serial()));
    range = make_segment_range(std::min(range.first_serial(), neighbor->first_serial()),
                               std::max(range.last_serial(), neighbor->last_serial()));
    serial = std::max(serial, neighbor->last_serial()) + 1;
  }
  update.put_record(make_key(Table::kRemovedSegments, range.last_serial()), range);
}

bool is_segment_removed(const KeyValueReader& store, SegmentId segment_id) {
  const std::uint64_t serial = get_segment_serial(segment_id);
  const std::optional<pb::SegmentRange> range = find_next_range(store, serial);
  return range && range->first_serial() <= serial && serial <= range->last_serial();
}

}  // namespace paldera::metadata
