#include "repair/shard_scanner.h"

#include <algorithm>

#include "base/log.h"
#include "topology/packed_segments.h"

namespace paldera {
namespace {

// Segments that are deleted, or repaired for another manager, change no damage version. They are found by reading all
// tracked segments again, at a mean of 10,000 a second at most.
constexpr Duration kMinRefreshPeriod = 5s;
constexpr Duration kRefreshPeriodPerSegment = 100us;
constexpr int kMaxCursorCount = 128;
// A packed segment costs the leader and the manager a fraction of another.
constexpr std::size_t kPackedPageSizeFactor = 4;

}  // namespace

ShardScanner::ShardScanner(Clock& clock, ClusterView& view, ShardRouter& router, ShardId shard_id,
                           RepairScheduler& scheduler, Condition& scheduler_changed)
    : clock_(clock),
      view_(view),
      queries_(clock, view, router, shard_id),
      shard_id_(shard_id),
      scheduler_(scheduler),
      scheduler_changed_(scheduler_changed),
      last_refresh_time_(clock.get_time()) {}

void ShardScanner::set_damage_version(std::uint64_t damage_version) {
  if (std::exchange(damage_version_, damage_version) != damage_version) work_available_.notify_all();
}

void ShardScanner::handle_hardware_change(const std::set<ServerId>& server_ids) {
  std::erase_if(server_cursors_, [&](const auto& element) { return !server_ids.contains(element.first); });
  for (const ServerId server_id : server_ids) server_cursors_.try_emplace(server_id, SegmentId{});
  unlisted_servers_ = server_ids;
  ++change_count_;
  work_available_.notify_all();
}

void ShardScanner::request_refresh(SegmentId segment_id) {
  stale_segments_.insert(segment_id);
  work_available_.notify_all();
}

bool ShardScanner::needs_damage_listing() const {
  return listed_change_count_ != change_count_ || listed_damage_version_ != damage_version_;
}

// Follows the present count, so that segments are not read again while those of a failed server are still arriving.
Deadline ShardScanner::get_refresh_time() const {
  const auto segment_count = static_cast<std::int64_t>(scheduler_.get_segment_count());
  return last_refresh_time_ + std::max(kMinRefreshPeriod, kRefreshPeriodPerSegment * segment_count);
}

Task<void> ShardScanner::run_loop() {
  while (true) {
    if (clock_.get_time() >= get_refresh_time()) {
      const std::vector<SegmentId> segment_ids = scheduler_.list_segments(shard_id_, false);
      stale_segments_.insert(segment_ids.begin(), segment_ids.end());
      for (auto& [server_id, cursor] : server_cursors_) {
        // A move can commit after its destination was listed, and its segment may precede the cursor. A complete
        // listing restarts once it fits in one page, because it then costs no additional call.
        const bool was_listed = unlisted_servers_.insert(server_id).second;
        if (was_listed && segment_ids.size() < queries_.get_page_size()) cursor = SegmentId{};
      }
      last_refresh_time_ = clock_.get_time();
    }
    if (is_examined() && !needs_damage_listing() && stale_segments_.empty() && unlisted_servers_.empty()) {
      co_await clock_.wait_for_notification(work_available_, get_refresh_time());
      continue;
    }
    const Status status = co_await run_step();
    scheduler_changed_.notify_all();
    if (!status.is_ok()) {
      log_debug("the scan of shard_id={} will be retried: {}", shard_id_, status.get_error().message);
      co_await clock_.sleep_for(view_.get_failure_timeout() / 2);
    }
  }
}

// New damage is listed between the pages of a server, which may take seconds.
Task<Status> ShardScanner::run_step() {
  if (needs_damage_listing()) CO_RETURN_IF_ERROR(co_await list_damaged_segments());
  if (!stale_segments_.empty()) CO_RETURN_IF_ERROR(co_await refresh_segments());
  if (!unlisted_servers_.empty()) {
    const bool is_packed = unlisted_servers_.size() == 1 || was_page_full_;
    co_return co_await (is_packed ? list_packed_page() : list_server_page());
  }
  examined_change_count_ = listed_change_count_;
  co_return Status{};
}

Task<Status> ShardScanner::list_damaged_segments() {
  const std::optional<std::uint64_t> damage_version = damage_version_;
  const std::uint64_t change_count = change_count_;
  std::vector<SegmentId> listed_ids;
  for (std::optional cursor = SegmentId{}; cursor;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries_.list_segments(ServerId{}, *cursor));
    update_scheduler(page.segments());
    for (const pb::Segment& segment : page.segments()) listed_ids.push_back(SegmentId{segment.segment_id()});
    cursor = get_next_cursor(page);
  }
  std::ranges::set_difference(scheduler_.list_segments(shard_id_, true), listed_ids,
                              std::inserter(stale_segments_, stale_segments_.end()));
  listed_damage_version_ = damage_version;
  listed_change_count_ = change_count;
  co_return Status{};
}

// One call covers many servers, because every hardware change asks about all that are not up: in a starting site, all.
Task<Status> ShardScanner::list_server_page() {
  pb::ListServerSegments::Request request;
  request.set_limit(queries_.get_page_size());
  for (const ServerId server_id : unlisted_servers_) {
    if (request.cursors_size() == kMaxCursorCount) break;
    pb::ListServerSegments::Cursor& cursor = *request.add_cursors();
    cursor.set_server_id(to_integer(server_id));
    cursor.set_start_after(to_integer(server_cursors_.at(server_id)));
  }
  const std::uint64_t change_count = change_count_;
  CO_ASSIGN_OR_RETURN(const auto page, co_await queries_.call_leader<pb::ListServerSegments>(request));
  update_scheduler(page.segments());
  const int cursor_count = std::min(request.cursors_size(), page.next_start_afters_size());
  for (int index = 0; index < cursor_count; ++index) {
    const bool is_complete = !page.has_more() || index + 1 < cursor_count;
    advance_cursor(ServerId{request.cursors(index).server_id()}, SegmentId{request.cursors(index).start_after()},
                   SegmentId{page.next_start_afters(index)}, is_complete && change_count == change_count_);
  }
  was_page_full_ = page.has_more();
  co_return Status{};
}

Task<Status> ShardScanner::list_packed_page() {
  const ServerId server_id = *unlisted_servers_.begin();
  pb::ListPackedSegments::Request request;
  request.set_server_id(to_integer(server_id));
  request.set_start_after(to_integer(server_cursors_.at(server_id)));
  request.set_limit(kPackedPageSizeFactor * queries_.get_page_size());
  const std::uint64_t change_count = change_count_;
  CO_ASSIGN_OR_RETURN(const auto page, co_await queries_.call_leader<pb::ListPackedSegments>(request));
  const TimePoint now = clock_.get_time();
  const pb::SiteSettings& settings = view_.get_settings();
  CO_RETURN_IF_ERROR(visit_packed_segments(
      page.segments(), static_cast<int>(settings.data_chunk_count() + settings.parity_chunk_count()),
      [&](const pb::Segment& segment) { scheduler_.update_segment(segment, now); }));
  advance_cursor(server_id, SegmentId{request.start_after()}, SegmentId{page.next_start_after()},
                 !page.has_more() && change_count == change_count_);
  was_page_full_ = page.has_more();
  co_return Status{};
}

void ShardScanner::advance_cursor(ServerId server_id, SegmentId start_after, SegmentId next_start_after,
                                  bool is_complete) {
  // The server may have come up, and gone down again, during the call.
  const auto position = server_cursors_.find(server_id);
  if (position == server_cursors_.end() || position->second != start_after) return;
  position->second = next_start_after;
  if (is_complete) unlisted_servers_.erase(server_id);
}

Task<Status> ShardScanner::refresh_segments() {
  std::vector<SegmentId> segment_ids;
  while (!stale_segments_.empty() && segment_ids.size() < queries_.get_page_size()) {
    segment_ids.push_back(stale_segments_.extract(stale_segments_.begin()).value());
  }
  CO_ASSIGN_OR_RETURN(const auto lookup, co_await queries_.get_segments(segment_ids));
  for (const SegmentId segment_id : segment_ids) {
    if (const pb::Segment* segment = lookup.find_segment(segment_id)) {
      scheduler_.update_segment(*segment, clock_.get_time());
    } else {
      scheduler_.remove_segment(segment_id);
    }
  }
  co_return Status{};
}

void ShardScanner::update_scheduler(const google::protobuf::RepeatedPtrField<pb::Segment>& segments) {
  const TimePoint now = clock_.get_time();
  for (const pb::Segment& segment : segments) scheduler_.update_segment(segment, now);
  scheduler_changed_.notify_all();
}

}  // namespace paldera
