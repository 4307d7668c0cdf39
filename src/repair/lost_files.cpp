#include "repair/lost_files.h"

#include <algorithm>

#include "proto/namespace.pb.h"
#include "proto/repair.pb.h"
#include "repair/segment_queries.h"

namespace paldera {
namespace {

constexpr int kPageFileCount = 1000;

bool is_segment_lost(const ClusterView& view, const pb::Segment& segment) {
  const auto missing_count = std::ranges::count_if(segment.chunks(), [&](const pb::ChunkLocation& location) {
    return location.is_damaged() || view.is_server_down(ServerId{location.server_id()});
  });
  return segment.length() > 0 && missing_count > view.get_settings().parity_chunk_count();
}

// A lost segment has a damaged chunk, or chunks on more than m servers that are down: on one of any d - m of the d.
std::vector<ServerId> get_listing_keys(const ClusterView& view) {
  std::vector<ServerId> keys;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN) keys.push_back(ServerId{server.server_id()});
  }
  keys.resize(keys.size() - std::min<std::size_t>(keys.size(), view.get_settings().parity_chunk_count()));
  keys.push_back(ServerId{});
  return keys;
}

struct LostSegmentPage {
  std::set<SegmentId> segment_ids;
  SegmentId next_id{};  // The first id that the page does not cover.
};

Task<Result<LostSegmentPage>> find_lost_segments(const ClusterView& view, const SegmentQueries& queries,
                                                 SegmentId first_id) {
  LostSegmentPage result{.next_id = make_data_segment_id(ShardId{to_integer(get_segment_shard(first_id)) + 1}, 0)};
  const SegmentId start_after{get_segment_serial(first_id) == 0 ? 0 : to_integer(first_id) - 1};
  for (const ServerId key : get_listing_keys(view)) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries.list_segments(key, start_after));
    for (const pb::Segment& segment : page.segments()) {
      if (is_segment_lost(view, segment)) result.segment_ids.insert(SegmentId{segment.segment_id()});
    }
    if (const std::optional<SegmentId> last_id = get_next_cursor(page)) {
      result.next_id = std::min(result.next_id, SegmentId{to_integer(*last_id) + 1});
    }
  }
  result.segment_ids.erase(result.segment_ids.lower_bound(result.next_id), result.segment_ids.end());
  co_return result;
}

// Appends files until the segment has no more or the response is full, and returns the cursor of the rest.
Task<Result<std::string>> append_segment_files(const SegmentQueries& queries, SegmentId segment_id, std::string cursor,
                                               pb::ListLostFiles::Response& response) {
  do {
    pb::ListSegmentFiles::Request request;
    request.set_segment_id(to_integer(segment_id));
    request.set_cursor(cursor);
    const auto page = co_await queries.call_leader<pb::ListSegmentFiles>(std::move(request));
    if (page.has_error(ErrorCode::kNotFound)) co_return std::string();
    CO_RETURN_IF_ERROR(page);
    for (const pb::ListSegmentFiles::File& source : page->files()) {
      pb::ListLostFiles::File& file = *response.add_files();
      file.set_path(source.path());
      file.set_file_id(source.file_id());
      file.set_segment_id(to_integer(segment_id));
    }
    cursor = page->cursor();
  } while (!cursor.empty() && response.files_size() < kPageFileCount);
  co_return cursor;
}

Task<Result<pb::ListLostFiles::Response>> list_lost_files(Clock& clock, ClusterView& view, ShardRouter& router,
                                                          pb::ListLostFiles::Cursor cursor) {
  const SegmentId first_id{cursor.segment_id()};
  const SegmentId end_id = make_data_segment_id(ShardId{view.get_settings().shard_count()}, 0);
  if (first_id >= end_id) {
    co_return make_error(ErrorCode::kInvalidArgument, "cursor segment_id={} belongs to no shard", first_id);
  }
  const SegmentQueries queries(clock, view, router, get_segment_shard(first_id));
  CO_ASSIGN_OR_RETURN(const LostSegmentPage page, co_await find_lost_segments(view, queries, first_id));

  pb::ListLostFiles::Response response;
  for (const SegmentId segment_id : page.segment_ids) {
    std::string file_cursor = segment_id == first_id ? cursor.file_cursor() : "";
    if (response.files_size() < kPageFileCount) {
      CO_ASSIGN_OR_RETURN(file_cursor, co_await append_segment_files(queries, segment_id, file_cursor, response));
      if (file_cursor.empty()) continue;
    }
    response.mutable_cursor()->set_segment_id(to_integer(segment_id));
    response.mutable_cursor()->set_file_cursor(file_cursor);
    co_return response;
  }
  if (page.next_id < end_id) response.mutable_cursor()->set_segment_id(to_integer(page.next_id));
  co_return response;
}

Task<Result<bool>> has_only_recorded_losses(const SegmentQueries& queries, std::uint64_t segment_id) {
  pb::ListSegmentFiles::Request request;
  request.set_segment_id(segment_id);
  bool has_file = false;
  do {
    const auto page = co_await queries.call_leader<pb::ListSegmentFiles>(request);
    if (page.has_error(ErrorCode::kNotFound)) co_return false;
    CO_RETURN_IF_ERROR(page);
    for (const pb::ListSegmentFiles::File& file : page->files()) {
      if (file.file_id() == 0) co_return false;  // A staged file cannot be recorded as lost.
      pb::GetLayout::Request lookup;
      lookup.set_dataset_path(page->dataset_path());
      lookup.set_file_id(file.file_id());
      const auto response = co_await queries.call_leader<pb::GetLayout>(std::move(lookup));
      if (!response.is_ok() || !response->entry().is_lost()) co_return false;
      has_file = true;
    }
    request.set_cursor(page->cursor());
  } while (!request.cursor().empty());
  co_return has_file;
}

Task<Result<std::uint64_t>> count_shard_recorded_losses(const ClusterView& view, SegmentQueries queries) {
  std::uint64_t count = 0;
  for (std::optional<SegmentId> cursor = SegmentId{}; cursor;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries.list_segments(ServerId{}, *cursor));
    for (const pb::Segment& segment : page.segments()) {
      const auto damaged_count = std::ranges::count_if(segment.chunks(), &pb::ChunkLocation::is_damaged);
      if (damaged_count <= view.get_settings().parity_chunk_count()) continue;
      CO_ASSIGN_OR_RETURN(const bool is_recorded, co_await has_only_recorded_losses(queries, segment.segment_id()));
      if (!is_recorded) co_return count;
      ++count;
    }
    cursor = get_next_cursor(page);
  }
  co_return count;
}

}  // namespace

Task<Result<std::uint64_t>> count_recorded_lost_segments(Clock& clock, ClusterView& view, ShardRouter& router) {
  std::vector<Task<Result<std::uint64_t>>> counts;
  for (std::uint32_t index = 0; index < view.get_settings().shard_count(); ++index) {
    counts.push_back(count_shard_recorded_losses(view, SegmentQueries(clock, view, router, ShardId{index})));
  }
  std::uint64_t total_count = 0;
  for (const Result<std::uint64_t>& count : co_await wait_for_all(std::move(counts))) {
    CO_RETURN_IF_ERROR(count);
    total_count += *count;
  }
  co_return total_count;
}

void register_lost_files_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, ShardRouter& router) {
  rpc_server.register_method<pb::ListLostFiles>(
      Access::kAdmin, [&clock, &view, &router](CallContext&, const pb::ListLostFiles::Request& request) {
        return list_lost_files(clock, view, router, request.cursor());
      });
}

}  // namespace paldera
