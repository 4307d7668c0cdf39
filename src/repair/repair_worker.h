#pragma once

#include <functional>
#include <map>
#include <set>

#include "chunkstore/chunk_store.h"
#include "erasure/erasure_code.h"
#include "io/runtime.h"
#include "proto/repair.pb.h"
#include "proto/repair_suspension.pb.h"
#include "repair/segment_queries.h"
#include "repair/source_reader.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Bytes of each source that a repair reads at once: large enough to amortize a seek.
inline constexpr std::uint64_t kRepairSliceBytes = 8 * kMiB;

// Serves RepairChunk: rebuilds chunks onto this server's disks. A request for a chunk that is already being rebuilt
// adopts that attempt, and sets its margin.
class RepairWorker {
 public:
  // `on_chunk_changed` is called at the end of every attempt that began, so that what it left behind is reconciled.
  RepairWorker(Runtime runtime, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
               ChunkStore& chunk_store, ShardRouter& router, std::function<void(ChunkId)> on_chunk_changed);

  bool is_under_repair(SegmentId segment_id) const { return attempts_.contains(segment_id); }

 private:
  struct Attempt {
    pb::RepairChunk::Request request;
    SegmentQueries queries;
    Deadline deadline;
    std::optional<ChunkId> new_chunk_id;
    std::set<std::uint32_t> failed_source_indexes;
    pb::RepairChunk::Response response;
    Promise<Status> outcome;
    // Of the latest request that adopted the attempt. Only one caller gets the response, so that it is counted once.
    std::optional<Promise<Result<pb::RepairChunk::Response>>> adopter;
    Condition read_changed;  // The read of a slice has ended, or the margin has changed.
  };

  Task<Result<pb::RepairChunk::Response>> handle_repair_chunk(Deadline deadline, pb::RepairChunk::Request request);
  Task<Result<pb::SuspendRepairs::Response>> handle_suspend_repairs(pb::SuspendRepairs::Request request);
  Task<Result<pb::DemoteRepair::Response>> handle_demote_repair(pb::DemoteRepair::Request request);
  Attempt* find_adoptable_attempt(const pb::RepairChunk::Request& request) const;
  Task<Result<pb::RepairChunk::Response>> adopt_attempt(Attempt& attempt, std::uint32_t margin);
  Status validate_request(const pb::RepairChunk::Request& request) const;
  Task<Status> run_attempt(Attempt& attempt);
  // Returns the sealed segment, or nothing if the chunk needs no repair.
  Task<Result<std::optional<pb::Segment>>> begin_repair(Attempt& attempt);
  Task<Status> delete_moved_chunk(const Attempt& attempt, const pb::Segment& segment);
  Task<void> wait_while_suspended(const Attempt& attempt);
  Task<Result<Buffer>> read_slice(Attempt& attempt, SourceReader& reader, std::uint64_t offset, std::uint64_t length);
  Task<void> yield_to_ingest(std::uint32_t margin);
  Task<Status> copy_slices(Attempt& attempt, const pb::Segment& segment, ChunkId chunk_id);
  Task<Status> append_slices(ChunkId chunk_id, std::uint64_t offset, BufferList slices, Deadline deadline);

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  RpcServer& rpc_server_;
  RpcClient& rpc_client_;
  ChunkStore& chunk_store_;
  ShardRouter& router_;
  std::function<void(ChunkId)> on_chunk_changed_;
  ErasureCode code_;
  std::map<SegmentId, Attempt*> attempts_;
  TimePoint next_slice_time_{};
  std::uint32_t max_running_margin_ = 0;  // Until suspension_end_.
  TimePoint suspension_end_{};
  Condition suspension_changed_;
};

}  // namespace paldera
