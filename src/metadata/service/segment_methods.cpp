#include "metadata/service/segment_methods.h"

#include "metadata/service/crowded_segments.h"
#include "metadata/service/read_methods.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/limits.h"
#include "metadata/state/removed_segments.h"
#include "metadata/state/segment_operations.h"
#include "metadata/state/staged_reader.h"
#include "topology/beamline_depths.h"

namespace paldera::metadata {
namespace {

Status check_item_count(int item_count) {
  if (item_count <= static_cast<int>(kMaxPageItemCount)) return {};
  return make_error(ErrorCode::kLimitExceeded, "the request has {} items; the limit is {}", item_count,
                    kMaxPageItemCount);
}

Task<Result<pb::OperationOutcome>> submit_maintenance(ShardSession& session, const CallContext& call,
                                                      pb::Operation operation) {
  return session.submit_operation(std::move(operation), CommandPriority::kMaintenance, call.deadline);
}

struct SegmentOwner {
  std::string key_prefix;   // Of all its references in the segment.
  pb::FileReference files;  // Empty for a draft or a discarded list.
};

std::optional<SegmentOwner> find_next_owner(const KeyValueReader& state, std::uint64_t segment_id,
                                            std::string_view begin) {
  std::optional<SegmentOwner> owner;
  scan_prefix(state, make_key(Table::kSegmentExtent, segment_id), begin, [&](std::string_view key, std::string_view) {
    const std::uint64_t list_id = take_key_integer(key);
    const std::uint64_t file_id = take_key_integer(key);
    owner = {make_key(Table::kSegmentExtent, segment_id, list_id, file_id), read_list_owners(state, list_id)};
    if (list_id == 0) owner->files.set_file_id(file_id);
    return false;
  });
  return owner;
}

// Adds the segments of the index at `prefix` until `page` has `limit`. Returns the last id added, or `start_after`.
template <typename Page>
std::uint64_t add_indexed_segments(const ShardSession& session, const std::string& prefix, std::uint64_t start_after,
                                   std::uint32_t limit, Page& page) {
  std::string last_key = prefix;
  append_key_part(last_key, start_after);
  std::uint64_t last_id = start_after;
  scan_prefix(session.get_state(), prefix, get_key_successor(last_key), [&](std::string_view key, std::string_view) {
    page.set_has_more(page.segments_size() == get_page_item_count(limit));
    if (page.has_more()) return false;
    last_id = take_key_integer(key);
    if (auto record = session.read_segment(last_id)) *page.add_segments() = std::move(*record->mutable_segment());
    return true;
  });
  return last_id;
}

}  // namespace

pb::ShardSummary read_shard_summary(ShardSession& session) {
  pb::ShardSummary summary = session.read_shard().summary();
  summary.set_shard_id(to_integer(session.get_shard_id()));
  if (const std::optional<Duration> wait = session.get_history_gate().get_history_wait(session.get_shard_id())) {
    summary.set_history_wait_seconds(std::chrono::floor<std::chrono::seconds>(*wait).count());
  }
  if (session.crowding.domain_digest() != 0) *summary.mutable_crowding() = session.crowding;
  if (!has_replica_site(session.get_role())) {
    summary.clear_backlog_bytes();
    summary.clear_backlog_event_count();
  }
  if (summary.staged_file_count() > 0) {
    scan_prefix(session.get_state(), make_key(Table::kStagingAge), {}, [&](std::string_view key, std::string_view) {
      summary.set_oldest_staged_unix_ns(static_cast<std::int64_t>(take_key_integer(key)));
      return false;
    });
  }
  scan_prefix(session.get_state(), make_key(Table::kBeamline), {}, [&](std::string_view, std::string_view value) {
    *summary.add_beamlines() = parse_record<pb::BeamlineUsage>(value);
    return true;
  });
  session.diverged_backlog.fill_summary(session.get_state(), summary);
  session.proposal_usage.fill_summary(session.get_state(), session.get_proposal_table(), summary);
  session.draft_usage.add_to_summary(session.get_state(), session.get_settings(), session.get_proposal_table(),
                                     session.get_key_ring(), summary);
  return summary;
}

Task<Result<pb::GetSegments::Response>> serve_get_segments(ShardSession& session, const CallContext& call,
                                                           pb::GetSegments::Request request) {
  CO_RETURN_IF_ERROR(check_item_count(request.segment_ids_size()));
  for (const std::uint64_t id : request.segment_ids()) {
    if (is_log_segment(SegmentId{id}) || get_segment_shard(SegmentId{id}) != session.get_shard_id()) {
      co_return make_error(ErrorCode::kInvalidArgument, "segment {} is not a data segment of shard {}", SegmentId{id},
                           session.get_shard_id());
    }
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  pb::GetSegments::Response response;
  for (const std::uint64_t id : request.segment_ids()) {
    if (auto record = session.read_segment(id)) {
      *response.add_segments() = std::move(*record->mutable_segment());
    } else if (is_segment_removed(session.get_state(), SegmentId{id})) {
      response.add_removed_segment_ids(id);
    }
  }
  const pb::ShardRecord shard = session.read_shard();
  response.set_next_serial(shard.last_segment_serial() + 1);
  response.set_has_all_removals(shard.has_all_segment_removals());
  co_return response;
}

Task<Result<pb::ListSegments::Response>> serve_list_segments(ShardSession& session, const CallContext& call,
                                                             pb::ListSegments::Request request) {
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const std::string prefix = request.server_id() == 0 ? make_key(Table::kDamagedSegment)
                                                      : make_key(Table::kServerSegment, request.server_id());
  pb::ListSegments::Response response;
  add_indexed_segments(session, prefix, request.start_after(), request.limit(), response);
  co_return response;
}

Task<Result<pb::ListServerSegments::Response>> serve_list_server_segments(ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::ListServerSegments::Request request) {
  CO_RETURN_IF_ERROR(check_item_count(request.cursors_size()));
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  pb::ListServerSegments::Response response;
  for (const pb::ListServerSegments::Cursor& cursor : request.cursors()) {
    response.add_next_start_afters(add_indexed_segments(session, make_key(Table::kServerSegment, cursor.server_id()),
                                                        cursor.start_after(), request.limit(), response));
    if (response.has_more()) break;
  }
  co_return response;
}

Task<Result<pb::ReportChunks::Response>> serve_report_chunks(ShardSession& session, const CallContext& call,
                                                             pb::ReportChunks::Request request) {
  CO_RETURN_IF_ERROR(check_item_count(request.reports_size()));
  pb::Operation operation;
  *operation.mutable_report_chunks() = std::move(request);
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await submit_maintenance(session, call, std::move(operation)));
  co_return outcome.report();
}

Task<Result<pb::BeginRepair::Response>> serve_begin_repair(ShardSession& session, const CallContext& call,
                                                           pb::BeginRepair::Request request) {
  pb::Operation operation;
  *operation.mutable_begin_repair() = std::move(request);
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await submit_maintenance(session, call, std::move(operation)));
  pb::BeginRepair::Response response;
  *response.mutable_segment() = outcome.segment();
  co_return response;
}

Task<Result<pb::CommitRepair::Response>> serve_commit_repair(ShardSession& session, const CallContext& call,
                                                             pb::CommitRepair::Request request) {
  pb::Operation operation;
  *operation.mutable_commit_repair() = std::move(request);
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await submit_maintenance(session, call, std::move(operation)));
  record_segment_crowding(session, outcome.segment());
  pb::CommitRepair::Response response;
  *response.mutable_segment() = outcome.segment();
  co_return response;
}

Task<Result<pb::AbortRepair::Response>> serve_abort_repair(ShardSession& session, const CallContext& call,
                                                           pb::AbortRepair::Request request) {
  pb::Operation operation;
  *operation.mutable_abort_repair() = std::move(request);
  CO_RETURN_IF_ERROR(co_await submit_maintenance(session, call, std::move(operation)));
  co_return pb::AbortRepair::Response{};
}

Task<Result<pb::ListSegmentFiles::Response>> serve_list_segment_files(ShardSession& session, const CallContext& call,
                                                                      pb::ListSegmentFiles::Request request) {
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const std::optional<pb::SegmentRecord> segment = session.read_segment(request.segment_id());
  if (!segment) co_return make_missing_segment_error(request.segment_id());
  pb::ListSegmentFiles::Response response;
  response.set_dataset_path(segment->dataset_path());
  const std::optional<pb::DatasetRecord> dataset = session.read_dataset(segment->dataset_path());
  if (!dataset) co_return response;

  const DatasetReader reader(session.get_state(), *dataset);
  std::string cursor = request.cursor();
  std::set<std::uint64_t> file_ids;  // A multipart file owns several lists.
  std::set<std::uint64_t> staged_ids;
  const auto add_file = [&](std::uint64_t file_id) {
    if (!file_ids.insert(file_id).second) return;
    const Result<LocatedFile> file = reader.find_file(file_id);
    if (!file.is_ok()) return;
    pb::ListSegmentFiles::File& listed = *response.add_files();
    listed.set_path(file->path);
    listed.set_file_id(file_id);
  };
  for (std::size_t count = 0;
       count + std::max<std::size_t>(file_ids.size(), response.files_size()) < 2 * kMaxStepItemCount; ++count) {
    const std::optional<SegmentOwner> owner = find_next_owner(session.get_state(), request.segment_id(), cursor);
    if (!owner) co_return response;
    cursor = get_prefix_end(owner->key_prefix);
    add_file(owner->files.file_id());
    std::ranges::for_each(owner->files.linked_file_ids(), add_file);
    const std::uint64_t staged_id = owner->files.staged_id();
    if (staged_id == 0 || !dataset->dataset().has_staging() || !staged_ids.insert(staged_id).second) continue;
    const pb::StagedNode node = read_staged_node(session.get_state(), staged_id);
    if (node.links().empty()) continue;
    for (std::string& path : list_staged_paths(session.get_state(), node))
      response.add_files()->set_path(std::move(path));
  }
  response.set_cursor(std::move(cursor));
  co_return response;
}

Task<Result<pb::GetShardSummary::Response>> serve_get_shard_summary(ShardSession& session, const CallContext& call,
                                                                    pb::GetShardSummary::Request request) {
  CO_RETURN_IF_ERROR(co_await session.wait_for_map_version(request.min_map_version(), call.deadline));
  // The command binds later leaders to the depths, and follows the mutations that were admitted with the previous ones.
  if (request.min_map_version() != 0 && session.get_format_version() >= 3 &&
      !are_depths_equal(session.read_shard().beamline_depths(), extract_beamline_depths(session.get_settings()))) {
    pb::Operation operation;
    operation.set_records_header(true);
    CO_RETURN_IF_ERROR(
        co_await session.submit_operation(std::move(operation), CommandPriority::kIngest, call.deadline));
  }
  const std::vector<ServerId> complete_replicas = co_await session.get_leader().list_complete_replicas();
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  pb::GetShardSummary::Response response;
  response.set_reports_replicas(true);
  for (const ServerId server_id : complete_replicas) response.add_complete_replica_ids(to_integer(server_id));
  response.set_has_peer_site(session.get_role() != pb::SITE_ROLE_STANDALONE);
  *response.mutable_summary() = read_shard_summary(session);
  co_return response;
}

}  // namespace paldera::metadata
