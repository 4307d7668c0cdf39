#pragma once

#include <algorithm>

#include "base/ids.h"
#include "topology/map_entries.h"

namespace paldera {

// False for a server of a primary that its replica cannot call, whose shards would therefore not replicate.
inline bool is_reachable_from_replica(const pb::ClusterMap& map, ServerId server_id) {
  return !is_primary_site(map.role()) ||
         std::ranges::count(map.role_state().unreachable_primary_server_ids(), to_integer(server_id)) == 0;
}

}  // namespace paldera
