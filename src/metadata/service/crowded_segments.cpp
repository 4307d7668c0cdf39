#include "metadata/service/crowded_segments.h"

#include <algorithm>

#include "metadata/state/keys.h"

namespace paldera::metadata {
namespace {

constexpr int kPageSegmentCount = 256;
// A page takes about 0.5 ms, so a count uses at most a twentieth of the event loop, and a repeated one far less.
constexpr Duration kPageInterval = 10ms;
constexpr int kRecountDelayFactor = 20;

Spread make_spread(const FailureDomains& domains, const pb::Segment& segment) {
  return make_member_spread(domains, domains.get_chunk_limits(), segment.chunks());
}

bool is_crowded(const FailureDomains& domains, const pb::Segment& segment) {
  return (!segment.is_sealed() || segment.length() > 0) && make_spread(domains, segment).is_crowded();
}

void add_to_summary(const FailureDomains& domains, const pb::Segment& segment, pb::CrowdingSummary& summary) {
  const Spread spread = make_spread(domains, segment);
  summary.set_segment_count(summary.segment_count() + 1);
  summary.set_max_host_chunk_count(std::max<std::uint32_t>(
      summary.max_host_chunk_count(), count_largest_domain(spread.get_locations(), &DomainLocation::host_index)));
  summary.set_max_rack_chunk_count(std::max<std::uint32_t>(
      summary.max_rack_chunk_count(), count_largest_domain(spread.get_locations(), &DomainLocation::rack_index)));
}

pb::ListCrowdedSegments::Response read_page(const ShardSession& session, std::uint64_t start_after) {
  pb::ListCrowdedSegments::Response page;
  int segment_count = 0;
  scan_prefix(session.get_state(), make_key(Table::kSegment), get_key_successor(make_key(Table::kSegment, start_after)),
              [&](std::string_view key, std::string_view value) {
                auto record = parse_record<pb::SegmentRecord>(value);
                if (is_crowded(session.get_view().get_domains(), record.segment())) {
                  *page.add_segments() = std::move(*record.mutable_segment());
                }
                if (++segment_count == kPageSegmentCount) page.set_next_start_after(take_key_integer(key));
                return !page.has_next_start_after();
              });
  return page;
}

Task<pb::CrowdingSummary> read_summary(ShardSession& session) {
  const FailureDomains& domains = session.get_view().get_domains();
  pb::CrowdingSummary summary;
  summary.set_domain_digest(domains.get_digest());
  for (std::uint64_t cursor = 0; domains.has_shared_domains();) {
    const pb::ListCrowdedSegments::Response page = read_page(session, cursor);
    for (const pb::Segment& segment : page.segments()) add_to_summary(domains, segment, summary);
    if (!page.has_next_start_after()) break;
    cursor = page.next_start_after();
    co_await session.get_clock().sleep_for(kPageInterval);
  }
  co_return summary;
}

}  // namespace

Task<void> count_crowded_segments(ShardSession& session) {
  ClusterView& view = session.get_view();
  Clock& clock = session.get_clock();
  while (session.check_active().is_ok()) {
    const TimePoint start_time = clock.get_time();
    const std::uint64_t placement_count = session.crowded_placement_count;
    session.crowding = co_await read_summary(session);
    const Deadline recount_time =
        clock.get_deadline(2 * view.get_failure_timeout() + kRecountDelayFactor * (clock.get_time() - start_time));
    while (session.crowding.domain_digest() == view.get_domains().get_digest()) {
      const bool is_outdated =
          session.crowding.segment_count() > 0 || session.crowded_placement_count != placement_count;
      if (is_outdated && clock.get_time() >= recount_time) break;
      const bool has_shared_domains = view.get_domains().has_shared_domains();
      co_await clock.wait_for_notification(
          view.get_map_change_condition(),
          has_shared_domains ? clock.get_deadline(2 * view.get_failure_timeout()) : kNoDeadline);
    }
  }
}

void record_segment_crowding(ShardSession& session, const pb::Segment& segment) {
  const FailureDomains& domains = session.get_view().get_domains();
  if (!is_crowded(domains, segment)) return;
  ++session.crowded_placement_count;
  // The next count corrects the number of a segment that was crowded before.
  const std::uint64_t segment_count = std::max<std::uint64_t>(session.crowding.segment_count(), 1);
  add_to_summary(domains, segment, session.crowding);
  session.crowding.set_segment_count(segment_count);
}

Task<Result<pb::ListCrowdedSegments::Response>> serve_list_crowded_segments(ShardSession& session,
                                                                            const CallContext& call,
                                                                            pb::ListCrowdedSegments::Request request) {
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  co_return read_page(session, request.start_after());
}

}  // namespace paldera::metadata
