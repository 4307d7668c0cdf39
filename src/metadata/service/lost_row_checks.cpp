#include "metadata/service/lost_row_checks.h"

#include "metadata/service/sliced_scanner.h"
#include "metadata/state/file_content.h"
#include "metadata/state/mutations.h"
#include "metadata/state/staged_reader.h"

namespace paldera::metadata {
namespace {

class LostRowCheck {
 public:
  LostRowCheck(const ShardSession& session, const CallContext& call, const pb::Mutation& mutation)
      : session_(session), mutation_(mutation), scanner_(session, call) {}

  Task<Status> check_write(const pb::WriteFile& write) {
    CO_RETURN_IF_ERROR(check_new_extents(write.extents()));
    for (int index = 0; index < write.part_draft_ids_size(); ++index) {
      const Status status = co_await check_draft(write.part_draft_ids(index));
      if (status.is_ok()) continue;
      co_return make_error(status.get_error().code, "part {} of {}: {}", index + 1, write.part_draft_ids_size(),
                           status.get_error().message);
    }
    const std::optional<pb::DraftRecord> draft = read_draft(write.draft_id());
    if (!draft) co_return Status{};
    // An extent of length 0 removes one of the draft, but none of the staged file's last version.
    std::set<std::uint64_t> changed_offsets;
    std::set<std::uint64_t> written_offsets;
    for (const pb::Extent& extent : write.extents()) {
      changed_offsets.insert(extent.file_offset());
      if (extent.length() > 0) written_offsets.insert(extent.file_offset());
    }
    const bool is_staged = draft->kind() == pb::DRAFT_KIND_STAGED;
    const auto remains_in_draft = [&](std::uint64_t offset) {
      if (offset >= write.size() || changed_offsets.contains(offset)) return false;
      if (is_staged) written_offsets.insert(offset);
      return true;
    };
    CO_RETURN_IF_ERROR(co_await check_list(draft->list_id(), remains_in_draft));
    if (!is_staged) co_return Status{};
    const auto remains_in_file = [&](std::uint64_t offset) {
      return offset < write.size() && !written_offsets.contains(offset);
    };
    const pb::StagedNode node = read_staged_node(session_.get_state(), draft->staged_id());
    // An open staged file has one part.
    for (const pb::FileContent::Part& part : node.content().parts()) {
      CO_RETURN_IF_ERROR(co_await check_list(part.list_id(), remains_in_file));
    }
    co_return Status{};
  }

  Task<Status> check_event(const pb::ApplyEvent& request) {
    // These replace the drafts, which then only reserve their rows.
    if (!request.extents().empty()) co_return check_new_extents(request.extents());
    for (const std::uint64_t draft_id : request.part_draft_ids()) CO_RETURN_IF_ERROR(co_await check_draft(draft_id));
    co_return co_await check_draft(request.draft_id());
  }

  Task<Status> check_draft(std::uint64_t draft_id) {
    const std::optional<pb::DraftRecord> draft = read_draft(draft_id);
    if (!draft) co_return Status{};
    co_return co_await check_list(draft->list_id(), [](std::uint64_t) { return true; });
  }

 private:
  std::optional<pb::DraftRecord> read_draft(std::uint64_t draft_id) const {
    if (draft_id == 0) return std::nullopt;
    auto draft = read_record<pb::DraftRecord>(session_.get_state(), make_key(Table::kDraft, draft_id));
    return draft && draft->dataset_path() == mutation_.dataset_path() ? draft : std::nullopt;
  }

  // Nothing unless the segment is lost.
  const std::optional<pb::Segment>& find_lost_segment(std::uint64_t segment_id) {
    const auto [segment, is_new] = lost_segments_.try_emplace(segment_id);
    if (!is_new) return segment->second;
    const std::optional<pb::SegmentRecord> record = session_.read_segment(segment_id);
    if (record && record->dataset_path() == mutation_.dataset_path() &&
        needs_restore(record->segment(), session_.get_view())) {
      segment->second = record->segment();
    }
    return segment->second;
  }

  Error make_loss_error(const pb::Extent& extent) const {
    if (session_.lost_segments.may_servers_return() &&
        !is_lost_permanently(*lost_segments_.at(extent.segment_id()), session_.get_view())) {
      return make_error(ErrorCode::kUnavailable, "rows of '{}' are in segment {}, of which too many servers are down",
                        get_target_path(mutation_), SegmentId{extent.segment_id()});
    }
    return make_error(ErrorCode::kDataLoss,
                      "rows of '{}' are lost, because segment {} is beyond repair; write it again",
                      get_target_path(mutation_), SegmentId{extent.segment_id()});
  }

  // The writer still has these rows, and stores them elsewhere if the state machine answers kSealed.
  Status check_new_extents(const ExtentList& extents) {
    for (const pb::Extent& extent : extents) {
      if (extent.length() == 0) continue;
      const std::optional<pb::Segment>& segment = find_lost_segment(extent.segment_id());
      if (segment && !is_sealed_for_extent(*segment, extent, session_.get_format_version())) {
        return make_loss_error(extent);
      }
    }
    return {};
  }

  // `remains` gets the file offset of each extent, and returns whether the commit keeps that.
  Task<Status> check_list(std::uint64_t list_id, std::function<bool(std::uint64_t)> remains) {
    Status status;
    const auto visit_extent = [&](std::string_view, std::string_view value) {
      const auto extent = parse_record<pb::Extent>(value);
      if (remains(extent.file_offset()) && find_lost_segment(extent.segment_id())) status = make_loss_error(extent);
      return status.is_ok();
    };
    const std::string prefix = make_key(Table::kExtent, list_id);
    CO_RETURN_IF_ERROR(co_await scanner_.scan_range(prefix, get_prefix_end(prefix), visit_extent));
    co_return status;
  }

  const ShardSession& session_;
  const pb::Mutation& mutation_;
  SlicedScanner scanner_;
  std::map<std::uint64_t, std::optional<pb::Segment>> lost_segments_;  // For every segment that was read.
};

bool acknowledges_bytes(const pb::Mutation& mutation) {
  const pb::WriteFile& write = mutation.write_file();
  return write.publishes() || write.advances_version() || write.draft_kind() == pb::DRAFT_KIND_ACKNOWLEDGED ||
         mutation.has_apply_event() || mutation.has_relocate_extents();
}

}  // namespace

bool needs_lost_row_check(ShardSession& session, const pb::Mutation& mutation) {
  return session.lost_segments.may_have_lost_segment(mutation.dataset_path()) && acknowledges_bytes(mutation);
}

Task<Status> check_lost_rows(const ShardSession& session, const CallContext& call, const pb::Mutation& mutation) {
  LostRowCheck check(session, call, mutation);
  if (mutation.has_write_file()) co_return co_await check.check_write(mutation.write_file());
  if (mutation.has_apply_event()) co_return co_await check.check_event(mutation.apply_event());
  co_return co_await check.check_draft(mutation.relocate_extents().draft_id());
}

}  // namespace paldera::metadata
