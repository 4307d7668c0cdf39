#include "metadata/state/row_reservations.h"

#include "metadata/state/file_content.h"

namespace paldera::metadata {

Status reserve_rows(const MutationContext& context, const pb::Mutation::ReserveRows& request) {
  ShardUpdate& update = context.get_update();
  if (update.get_store().get_value(make_key(Table::kDraft, request.draft_id()))) {
    return make_error(ErrorCode::kAlreadyExists, "draft {:016x} already exists", request.draft_id());
  }
  ExtentList range_ends;
  for (const pb::RowReservation& reservation : request.reservations()) {
    pb::Extent& range_end = *range_ends.Add();
    range_end.set_length(1);
    range_end.set_segment_id(reservation.segment_id());
    range_end.set_chunk_offset(reservation.end_offset());
  }
  RETURN_IF_ERROR(check_extent_segments(update, context.get_dataset_path(), range_ends, context.get_result()));
  for (const pb::RowReservation& reservation : request.reservations()) {
    add_segment_use(update, reservation.segment_id(), reservation.length(), reservation.end_offset());
  }
  pb::DraftRecord draft;
  draft.set_dataset_path(context.get_dataset_path());
  draft.set_path(context.get_dataset_path());
  draft.set_key_id(update.get_key_id());
  draft.set_list_id(update.allocate_serial());
  draft.set_change_unix_ns(update.get_time_unix_ns());
  *draft.mutable_reservations() = request.reservations();
  update.put_draft(request.draft_id(), draft);
  return {};
}

void release_reservations(ShardUpdate& update, const pb::DraftRecord& draft) {
  for (const pb::RowReservation& reservation : draft.reservations()) {
    remove_segment_use(update, reservation.segment_id(), reservation.length());
  }
}

}  // namespace paldera::metadata
