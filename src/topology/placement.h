#pragma once

#include <set>
#include <vector>

#include "base/result.h"
#include "io/random.h"
#include "topology/cluster_view.h"

namespace paldera {

struct PlacementRequest {
  std::size_t server_count = 0;
  // Log segments and shard replicas use reserved flash, so a full server is eligible for them.
  bool uses_reserve = false;
  // Relocation frees more than it writes, so a full server is eligible for it, with a low weight.
  bool accepts_full_servers = false;
  std::set<ServerId> excluded_servers;
  // Chosen only if there are too few others. Servers that the map calls down are treated alike.
  std::set<ServerId> avoided_servers;
};

// Chooses distinct servers with working flash, in random order, preferring free space and low load. A server in
// maintenance is chosen only if there are too few others, and one that is evacuating never.
// kFull (naming the tier) or kUnavailable if there are too few.
Result<std::vector<ServerId>> choose_servers(const ClusterView& view, const PlacementRequest& request, Random& random);

}  // namespace paldera
