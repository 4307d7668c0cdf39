#pragma once

#include <vector>

#include "chunkstore/chunk_store.h"
#include "io/loop_channel.h"
#include "proto/shardlog.pb.h"

namespace paldera::shardlog {

// The shard replicas' access to their server's chunk store, which may belong to another loop. Nothing is cached: an
// answer describes a moment after the start of the call.
class LocalChunks {
 public:
  LocalChunks(Clock& clock, ChunkStore& chunk_store, LoopChannel channel)
      : clock_(clock), chunk_store_(chunk_store), channel_(std::move(channel)) {}

  static std::uint64_t sum_flash_bytes(const ChunkStore& chunk_store);
  Task<std::uint64_t> get_flash_bytes();
  // The response to `request`, with only the statuses of its chunks.
  Task<pb::ShardHeartbeat::Response> describe_chunks(const pb::ShardHeartbeat::Request& request);
  // The same for a received heartbeat. It needs no message if attach_chunk_statuses() has run for `call`.
  Task<Result<pb::ShardHeartbeat::Response>> describe_chunks(const pb::ShardHeartbeat::Request& request,
                                                             const CallContext& call);
  Task<std::vector<LocalChunk>> list_chunks(ChunkId first_chunk_id, std::size_t limit);
  Task<Status> delete_chunk(ChunkId chunk_id);

  // Sends a probe to the chunk store's loop, at most once in `timeout`. Returns false while one is overdue.
  bool probe_owner_loop(Duration timeout);

 private:
  Clock& clock_;
  ChunkStore& chunk_store_;
  LoopChannel channel_;
  TimePoint probe_time_{};
  TaskGroup probe_;
};

// On the chunk store's loop, which a heartbeat passes anyway. Puts the statuses of its chunks into the call's payload.
void attach_chunk_statuses(const ChunkStore& chunk_store, const Buffer& request, CallContext& call);

}  // namespace paldera::shardlog
