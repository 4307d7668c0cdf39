#pragma once

#include <algorithm>
#include <vector>

#include "topology/cluster_view.h"

namespace paldera {

// The last reported load of each server that is not down. The pointers are valid until the caller suspends.
inline std::vector<const pb::ServerLoad*> list_live_server_loads(const ClusterView& view) {
  std::vector<const pb::ServerLoad*> loads;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    const pb::ServerLoad* load = view.find_load(ServerId{server.server_id()});
    if (load != nullptr && server.state() != pb::SERVER_STATE_DOWN) loads.push_back(load);
  }
  return loads;
}

// The site then refuses writes. Fewer than m full directories leave every shard two replicas from which it seeds
// others, and leave etcd its majority.
inline bool has_too_many_full_state_directories(const ClusterView& view) {
  const auto full_count = std::ranges::count_if(list_live_server_loads(view), &pb::ServerLoad::is_state_directory_full);
  return full_count > 0 && full_count >= view.get_settings().parity_chunk_count();
}

}  // namespace paldera
