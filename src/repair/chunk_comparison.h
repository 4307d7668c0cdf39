#pragma once

#include <optional>

#include "chunkstore/chunk_store.h"
#include "proto/segments.pb.h"

namespace paldera {

// What one server and one shard know about a chunk. The segment must have been read before the local chunk.
struct ChunkObservation {
  ServerId server_id{};
  ChunkId chunk_id;
  const pb::Segment* segment = nullptr;  // Null if the shard has no such segment.
  bool is_segment_removed = false;       // The shard has a record of its removal.
  std::optional<LocalChunk> local_chunk;
  bool is_under_repair = false;    // This server is rebuilding a chunk of the segment.
  bool was_absent_before = false;  // An earlier comparison, at least one recheck interval ago, found no local chunk.
};

enum class ChunkAction {
  kNone,
  kRecheckLater,  // Its segment is open, or it is being created or rebuilt.
  kSeal,
  kDelete,
  kAbortRepair,
  kQuarantine,  // No record of the shard explains the local chunk.
};

struct ChunkVerdict {
  ChunkAction action = ChunkAction::kNone;
  std::optional<pb::ReportChunks::Report> report;
};

// Decides how to bring the segment table and the local chunk into agreement. It returns kDelete only if a record of
// the shard says that no later state can reference the chunk (I5), even if `observation.segment` is out of date.
ChunkVerdict compare_chunk(const ChunkObservation& observation);

}  // namespace paldera
