#include "metadata/state/metadata_state_machine.h"

#include <google/protobuf/arena.h>

#include <algorithm>

#include "base/log.h"
#include "metadata/state/dataset_origin.h"
#include "metadata/state/dataset_trimming.h"
#include "metadata/state/dataset_writer.h"
#include "metadata/state/drafts.h"
#include "metadata/state/file_content.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/mutations.h"
#include "metadata/state/removed_segments.h"
#include "metadata/state/segment_operations.h"
#include "metadata/state/site_role_checks.h"
#include "metadata/state/staged_writer.h"
#include "metadata/state/staging_lifecycle.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

// An entry that is not newer than the tombstone's belongs to the removed dataset and is about to be removed (I8).
Status create_dataset(ShardUpdate& update, const pb::Operation::CreateDataset& operation) {
  pb::DatasetRecord* record = update.find_dataset(operation.path());
  if (record != nullptr && is_live_dataset(*record)) return {};
  RETURN_IF_ERROR(check_site_accepts_data(update.get_role(), nullptr, false));
  if (record != nullptr && operation.parent_sequence() <= record->dataset().parent_sequence()) {
    return make_error(ErrorCode::kConflict, "dataset '{}' is being removed", operation.path());
  }
  if (record == nullptr) record = &update.put_dataset(update.make_dataset(operation.path()));
  pb::Dataset& dataset = *record->mutable_dataset();
  dataset.set_state(pb::DATASET_STATE_OPEN);
  dataset.set_parent_sequence(operation.parent_sequence());
  // The leader of the parent's shard may not have known of the last handover.
  const bool may_be_interrupted = !is_origin_local(update.get_dataset_origin());
  record->set_has_incomplete_parent(update.get_format_version() >= 5 && operation.has_incomplete_parent() &&
                                    may_be_interrupted);
  // The lost primary may have created the removed dataset again, so a restore leaves it interrupted.
  const bool stays_replicated = operation.is_restored() && record->has_incomplete_parent() &&
                                dataset.is_replicated_from_peer() && !dataset.is_known_complete();
  dataset.set_is_replicated_from_peer((operation.is_replicated_from_peer() && may_be_interrupted) || stays_replicated);
  dataset.clear_is_known_complete();
  record->set_has_unpublished_parent_sequence(true);
  record->clear_pending_removal_sequence();
  if (update.get_format_version() >= 5 && !operation.is_restored()) record->clear_was_aborted_at_removal();
  return operation.is_staging() && !operation.is_replicated_from_peer() ? stage_dataset(update, *record) : Status{};
}

void confirm_dataset_removal(ShardUpdate& update, const pb::Operation::ConfirmDatasetRemoval& operation) {
  pb::DatasetRecord* record = update.find_dataset(operation.path());
  if (record != nullptr && record->pending_removal_sequence() == operation.removal_sequence()) {
    record->clear_pending_removal_sequence();
  }
}

void expire_record(ShardUpdate& update, std::string_view record_key) {
  const auto record = read_record<pb::ExpiryRecord>(update.get_store(), record_key);
  if (!record) return;
  for (const std::string& key : record->request_group_keys()) update.expire_request_group(key);
  for (const std::string& key : record->old_entry_keys()) update.erase_key(key);
  for (const pb::ExpiryRecord::SnapshotLimit& limit : record->snapshot_limits()) {
    if (pb::DatasetRecord* dataset = update.find_dataset(limit.dataset_path())) {
      // The limit may be of a longer history that has been discarded.
      const std::uint64_t sequence = std::min(limit.sequence(), dataset->dataset().last_sequence());
      dataset->set_oldest_snapshot_sequence(std::max(dataset->oldest_snapshot_sequence(), sequence));
    }
  }
  update.erase_key(record_key);
}

// The key is gone if the file was restored or purged in the meantime.
void end_retention(ShardUpdate& update, std::string_view key) {
  const auto reference = read_record<pb::FileReference>(update.get_store(), key);
  if (!reference || is_read_only_site(update.get_role())) return;
  pb::DatasetRecord* dataset = update.find_dataset(reference->dataset_path());
  if (dataset == nullptr) return;
  DatasetWriter writer(update, *dataset);
  Result<LocatedFile> file = writer.find_file(reference->file_id());
  if (!file.is_ok()) return;
  // The key may belong to a discarded history, whose file ids now name other files.
  if (key != make_retention_key(dataset->dataset_id(), reference->file_id(), file->creation.inode().deletion())) return;
  pb::Event event = make_event(pb::EVENT_TYPE_PURGE, file->path);
  writer.purge_file(std::move(event), std::move(*file));
}

Status store_segment(Result<pb::Segment> segment, pb::OperationOutcome& outcome) {
  ASSIGN_OR_RETURN(*outcome.mutable_segment(), std::move(segment));
  return {};
}

Status apply_operation(ShardUpdate& update, const pb::Operation& operation, pb::OperationOutcome& outcome) {
  switch (operation.kind_case()) {
    case pb::Operation::kApplyMutation:
      apply_mutation(update, operation.apply_mutation(), outcome);
      break;
    case pb::Operation::kCreateDataset:
      return create_dataset(update, operation.create_dataset());
    case pb::Operation::kConfirmDatasetRemoval:
      confirm_dataset_removal(update, operation.confirm_dataset_removal());
      break;
    case pb::Operation::kAssignSegment:
      return store_segment(assign_segment(update, operation.assign_segment()), outcome);
    case pb::Operation::kReleaseSegment:
      return release_segment(update, operation.release_segment());
    case pb::Operation::kSealSegmentId:
      seal_segment(update, operation.seal_segment_id());
      break;
    case pb::Operation::kRemoveSegmentId:
      remove_dead_segment(update, operation.remove_segment_id());
      break;
    case pb::Operation::kRecordSegmentRemovals:
      for (const pb::SegmentRange& range : operation.record_segment_removals().ranges()) {
        record_removed_segments(update, range);
      }
      if (operation.record_segment_removals().is_last()) update.mark_segment_removals_complete();
      break;
    case pb::Operation::kReportChunks:
      *outcome.mutable_report() = report_chunks(update, operation.report_chunks());
      break;
    case pb::Operation::kAbortRepair:
      abort_repair(update, operation.abort_repair());
      break;
    case pb::Operation::kBeginRepair:
      return store_segment(begin_repair(update, operation.begin_repair()), outcome);
    case pb::Operation::kCommitRepair:
      return store_segment(commit_repair(update, operation.commit_repair()), outcome);
    case pb::Operation::kExpireDraft:
      expire_draft(update, operation.expire_draft());
      break;
    case pb::Operation::kExpireRecordKey:
      expire_record(update, operation.expire_record_key());
      break;
    case pb::Operation::kEndRetentionKey:
      end_retention(update, operation.end_retention_key());
      break;
    case pb::Operation::kReleaseDatasetPath:
      if (pb::DatasetRecord* dataset = update.find_dataset(operation.release_dataset_path())) {
        DatasetWriter(update, *dataset).release_acknowledged_events();
      }
      break;
    case pb::Operation::kCollectListKey:
      collect_extent_list(update, operation.collect_list_key());
      break;
    case pb::Operation::kTrimDatasetPath:
      trim_dataset(update, operation.trim_dataset_path());
      break;
    case pb::Operation::kCollectDatasetId:
      collect_retired_dataset(update, operation.collect_dataset_id());
      break;
    case pb::Operation::kFinishStagingPath:
      if (pb::DatasetRecord* dataset = update.find_dataset(operation.finish_staging_path())) {
        continue_finish(update, *dataset);
      }
      break;
    case pb::Operation::kEndRetirement:
      end_retirement(update, operation.end_retirement());
      break;
    case pb::Operation::kBackfillLostFile:
      backfill_lost_file(update, operation.backfill_lost_file());
      break;
    case pb::Operation::kCompletesLossBackfill:
      update.mark_loss_backfill_complete();
      break;
    case pb::Operation::kRecordsHeader:
      break;
    case pb::Operation::KIND_NOT_SET:
      return Error{ErrorCode::kInvalidArgument, "the operation has no known kind"};
  }
  return {};
}

}  // namespace

std::string MetadataStateMachine::apply_command(ShardId shard_id, std::string_view bytes,
                                                ShardTransaction& transaction) {
  google::protobuf::Arena arena;
  auto& command = *google::protobuf::Arena::CreateMessage<pb::MetadataCommand>(&arena);
  const bool is_supported = merge_stored_message(bytes, command) && command.format_version() >= 1 &&
                            command.format_version() <= kProgramFormatVersion;
  if (!is_supported) {
    log_error("shard {} has a command of format version {}, but this program supports versions 1 to {}", shard_id,
              command.format_version(), kProgramFormatVersion);
  }
  CHECK(is_supported);  // Skipping a committed command would make this replica diverge.

  pb::SiteSettings command_settings;
  command_settings.set_data_chunk_count(view_.get_settings().data_chunk_count());
  command_settings.set_parity_chunk_count(view_.get_settings().parity_chunk_count());
  *command_settings.mutable_beamlines() = command.beamline_depths();
  ShardUpdate update(shard_id, command.format_version() >= 3 ? command_settings : view_.get_settings(), command,
                     transaction);
  pb::CommandOutcome command_outcome;
  for (const pb::Operation& operation : command.operations()) {
    pb::OperationOutcome& outcome = *command_outcome.add_outcomes();
    const Status status = apply_operation(update, operation, outcome);
    if (!status.is_ok()) *outcome.mutable_result()->mutable_status() = to_proto(status);
  }
  observer_(shard_id, update.finish_update());
  return command_outcome.SerializeAsString();
}

}  // namespace paldera::metadata
