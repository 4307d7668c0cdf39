#include "repair/wrong_cells.h"

#include <algorithm>

#include "base/log.h"
#include "proto/chunkstore.pb.h"
#include "proto/namespace.pb.h"
#include "proto/repair.pb.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

struct RecordedCell {
  pb::ReadChunk::Request read;
  Checksum checksum = 0;
};

// Returns nothing unless the layout has the reported cell on `server_id`, in a chunk that counts as intact.
std::optional<RecordedCell> find_recorded_cell(const pb::Layout& layout, const pb::ReportWrongCell::Request& report,
                                               ServerId server_id) {
  const auto extent = std::ranges::find(layout.extents(), report.file_offset(), &pb::Extent::file_offset);
  if (extent == layout.extents().end() || std::cmp_greater_equal(report.chunk_index(), extent->cell_checksums_size())) {
    return std::nullopt;
  }
  const auto index = static_cast<int>(report.chunk_index());
  for (const pb::SegmentLocation& location : layout.segments()) {
    const pb::Segment& segment = location.segment();
    if (segment.segment_id() != extent->segment_id() || index >= segment.chunks_size()) continue;
    const pb::ChunkLocation& chunk = segment.chunks(index);
    if (ServerId{chunk.server_id()} != server_id || chunk.is_damaged()) break;
    RecordedCell cell{.checksum = extent->cell_checksums(index)};
    *cell.read.mutable_chunk_id() =
        to_proto(ChunkId{SegmentId{segment.segment_id()}, report.chunk_index(), chunk.generation()});
    cell.read.set_offset(extent->chunk_offset());
    cell.read.set_length(extent->cell_size());
    return cell;
  }
  return std::nullopt;
}

Task<Status> check_reported_cell(ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcClient& rpc_client,
                                 ChunkStore& chunk_store, ShardRouter& router, const CallContext& call,
                                 pb::ReportWrongCell::Request report) {
  if (report.has_confirmed_chunk_id() && call.principal->is_server()) {
    co_return co_await chunk_store.mark_chunk_damaged(from_proto(report.confirmed_chunk_id()));
  }
  pb::GetLayout::Request query;
  query.set_shard_id(to_integer(get_dataset_shard(view.get_settings(), report.dataset_path())));
  query.set_dataset_path(report.dataset_path());
  query.set_file_id(report.file_id());
  if (report.staged_id() != 0) query.mutable_staged()->set_staged_id(report.staged_id());
  query.set_offset(report.file_offset());
  CO_ASSIGN_OR_RETURN(const auto page, co_await router.call_leader<pb::GetLayout>(query, call.deadline));
  const std::optional<RecordedCell> cell = find_recorded_cell(page.layout(), report, server_id);
  if (!cell) co_return Status{};
  CO_RETURN_IF_ERROR(key_ring.check_capability(report.capability(), *call.principal, cell->read.chunk_id().segment_id(),
                                               cell->read.offset(), cell->read.length(), false));
  CO_ASSIGN_OR_RETURN(const auto reply, co_await rpc_client.call_with_payload<pb::ReadChunk>(
                                            server_id, cell->read, {call.deadline, Lane::kBulk}));
  if (compute_checksum(reply.payload) == cell->checksum) co_return Status{};
  const ChunkId chunk_id = from_proto(cell->read.chunk_id());
  log_warning("chunk {} contradicts the record of file_id={} at offset={}", chunk_id, report.file_id(),
              cell->read.offset());
  co_return co_await chunk_store.mark_chunk_damaged(chunk_id);
}

}  // namespace

void register_wrong_cell_method(ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server,
                                RpcClient& rpc_client, ChunkStore& chunk_store, ShardRouter& router) {
  rpc_server.register_method<pb::ReportWrongCell>(
      Access::kAnyKey,
      [server_id, &view, &key_ring, &rpc_client, &chunk_store, &router](
          CallContext& call, pb::ReportWrongCell::Request report) -> Task<Result<pb::ReportWrongCell::Response>> {
        // The outcome would tell a key whether a file exists in a dataset that it may not read.
        const Status status = co_await check_reported_cell(server_id, view, key_ring, rpc_client, chunk_store, router,
                                                           call, std::move(report));
        if (!status.is_ok()) log_debug("cannot check a reported cell: {}", status.get_error().message);
        co_return pb::ReportWrongCell::Response();
      });
}

}  // namespace paldera
