#include "metadata/state/move_target_mutation.h"

namespace paldera::metadata {

Status record_move_target(const MutationContext& context, const pb::Mutation::RecordMoveTarget& request) {
  ASSIGN_OR_RETURN(const pb::DatasetRecord* const record, context.find_dataset());
  ShardUpdate& update = context.get_update();
  std::optional<pb::EventRecord> creation = DatasetReader(update.get_store(), *record).read_event(request.file_id());
  if (!creation || !creation->inode().has_deletion()) return {};
  pb::Inode::Deletion& deletion = *creation->mutable_inode()->mutable_deletion();
  if (deletion.has_move_target()) return {};
  *deletion.mutable_move_target() = request.move_target();
  update.put_record(make_key(Table::kEvent, record->dataset_id(), request.file_id()), *creation);
  return {};
}

}  // namespace paldera::metadata
