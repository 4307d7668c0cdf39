#pragma once

#include "proto/topology.pb.h"

namespace paldera {

// After a promotion, a deleted file may be the only copy of one that was moved to another dataset.
inline bool are_purges_suspended(const pb::ClusterMap& map) {
  return map.has_lost_primary() && !map.has_resumed_purges();
}

// From this format on, the shards record that an admin has declared a dataset new, or has finished a local one.
inline constexpr std::uint32_t kDeclarationFormatVersion = 5;

// True from a promotion until the next handover. has_lost_primary outlasts a rejoin while purges are suspended.
inline bool has_interrupted_datasets(const pb::ClusterMap& map) {
  const pb::DatasetOrigin& origin = map.role_state().dataset_origin();
  return map.has_lost_primary() && (origin.serial() == 0 || origin.is_peer());
}

}  // namespace paldera
