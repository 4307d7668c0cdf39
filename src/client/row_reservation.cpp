#include "client/row_reservation.h"

#include "client/row_encoder.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

pb::Extent make_extent(const PendingRow& row) {
  pb::Extent extent;
  extent.set_length(row.encoded.length);
  extent.set_segment_id(row.segment->get_segment_id());
  extent.set_chunk_offset(row.chunk_offset);
  extent.set_cell_size(static_cast<std::uint32_t>(row.encoded.get_cell_size()));
  extent.mutable_cell_checksums()->Add(row.encoded.cell_checksums.begin(), row.encoded.cell_checksums.end());
  extent.set_data_checksum(row.encoded.data_checksum);
  return extent;
}

pb::Mutation make_reservation(const std::string& dataset_path, std::uint64_t draft_id, const RowList& rows) {
  std::map<std::uint64_t, pb::RowReservation> reservations;
  for (const std::shared_ptr<PendingRow>& row : rows) {
    pb::RowReservation& reservation = reservations[row->segment->get_segment_id()];
    reservation.set_segment_id(row->segment->get_segment_id());
    reservation.set_end_offset(std::max(reservation.end_offset(), row->chunk_offset + row->encoded.get_cell_size()));
    reservation.set_length(reservation.length() + row->encoded.get_cell_size());
  }
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset_path);
  mutation.mutable_reserve_rows()->set_draft_id(draft_id);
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
    for (const std::shared_ptr<PendingRow>& row : rows) {
      while (row->status.is_ok() && !row->is_stored()) co_await row_changed.wait();
      CO_RETURN_IF_ERROR(row->status);
    }
    CO_ASSIGN_OR_RETURN(const pb::MutationResult result, co_await context.mutations.submit_mutation(
                                                             make_reservation(dataset_path, reserved.draft_id, rows)));
    const Status status = from_proto(result.status());
    if (status.is_ok()) break;
    if (!status.has_error(ErrorCode::kSealed)) co_return status.get_error();
    for (const std::shared_ptr<PendingRow>& row : rows) {
      if (std::ranges::count(result.sealed_segment_ids(), row->segment->get_segment_id()) == 0) continue;
      context.row_store.rewrite_row(dataset_path, row, status.get_error());
    }
  }
  for (const std::shared_ptr<PendingRow>& row : rows) reserved.extents.push_back(make_extent(*row));
  co_return reserved;
}

}  // namespace paldera
