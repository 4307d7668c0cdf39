#pragma once

#include <vector>

#include "proto/shardlog.pb.h"
#include "shardlog/host_context.h"
#include "shardlog/log_entry.h"

// I/O on log chunks. `host` must outlive the tasks.
namespace paldera::shardlog {

using LogChunks = google::protobuf::RepeatedPtrField<pb::LogChunk>;

struct ChunkCreation {
  SegmentId segment_id{};
  std::uint32_t generation = 0;
  std::size_t chunk_count = 0;
  std::vector<ServerId> preferred_servers;
  std::vector<ServerId> member_servers;  // They already hold a chunk of the log segment.
};

// Creates empty chunks on distinct servers, spread over hosts and racks, and tries further servers in place of those
// that fail or are slow.
Task<Result<LogChunks>> create_log_chunks(HostContext& host, ChunkCreation creation, Deadline deadline);

// True if the chunks exceed the limits of a host or rack, and new ones need not.
bool can_spread_log_chunks(HostContext& host, const LogChunks& chunks);

Task<Status> append_to_chunk(HostContext& host, const pb::LogChunk& chunk, std::uint64_t offset, Buffer bytes,
                             Checksum checksum, Deadline deadline);
// Makes `bytes` durable at `offset` of all `chunks`. Each append has `timeout`.
Task<Status> copy_to_chunks(HostContext& host, LogChunks chunks, std::uint64_t offset, Buffer bytes, Duration timeout);

// Reads from any one of `chunks`: the local one first, and others if it fails or is slow.
Task<Result<Buffer>> read_from_chunks(HostContext& host, LogChunks chunks, std::uint64_t offset, std::uint64_t length);

// Records on the chunks that their log segment has a published successor. Calls `on_sealed` once: when enough are
// sealed for a takeover to notice, or else when all calls have ended.
Task<void> seal_log_chunks(HostContext& host, LogChunks chunks, std::function<void()> on_sealed);

// Best effort: each server also collects its own garbage chunks.
Task<void> delete_log_chunks(HostContext& host, LogChunks chunks);

}  // namespace paldera::shardlog
