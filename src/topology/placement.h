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
  // The members that the set already has. They count towards the limits of their hosts and racks.
  std::vector<ServerId> member_servers;
  std::set<ServerId> excluded_servers;  // Presumed to have failed, unless they are members.
  // Chosen only if there are too few others. Servers that the map calls down are treated alike.
  std::set<ServerId> avoided_servers;
  // They have just answered, so their racks have not failed together with an excluded or avoided server.
  std::set<ServerId> running_servers;
};

// Chooses distinct servers with working flash, in random order, spread over hosts and racks and preferring free space
// and low load. A server that is slow or in maintenance is chosen only if there are too few others, and one that is
// evacuating never. The chunks of a segment never exceed the limit of a host. kFull (naming the tier) or kUnavailable
// if there are too few.
Result<std::vector<ServerId>> choose_servers(const ClusterView& view, const PlacementRequest& request, Random& random);

// For log copies or shard replicas: a healthy server that would be less crowded in place of one of `member_servers`.
std::optional<ServerId> find_less_crowded_server(const ClusterView& view, const std::vector<ServerId>& member_servers,
                                                 const std::set<ServerId>& excluded_servers, Random& random);

}  // namespace paldera
