#include "metadata/service/list_packed_segments.h"

#include "metadata/service/read_methods.h"
#include "topology/packed_segments.h"

namespace paldera::metadata {
namespace {

// A scan steps over this many records in about the time of one seek.
constexpr int kMaxSkippedRecordCount = 16;

// A server of a site of 40 has a chunk of every third segment, so scans are cheaper than one lookup for each.
void pack_segments(const KeyValueReader& state, std::span<const std::uint64_t> sorted_ids, pb::PackedSegments& packed) {
  pb::SegmentRecord record;
  while (!sorted_ids.empty()) {
    const std::uint64_t first_id = sorted_ids.front();
    int skipped_count = 0;
    const auto visit_record = [&](std::string_view key, std::string_view value) {
      const std::uint64_t segment_id = take_key_integer(key);
      while (!sorted_ids.empty() && sorted_ids.front() < segment_id) sorted_ids = sorted_ids.subspan(1);
      if (sorted_ids.empty()) return false;
      if (sorted_ids.front() != segment_id) return ++skipped_count <= kMaxSkippedRecordCount;
      CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
      add_packed_segment(packed, record.segment());
      skipped_count = 0;
      sorted_ids = sorted_ids.subspan(1);
      return !sorted_ids.empty();
    };
    scan_prefix(state, make_key(Table::kSegment), make_key(Table::kSegment, first_id), visit_record);
    // The table has ended, or the store has failed.
    if (!sorted_ids.empty() && sorted_ids.front() == first_id) return;
  }
}

}  // namespace

pb::ListPackedSegments::Response list_packed_segments(const KeyValueReader& state,
                                                      const pb::ListPackedSegments::Request& request) {
  pb::ListPackedSegments::Response response;
  std::vector<std::uint64_t> segment_ids;
  scan_prefix(state, make_key(Table::kServerSegment, request.server_id()),
              get_key_successor(make_key(Table::kServerSegment, request.server_id(), request.start_after())),
              [&](std::string_view key, std::string_view) {
                response.set_has_more(std::ssize(segment_ids) == get_page_item_count(request.limit()));
                if (!response.has_more()) segment_ids.push_back(take_key_integer(key));
                return !response.has_more();
              });
  response.set_next_start_after(segment_ids.empty() ? request.start_after() : segment_ids.back());
  pack_segments(state, segment_ids, *response.mutable_segments());
  return response;
}

Task<Result<pb::ListPackedSegments::Response>> serve_list_packed_segments(ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::ListPackedSegments::Request request) {
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  co_return list_packed_segments(session.get_state(), request);
}

}  // namespace paldera::metadata
