#pragma once

#include <set>

#include "topology/cluster_view.h"

namespace paldera {

// The servers whose remaining capacity repairs and moves leave to writes if they have another destination: those that
// are much fuller than the site, on a host without which no segment can be written.
std::set<ServerId> list_servers_reserved_for_writes(const ClusterView& view);

}  // namespace paldera
