#include "client/row_reservation.h"

#include "client/row_committer.h"
#include "client/row_encoder.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

pb::Mutation make_reservation(const std::string& dataset_path, const ReservedRows& rows) {
  std::map<std::uint64_t, pb::RowReservation> reservations;
  for (const pb::Extent& extent : rows.extents) {
    pb::RowReservation& reservation = reservations[extent.segment_id()];
    reservation.set_segment_id(extent.segment_id());
    reservation.set_end_offset(std::max(reservation.end_offset(), extent.chunk_offset() + extent.cell_size()));
    reservation.set_length(reservation.length() + extent.cell_size());
  }
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset_path);
  mutation.mutable_reserve_rows()->set_draft_id(rows.draft_id);
  for (auto& [segment_id, reservation] : reservations) {
    *mutation.mutable_reserve_rows()->add_reservations() = std::move(reservation);
  }
  return mutation;
}

}  // namespace

Task<Result<ReservedRows>> reserve_rows(WriteContext& context, std::string dataset_path,
                                        std::vector<BufferList> contents) {
  const ErasureCode& code = context.site.get_code();
  std::uint64_t memory_bytes = 0;
  for (const BufferList& content : contents) {
    memory_bytes += divide_rounding_up(get_total_size(content), code.get_data_count()) * code.get_total_count();
  }
  const Semaphore::Permit memory = co_await context.pending_memory.acquire_permit(memory_bytes);
  Condition row_changed;
  RowList rows;
  RowEncoder encoder(context.site, [&](const auto& row) { context.row_store.store_row(dataset_path, row); });
  for (BufferList& content : contents) {
    const std::shared_ptr<PendingRow>& row = rows.emplace_back(std::make_shared<PendingRow>());
    row->encoded.length = get_total_size(content);
    row->encoded.cells = std::move(content);
    row->on_change = [&row_changed](PendingRow&) { row_changed.notify_all(); };
    encoder.submit_row(row);
  }
  ReservedRows reserved{context.site.get_runtime().random.generate_uint64() | 1};
  while (true) {
    reserved.extents.clear();
    for (const std::shared_ptr<PendingRow>& row : rows) {
      while (row->status.is_ok() && !row->is_stored()) co_await row_changed.wait();
      CO_RETURN_IF_ERROR(row->status);
      reserved.extents.push_back(make_extent(*row));
    }
    CO_ASSIGN_OR_RETURN(const pb::MutationResult result,
                        co_await context.mutations.submit_mutation(make_reservation(dataset_path, reserved)));
    const Status status = from_proto(result.status());
    if (status.is_ok()) co_return reserved;
    if (!status.has_error(ErrorCode::kSealed)) co_return status.get_error();
    rewrite_sealed_rows(context.row_store, dataset_path, rows, result);
  }
}

}  // namespace paldera
