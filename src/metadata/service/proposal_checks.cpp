#include "metadata/service/proposal_checks.h"

#include "metadata/state/dataset_reader.h"
#include "metadata/state/mutations.h"
#include "topology/proposal_refusals.h"
#include "topology/write_refusals.h"

namespace paldera::metadata {
namespace {

std::optional<pb::ProposalRefusal> find_refusal(const ShardSession& session, const Principal& principal,
                                                std::string_view path) {
  const pb::ClusterMap& map = session.get_view().get_map();
  if (!map.has_proposals() || principal.is_server()) return std::nullopt;
  const auto& close_times = session.get_proposal_table().get_close_times();
  if (const auto closed = close_times.find(get_proposal_path(path)); closed != close_times.end()) {
    pb::ProposalRefusal refusal;
    refusal.set_path(closed->first);
    refusal.set_start_unix_ns(closed->second);
    return refusal;
  }
  const pb::ProposalRefusal* refusal = find_proposal_refusal(map, path);
  return refusal == nullptr ? std::nullopt : std::optional(*refusal);
}

// Until then, a file without a draft may have been opened before the refusal.
bool has_notice_ended(const ShardSession& session, const pb::ProposalRefusal& refusal) {
  const Duration age(to_unix_nanoseconds(session.get_clock().get_wall_time()) - refusal.start_unix_ns());
  return age >= kRefusalNoticeFactor * session.get_failure_timeout();
}

// A client that was paused or cut off opens files with an outdated map. The notice is only for those opened earlier.
bool was_opened_after_closing(const ShardSession& session, const pb::ProposalRefusal& refusal,
                              const pb::WriteFile& write) {
  if (refusal.quota_bytes() != 0) return false;
  const Duration age(to_unix_nanoseconds(session.get_clock().get_wall_time()) - refusal.start_unix_ns());
  if (!write.has_open_duration_ns()) return age >= kOldClientCloseNoticeFactor * session.get_failure_timeout();
  const Duration time_in_force = age - kMapPropagationFactor * session.get_failure_timeout();
  return std::cmp_less_equal(write.open_duration_ns(), time_in_force.count());
}

bool is_accepted_when_closed(const Principal& principal, const pb::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kWriteFile:
      // Unlike an open file, a multipart upload has no lease, and can be completed days later.
      return mutation.write_file().part_draft_ids().empty();
    case pb::Mutation::kDiscardDraft:
    case pb::Mutation::kFinishDataset:
    case pb::Mutation::kPurgeFiles:
    case pb::Mutation::kRecordLostFile:
    case pb::Mutation::kRecordMoveTarget:
      return true;
    case pb::Mutation::kDeleteFile:
    case pb::Mutation::kRemoveDirectory:
    case pb::Mutation::kRestoreFile:
      return principal.has_permission(pb::PERMISSION_ADMIN, get_target_path(mutation));
    default:
      return false;
  }
}

// Scans the drafts of the shard.
bool has_draft(const KeyValueReader& state, std::string_view dataset_path) {
  bool is_found = false;
  scan_prefix(state, make_key(Table::kDraft), {}, [&](std::string_view key, std::string_view) {
    const auto draft = read_record<pb::DraftRecord>(state, make_key(Table::kDraft, take_key_integer(key)));
    is_found = draft && draft->dataset_path() == dataset_path;
    return !is_found;
  });
  return is_found;
}

}  // namespace

Status check_proposal_accepts_file(const ShardSession& session, const Principal& principal, std::string_view path) {
  const std::optional<pb::ProposalRefusal> refusal = find_refusal(session, principal, path);
  return refusal ? make_proposal_error(*refusal, path) : Status{};
}

Status check_proposal_accepts_rows(const ShardSession& session, const Principal& principal,
                                   std::string_view dataset_path) {
  const std::optional<pb::ProposalRefusal> refusal = find_refusal(session, principal, dataset_path);
  if (!refusal || !has_notice_ended(session, *refusal)) return {};
  // A draft without rows does not create the record of its dataset.
  const std::optional<pb::DatasetRecord> dataset = session.read_dataset(dataset_path);
  const bool may_have_open_files =
      (dataset && is_live_dataset(*dataset)) || has_draft(session.get_state(), dataset_path);
  if (may_have_open_files && !exceeds_hard_limit(refusal->size_bytes(), refusal->quota_bytes())) return {};
  return make_proposal_error(*refusal, dataset_path);
}

Status check_proposal_accepts_mutation(const ShardSession& session, const Principal& principal,
                                       const pb::Mutation& mutation, bool starts_file) {
  const std::string& path = get_target_path(mutation);
  const std::optional<pb::ProposalRefusal> refusal = find_refusal(session, principal, path);
  if (!refusal) return {};
  const bool is_refused = starts_file ? !mutation.has_write_file() || has_notice_ended(session, *refusal) ||
                                            was_opened_after_closing(session, *refusal, mutation.write_file())
                                      : refusal->quota_bytes() == 0 && !is_accepted_when_closed(principal, mutation);
  return is_refused ? make_proposal_error(*refusal, path) : Status{};
}

}  // namespace paldera::metadata
