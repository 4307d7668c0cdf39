#include "shardlog/replica_comparison.h"

#include <algorithm>

namespace paldera::shardlog {

DigestComparison compare_checkpoints(const std::map<LogPosition, Digest>& checkpoints,
                                     const std::map<ServerId, pb::ReplicaStatus>& peer_statuses,
                                     std::size_t replica_count) {
  DigestComparison comparison;
  std::map<std::tuple<LogPosition, std::uint64_t, std::uint64_t>, std::size_t> vote_counts;
  for (const auto& [server_id, status] : peer_statuses) {
    for (const pb::StateCheckpoint& checkpoint : status.checkpoints()) {
      const Digest digest = parse_digest(checkpoint.digest());
      const auto own = checkpoints.find(checkpoint.applied_position());
      if (own == checkpoints.end() || own->second == digest) continue;
      comparison.mismatch_position = own->first;
      const std::size_t vote_count = ++vote_counts[{own->first, digest.key_count, digest.hash_sum}];
      if (2 * vote_count > replica_count) comparison.is_outvoted = true;
    }
  }
  return comparison;
}

Result<SeedPlan> plan_seeding(const std::map<ServerId, pb::ReplicaStatus>& statuses, LogPosition min_position,
                              ServerId leader_id, Random& random) {
  std::vector<SnapshotSource> copies;
  for (const auto& [server_id, status] : statuses) {
    copies.push_back({server_id, std::nullopt, status.applied_position()});
    std::uint32_t index = 0;
    for (const LogPosition position : status.set_aside_positions()) copies.push_back({server_id, index++, position});
  }
  std::erase_if(copies, [](const SnapshotSource& copy) { return copy.applied_position == 0; });
  random.shuffle_elements(copies);
  const auto source = std::ranges::min_element(copies, {}, [&](const SnapshotSource& copy) {
    const bool is_replica = !copy.set_aside_index;
    return std::tuple(copy.applied_position < min_position, !is_replica,
                      is_replica && statuses.at(copy.server_id).checkpoints().empty(),
                      is_replica && copy.server_id == leader_id);
  });
  if (source == copies.end() || source->applied_position < min_position) {
    return make_error(ErrorCode::kUnavailable, "no reachable replica has applied the log up to position {}",
                      min_position);
  }
  const SnapshotSource chosen = *source;
  copies.erase(source);
  std::ranges::sort(copies, {}, [&](const SnapshotSource& copy) {
    const auto [low, high] = std::minmax(copy.applied_position, chosen.applied_position);
    return high - low;
  });
  return SeedPlan{chosen, std::move(copies)};
}

}  // namespace paldera::shardlog
