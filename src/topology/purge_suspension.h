#pragma once

#include "proto/topology.pb.h"

namespace paldera {

// After a promotion, a deleted file may be the only copy of one that was moved to another dataset.
inline bool are_purges_suspended(const pb::ClusterMap& map) {
  return map.has_lost_primary() && !map.has_resumed_purges();
}

}  // namespace paldera
