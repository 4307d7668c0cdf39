#include "repair/segment_queries.h"

#include <algorithm>

#include "rpc/conversions.h"

namespace paldera {
namespace {

constexpr std::size_t kPageSizeOverAllShards = 16384;
constexpr int kCallFailureTimeouts = 10;

}  // namespace

const pb::Segment* SegmentQueries::Lookup::find_segment(SegmentId segment_id) const {
  const auto position = segments.find(segment_id);
  return position == segments.end() ? nullptr : &position->second;
}

bool SegmentQueries::Lookup::may_lack_removal_record(SegmentId segment_id) const {
  return !segments.contains(segment_id) && get_segment_serial(segment_id) < first_recorded_serial;
}

Task<Result<SegmentQueries::Lookup>> SegmentQueries::get_segments(std::vector<SegmentId> segment_ids) const {
  pb::GetSegments::Request request;
  for (const SegmentId segment_id : segment_ids) request.add_segment_ids(to_integer(segment_id));
  CO_ASSIGN_OR_RETURN(auto response, co_await call_leader<pb::GetSegments>(std::move(request)));
  Lookup lookup;
  if (!response.has_all_removals()) lookup.first_recorded_serial = response.next_serial();
  for (const std::uint64_t id : response.removed_segment_ids()) lookup.removed_segment_ids.insert(SegmentId{id});
  for (pb::Segment& segment : *response.mutable_segments()) {
    const SegmentId segment_id{segment.segment_id()};
    lookup.segments[segment_id] = std::move(segment);
  }
  co_return lookup;
}

Task<Result<pb::ListSegments::Response>> SegmentQueries::list_segments(ServerId server_id,
                                                                       SegmentId start_after) const {
  pb::ListSegments::Request request;
  request.set_server_id(to_integer(server_id));
  request.set_start_after(to_integer(start_after));
  request.set_limit(get_page_size());
  return call_leader<pb::ListSegments>(std::move(request));
}

Task<Status> SegmentQueries::abort_repair(ChunkId chunk_id) const {
  pb::AbortRepair::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  co_return to_status(co_await call_leader<pb::AbortRepair>(std::move(request)));
}

std::size_t SegmentQueries::get_page_size() const {
  return std::clamp<std::size_t>(kPageSizeOverAllShards / view_.get_settings().shard_count(), 32, 1024);
}

Deadline SegmentQueries::get_call_deadline() const {
  return clock_.get_deadline(kCallFailureTimeouts * view_.get_failure_timeout());
}

std::optional<SegmentId> get_next_cursor(const pb::ListSegments::Response& page) {
  if (!page.has_more() || page.segments().empty()) return std::nullopt;
  return SegmentId{page.segments().rbegin()->segment_id()};
}

}  // namespace paldera
