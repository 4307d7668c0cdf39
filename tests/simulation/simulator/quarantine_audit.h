#pragma once

#include "simulation/simulated_cluster.h"

// These functions run the world, and need a server whose process is running.
namespace paldera {

// Creates a chunk of a segment that its shard has no record of, as if the shard had lost that record.
Result<ChunkId> create_unexplained_chunk(SimulatedWorld& world, SimulatedServer& server, ShardId shard_id);
// Returns the number of deleted chunks.
Result<std::uint64_t> release_quarantined_chunk(SimulatedWorld& world, SimulatedServer& server, ChunkId chunk_id);
// Fails unless a converged site quarantines an unexplained chunk, and keeps it until it is released (I5).
Status audit_quarantine(SimulatedCluster& cluster, SimulatedSite& site);

}  // namespace paldera
