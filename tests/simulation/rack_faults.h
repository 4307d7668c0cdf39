#pragma once

#include <vector>

#include "simulation/simulated_cluster.h"

namespace paldera {

// The servers that fail together with `server_id`, by the configuration of that server.
std::vector<SimulatedServer*> list_rack_servers(SimulatedSite& site, ServerId server_id);
// Cuts their power for good. Their peers see silence instead of closed connections.
void destroy_rack(SimulatedWorld& world, SimulatedSite& site, ServerId server_id);

// Fails if a rack holds more than `max_count` of `server_ids`.
Status check_rack_limit(SimulatedSite& site, const std::vector<ServerId>& server_ids, std::size_t max_count);
// Fails if a rack holds two replicas of a shard, or two chunks of its open log segment.
Status check_shards_are_spread(SimulatedSite& site);

}  // namespace paldera
