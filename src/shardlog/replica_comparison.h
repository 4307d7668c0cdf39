#pragma once

#include <map>
#include <optional>
#include <vector>

#include "shardlog/snapshot_transfer.h"

// Decisions from the responses to a probe of a shard's replicas.
namespace paldera::shardlog {

struct DigestComparison {
  std::optional<LogPosition> mismatch_position;  // At which any peer has another digest.
  bool is_outvoted = false;  // More than half of all replicas have the same other digest at one position.
};

// A peer without a digest at a position, such as a server of format 1, does not vote on it.
DigestComparison compare_checkpoints(const std::map<LogPosition, Digest>& checkpoints,
                                     const std::map<ServerId, pb::ReplicaStatus>& peer_statuses,
                                     std::size_t replica_count);

struct SeedPlan {
  SnapshotSource source;
  std::vector<SnapshotSource> substitutes;  // All other copies, by their distance from the position of `source`.
};

// Chooses a random copy that has reached `min_position`. It prefers replicas to set-aside stores, then those with a
// digest, then followers.
Result<SeedPlan> plan_seeding(const std::map<ServerId, pb::ReplicaStatus>& statuses, LogPosition min_position,
                              ServerId leader_id, Random& random);

}  // namespace paldera::shardlog
