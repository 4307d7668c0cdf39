#pragma once

#include <algorithm>

#include "base/units.h"
#include "proto/topology.pb.h"

namespace paldera {

// Up to this size, a server can accept connections from all others within one failure timeout.
inline constexpr int kMaxSmallSiteServerCount = 64;

// The time that one server may need to accept `connection_count` connections.
inline Duration compute_connection_duration(int connection_count, Duration failure_timeout) {
  constexpr int kConnectionsPerFailureTimeout = 32;
  return failure_timeout * connection_count / kConnectionsPerFailureTimeout;
}

// How much longer than on an established connection a first response may take, because all servers of the site can
// connect to one server at once. Zero for a small site; 6.8 s for 500 servers and a failure timeout of 500 ms.
inline Duration compute_connection_allowance(const pb::ClusterMap& map) {
  return compute_connection_duration(std::max(map.servers_size() - kMaxSmallSiteServerCount, 0),
                                     Duration(map.settings().failure_timeout_ns()));
}

}  // namespace paldera
