#include "metadata/state/site_role_checks.h"

#include "metadata/state/dataset_origin.h"
#include "metadata/state/missing_files.h"

namespace paldera::metadata {
namespace {

using Mutation = pb::Mutation;

Status check_site_accepts_writes(pb::SiteRole role, const pb::DatasetRecord* dataset) {
  if (role == pb::SITE_ROLE_REPLICA) return Error{ErrorCode::kReadOnlySite, "this site is a read-only replica"};
  if (is_read_only_site(role)) {
    return make_error(ErrorCode::kReadOnlySite, "this site is read-only because {}", get_read_only_cause(role));
  }
  // The lost primary may have acknowledged later events. Finishing the dataset gives those up.
  if (dataset != nullptr && dataset->dataset().is_replicated_from_peer() &&
      dataset->dataset().state() != pb::DATASET_STATE_FINISHED &&
      dataset->dataset().state() != pb::DATASET_STATE_ABORTED) {
    return make_error(ErrorCode::kReadOnlySite,
                      "dataset '{}' is read-only because it was replicated from the lost primary; use a new dataset",
                      dataset->dataset().path());
  }
  return {};
}

Status check_mark_role(pb::SiteRole role, const Mutation::MarkHistory& mark) {
  if (role == pb::SITE_ROLE_FENCED && (mark.has_discarded_digest() || mark.marks_exposed())) return {};
  if (!enforces_history_marks(role)) {
    return Error{ErrorCode::kReadOnlySite, "this site has no peer site whose history could differ"};
  }
  if (mark.is_for_primary() == is_primary_site(role)) return {};
  return Error{ErrorCode::kReadOnlySite, "the sites have switched roles since their histories were compared"};
}

// A handover gives the future primary its replica's positions in advance.
bool accepts_acknowledgement(const ShardUpdate& update, const Mutation::AcknowledgeEvents& acknowledgement) {
  const pb::SiteRole role = update.get_role();
  if (is_primary_site(role)) return true;
  if (role == pb::SITE_ROLE_FENCED) return update.get_format_version() >= 4 && acknowledgement.allows_rewind();
  if (role == pb::SITE_ROLE_PROMOTED && acknowledgement.allows_rewind()) {  // A promotion withdraws every position.
    return update.get_format_version() >= 6 && acknowledgement.sequence() == 0;
  }
  return update.get_format_version() >= 2 && !acknowledgement.allows_rewind() &&
         (role == pb::SITE_ROLE_REPLICA || role == pb::SITE_ROLE_PROMOTED);
}

// Its close has succeeded already, and a handover waits for the draft.
bool publishes_sealed_draft(const MutationContext& context, const pb::WriteFile& write) {
  if (!write.publishes() || write.draft_id() == 0) return false;
  const Result<pb::DraftRecord> draft = context.find_draft(write.draft_id());
  return draft.is_ok() && draft->has_seal();
}

}  // namespace

Error make_diverged_dataset_error(ErrorCode code, std::string_view dataset_path) {
  return make_error(code,
                    "the histories of dataset '{}' at the two sites have diverged, because a site was rolled back; it "
                    "is refused until an operator runs `paldera admin reconcile` at the replica site",
                    dataset_path);
}

Status check_site_accepts_data(pb::SiteRole role, const pb::DatasetRecord* dataset, bool is_server) {
  if (is_server && role != pb::SITE_ROLE_FENCED) return {};
  return check_site_accepts_writes(role, dataset);
}

Status check_site_role(const MutationContext& context, const Mutation& mutation) {
  ShardUpdate& update = context.get_update();
  const pb::SiteRole role = update.get_role();
  const pb::DatasetRecord* dataset = update.find_dataset(mutation.dataset_path());
  // Servers write to reconcile the dataset, and to create the datasets below it.
  const bool extends_history = mutation.has_apply_event() && (dataset == nullptr || !dataset->has_replacement());
  const bool is_refused =
      !context.get_operation().is_server() || extends_history || mutation.acknowledge_events().sequence() != 0;
  if (is_diverged(role, dataset) && is_refused && !mutation.has_discard_draft()) {
    return make_diverged_dataset_error(ErrorCode::kReadOnlySite, mutation.dataset_path());
  }
  // A rejoin returns the lost primary's files to their datasets.
  if (context.get_operation().is_server() && update.get_format_version() >= 2) dataset = nullptr;
  switch (mutation.operation_case()) {
    case Mutation::kMarkHistory:
      return check_mark_role(role, mutation.mark_history());
    case Mutation::kApplyEvent:
    case Mutation::kReserveRows:
      if (role == pb::SITE_ROLE_REPLICA) return {};
      return Error{ErrorCode::kReadOnlySite, "this site is not a replica and accepts no replicated events"};
    case Mutation::kAcknowledgeEvents:
      if (accepts_acknowledgement(update, mutation.acknowledge_events())) return {};
      return Error{ErrorCode::kReadOnlySite, "this site is not a primary and accepts no acknowledgements"};
    case Mutation::kRecordMoveTarget:
      if (role == pb::SITE_ROLE_FENCED) return {};
      return Error{ErrorCode::kConflict, "this site is not fenced and accepts no RecordMoveTarget mutation"};
    case Mutation::kDiscardDraft:
    case Mutation::kRecordAlias:
    case Mutation::kRecordMd5:
      return {};
    case Mutation::kRelocateExtents:
      return check_site_accepts_data(role, dataset, true);
    case Mutation::kWriteFile: {
      const pb::WriteFile& write = mutation.write_file();
      const bool was_primary = role == pb::SITE_ROLE_SWITCHING || role == pb::SITE_ROLE_FENCED;
      if (was_primary && publishes_sealed_draft(context, write)) return {};
      const bool binds_name =
          write.publishes() ? write.relocated_file_id() == 0 : write.draft_kind() == pb::DRAFT_KIND_ACKNOWLEDGED;
      return check_site_accepts_data(role, dataset, context.get_operation().is_server() && !binds_name);
    }
    case Mutation::kMakeDirectory:
    case Mutation::kRemoveDatasetEntry:
      // New datasets need entries in their replicated ancestors.
      if (is_shallow_dataset(update.get_settings(), mutation.dataset_path())) dataset = nullptr;
      break;
    case Mutation::kSetAttributes:  // The root of a new dataset is an entry of its replicated parent.
      if (dataset != nullptr && dataset->dataset().is_replicated_from_peer()) {
        const auto location = DatasetReader(update.get_store(), *dataset).find_entry(mutation.set_attributes().path());
        if (location.is_ok() && !is_entry_from_peer(*dataset, location->record->entry())) dataset = nullptr;
      }
      break;
    case Mutation::kRename:  // A rolled-back primary may have given a file the name of a dataset that this site has.
      if (mutation.rename().frees_dataset_name() && context.get_operation().is_admin() &&
          update.get_format_version() >= 5 && is_shallow_dataset(update.get_settings(), mutation.dataset_path())) {
        dataset = nullptr;
      }
      break;
    case Mutation::kRestoreFile:  // The file may be the source of a move whose target was lost with the primary.
      if (context.get_operation().is_admin() && update.get_format_version() >= 2) dataset = nullptr;
      break;
    case Mutation::kDeleteFile:  // An unreadable staged file holds back a rejoin until it is deleted.
      if (role == pb::SITE_ROLE_FENCED && context.get_operation().is_admin() && dataset != nullptr &&
          dataset->dataset().has_staging()) {
        return {};
      }
      break;
    case Mutation::kRecordLostFile:  // An unreadable file holds back a rejoin until it is recorded.
      if (role == pb::SITE_ROLE_FENCED && update.get_format_version() >= 2) return {};
      if (role == pb::SITE_ROLE_REPLICA && context.get_operation().is_server() &&
          update.get_format_version() >= kSkippedFileFormatVersion) {
        return {};
      }
      [[fallthrough]];
    case Mutation::kFinishDataset:
    case Mutation::kPurgeFiles:
      if (context.get_operation().is_admin()) dataset = nullptr;
      break;
    default:
      break;
  }
  return check_site_accepts_writes(role, dataset);
}

}  // namespace paldera::metadata
