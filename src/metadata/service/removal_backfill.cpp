#include "metadata/service/removal_backfill.h"

#include "metadata/state/removed_segments.h"

namespace paldera::metadata {
namespace {

Task<Result<std::vector<pb::SegmentRange>>> list_unused_serials(ShardSession& session) {
  std::vector<pb::SegmentRange> ranges;
  std::uint64_t last_serial = 0;
  std::uint64_t segment_count = 0;
  for (bool has_more = true; has_more;) {
    co_await yield_execution();
    has_more = false;
    const SegmentId first_id = make_data_segment_id(session.get_shard_id(), last_serial + 1);
    scan_prefix(session.get_state(), make_key(Table::kSegment), make_key(Table::kSegment, to_integer(first_id)),
                [&](std::string_view key, std::string_view) {
                  const std::uint64_t serial = get_segment_serial(SegmentId{take_key_integer(key)});
                  if (serial > last_serial + 1) ranges.push_back(make_segment_range(last_serial + 1, serial - 1));
                  last_serial = serial;
                  has_more = ++segment_count % kMaxStepItemCount == 0;
                  return !has_more;
                });
  }
  const pb::ShardRecord shard = session.read_shard();
  CO_RETURN_IF_ERROR(session.check_active());
  if (segment_count != shard.summary().segment_count()) {
    co_return make_error(ErrorCode::kDataLoss, "the segment table has {} records, but segment_count={}", segment_count,
                         shard.summary().segment_count());
  }
  if (last_serial < shard.last_segment_serial()) {
    ranges.push_back(make_segment_range(last_serial + 1, shard.last_segment_serial()));
  }
  co_return ranges;
}

}  // namespace

Task<Status> backfill_segment_removals(ShardSession& session, Deadline deadline) {
  const pb::ShardRecord shard = session.read_shard();
  if (shard.has_all_segment_removals() || shard.last_segment_serial() == 0 || session.get_format_version() < 2) {
    co_return Status{};
  }
  CO_ASSIGN_OR_RETURN(const std::vector<pb::SegmentRange> ranges, co_await list_unused_serials(session));
  std::size_t index = 0;
  do {
    pb::Operation operation;
    pb::Operation::RecordSegmentRemovals& removals = *operation.mutable_record_segment_removals();
    for (; index < ranges.size() && std::cmp_less(removals.ranges_size(), kMaxStepItemCount); ++index) {
      *removals.add_ranges() = ranges[index];
    }
    removals.set_is_last(index == ranges.size());
    CO_RETURN_IF_ERROR(
        co_await session.submit_operation(std::move(operation), CommandPriority::kMaintenance, deadline));
  } while (index < ranges.size());
  co_return Status{};
}

}  // namespace paldera::metadata
