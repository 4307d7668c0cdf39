#pragma once

#include <optional>
#include <vector>

#include "shardlog/log_chunks.h"

namespace paldera::shardlog {

// Steps 2 and 3 of a takeover: fences every chunk of the open log segment, and finds a tail that holds every committed
// entry.
class OpenSegmentFence {
 public:
  OpenSegmentFence(HostContext& host, ShardId shard_id, pb::LogSegment segment, Deadline deadline);

  // Completes when one chunk that has not restarted has replied, or m chunks of which at least one exists. Fails
  // if a chunk is sealed, because a later log segment has then been published.
  Task<Status> wait_for_replies();
  // Returns the complete entries of the longest tail from `position`, which is known to be committed.
  Task<Result<Buffer>> read_longest_tail(LogPosition position);
  // The chunks that have replied that they exist.
  LogChunks list_replying_chunks() const;

 private:
  using FenceReply = pb::FenceChunk::Response;

  Task<void> fence_chunk(int index);
  Task<Result<FenceReply>> request_fence(const pb::LogChunk& chunk);
  bool has_sufficient_replies() const;
  std::uint64_t select_tail_length() const;
  Task<Result<Buffer>> read_range(std::uint64_t offset, std::uint64_t end_offset);

  HostContext& host_;
  ShardId shard_id_;
  pb::LogSegment segment_;
  Deadline deadline_;
  std::vector<std::optional<FenceReply>> replies_;
  Condition replied_;
  TaskGroup tasks_;
};

}  // namespace paldera::shardlog
