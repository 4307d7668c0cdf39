#include "repair/row_inspection.h"

#include "base/log.h"
#include "proto/repair.pb.h"
#include "repair/source_reader.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

bool is_cell_lost(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kDataLoss || code == ErrorCode::kChecksumMismatch ||
         code == ErrorCode::kIoError;
}

Task<Result<Buffer>> read_recorded_cell(ClusterView& view, RpcClient& rpc_client, ServerId server_id,
                                        pb::ReadChunk::Request request, Checksum recorded_checksum, Deadline deadline) {
  auto call = rpc_client.call_with_payload<pb::ReadChunk>(server_id, request, {deadline, Lane::kBulk});
  CO_ASSIGN_OR_RETURN(auto reply, co_await run_until_server_down(view, server_id, std::move(call)));
  const Checksum checksum = compute_checksum(reply.payload);
  if (reply.payload.size() == request.length() && checksum == recorded_checksum) co_return std::move(reply.payload);
  if (checksum != reply.message.checksum()) co_return Error{ErrorCode::kUnavailable, "the reply is corrupt"};

  log_warning("chunk {} contradicts the record at offset={}", from_proto(request.chunk_id()), request.offset());
  pb::ReportWrongCell::Request report;
  *report.mutable_confirmed_chunk_id() = request.chunk_id();
  (void)co_await rpc_client.call_method<pb::ReportWrongCell>(server_id, report, deadline);
  co_return Error{ErrorCode::kChecksumMismatch, "the cell contradicts the record"};
}

}  // namespace

Task<InspectedRow> inspect_row(ClusterView& view, RpcClient& rpc_client, const pb::Segment& segment,
                               const pb::Extent& extent, pb::ReadChunk::Request read_template, Deadline deadline) {
  read_template.set_offset(extent.chunk_offset());
  read_template.set_length(extent.cell_size());
  std::vector<Task<Result<Buffer>>> reads;
  for (int index = 0; index < std::min(segment.chunks_size(), extent.cell_checksums_size()); ++index) {
    const pb::ChunkLocation& chunk = segment.chunks(index);
    *read_template.mutable_chunk_id() =
        to_proto(ChunkId{SegmentId{segment.segment_id()}, static_cast<std::uint32_t>(index), chunk.generation()});
    reads.push_back(read_recorded_cell(view, rpc_client, ServerId{chunk.server_id()}, read_template,
                                       extent.cell_checksums(index), deadline));
  }
  InspectedRow row;
  for (Result<Buffer>& cell : co_await wait_for_all(std::move(reads))) {
    row.valid_count += cell.is_ok() ? 1 : 0;
    row.unavailable_count += cell.is_ok() || is_cell_lost(cell.get_error().code) ? 0 : 1;
    row.cells.push_back(cell.is_ok() ? *std::move(cell) : Buffer());
  }
  co_return row;
}

}  // namespace paldera
