#include "metadata/state/mutations.h"

#include "metadata/state/dataset_completeness.h"
#include "metadata/state/digest_concealment.h"
#include "metadata/state/drafts.h"
#include "metadata/state/expected_entries.h"
#include "metadata/state/extent_relocation.h"
#include "metadata/state/file_aliases.h"
#include "metadata/state/move_target_mutation.h"
#include "metadata/state/mutation_context.h"
#include "metadata/state/namespace_mutations.h"
#include "metadata/state/replication_mutations.h"
#include "metadata/state/row_reservations.h"
#include "metadata/state/site_role_checks.h"
#include "metadata/state/write_file.h"
#include "rpc/conversions.h"

namespace paldera::metadata {
namespace {

using Mutation = pb::Mutation;

Status dispatch_mutation(const MutationContext& context, const Mutation& mutation) {
  RETURN_IF_ERROR(check_site_role(context, mutation));
  // A closed proposal refuses any kind of mutation. Only leaders of format 2 set this code.
  if (Status refusal = from_proto(context.get_operation().refusal()); refusal.has_error(ErrorCode::kPermissionDenied)) {
    return refusal;
  }
  RETURN_IF_ERROR(check_expected_entries(context, mutation));
  switch (mutation.operation_case()) {
    case Mutation::kWriteFile:
      RETURN_IF_ERROR(from_proto(context.get_operation().refusal()));
      return apply_write_file(context, mutation.write_file());
    case Mutation::kRelocateExtents:
      return apply_extent_relocation(context, mutation.relocate_extents());
    case Mutation::kReserveRows:
      return reserve_rows(context, mutation.reserve_rows());
    case Mutation::kDiscardDraft: {
      const std::uint64_t draft_id = mutation.discard_draft().draft_id();
      const Result<pb::DraftRecord> draft = context.find_draft(draft_id);
      if (draft.is_ok()) discard_draft(context.get_update(), draft_id, *draft);
      return {};
    }
    case Mutation::kRestoreFile:
      RETURN_IF_ERROR(from_proto(context.get_operation().refusal()));
      return restore_file(context, mutation.restore_file().path());
    case Mutation::kPurgeFiles:
      return purge_files(context, mutation.purge_files());
    case Mutation::kRecordMd5:
      return record_md5(context, mutation.record_md5());
    case Mutation::kRecordAlias:
      return record_alias(context, mutation.record_alias());
    case Mutation::kRecordMoveTarget:
      return record_move_target(context, mutation.record_move_target());
    case Mutation::kRecordLostFile:
      return record_lost_file(context, mutation.record_lost_file().file_id());
    case Mutation::kApplyEvent:
      return apply_replicated_event(context, mutation.apply_event());
    case Mutation::kAcknowledgeEvents:
      return acknowledge_events(context, mutation.acknowledge_events());
    case Mutation::kMarkHistory:
      return mark_history(context, mutation.mark_history());
    case Mutation::kRemoveDatasetEntry:
      return remove_dataset_entry(context, mutation.remove_dataset_entry());
    default:
      return change_live_dataset(context, mutation);
  }
}

}  // namespace

bool has_stored_outcome(const Mutation& mutation) {
  if (mutation.has_acknowledge_events()) return mutation.acknowledge_events().allows_rewind();
  return !mutation.has_apply_event() && !mutation.has_remove_dataset_entry() && !mutation.has_record_md5() &&
         !mutation.has_record_alias() && !mutation.has_record_move_target();
}

const std::string& get_target_path(const Mutation& mutation) {
  switch (mutation.operation_case()) {
    case Mutation::kWriteFile:
      return mutation.write_file().path();
    case Mutation::kMakeDirectory:
      return mutation.make_directory().path();
    case Mutation::kMakeSymlink:
      return mutation.make_symlink().path();
    case Mutation::kRename:
      return mutation.rename().new_path();
    case Mutation::kOpenStagedFile:
      return mutation.open_staged_file().path();
    case Mutation::kMakeHardLink:
      return mutation.make_hard_link().new_path();
    case Mutation::kSetAttributes:
      return mutation.set_attributes().path();
    case Mutation::kRemoveDirectory:
      return mutation.remove_directory().path();
    case Mutation::kDeleteFile:
      return mutation.delete_file().path();
    case Mutation::kRecordAlias:
      return mutation.record_alias().path();
    case Mutation::kRestoreFile:
      return mutation.restore_file().path();
    case Mutation::kPurgeFiles:
      return mutation.purge_files().path();
    case Mutation::kRemoveDatasetEntry:
      return mutation.remove_dataset_entry().path();
    case Mutation::kApplyEvent:
      return mutation.apply_event().event().path();
    default:
      return mutation.dataset_path();
  }
}

void apply_mutation(ShardUpdate& update, const pb::Operation::ApplyMutation& operation, pb::OperationOutcome& outcome) {
  const Mutation& mutation = operation.mutation();
  const std::string& path = get_target_path(mutation);
  pb::MutationResult& result = *outcome.mutable_result();
  const bool stores_outcome = has_stored_outcome(mutation);
  if (auto first = stores_outcome ? update.find_outcome(mutation) : std::nullopt) {
    result = std::move(*first);
  } else {
    const MutationContext context(update, operation, outcome);
    const Status status = track_completeness(context, mutation, [&] { return dispatch_mutation(context, mutation); });
    if (!status.is_ok()) *result.mutable_status() = to_proto(status);
    // Before it is stored, because another mutation with the same request id gets it too.
    if (!mutation.has_write_file() && !may_learn_digests(context, result.entry()))
      clear_digests(*result.mutable_entry());
    if (!stores_outcome || outcome.blocker() != pb::BLOCKER_NONE) return;
    if (result.entry().path() == path) result.mutable_entry()->clear_path();  // A retry carries the path itself.
    update.store_outcome(mutation, result);
  }
  if (result.has_entry() && result.entry().path().empty()) result.mutable_entry()->set_path(path);
}

}  // namespace paldera::metadata
