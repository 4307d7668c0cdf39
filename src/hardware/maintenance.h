#pragma once

#include <chrono>
#include <cstdint>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "proto/topology.pb.h"

// A restart and the end of its maintenance are both changes of the cluster map, so exactly one of them succeeds.
namespace paldera {

inline constexpr Duration kMaxMaintenanceDuration = std::chrono::days(7);

bool has_maintenance_expired(const pb::ServerInfo& server, std::int64_t unix_time_ns);
// kConflict unless the server, which may be null, is in a maintenance that has not expired.
Status check_in_maintenance(const pb::ServerInfo* server, std::int64_t unix_time_ns);
// Records that the process `incarnation` is about to replace itself.
Status claim_restart(pb::ClusterMap& map, ServerId server_id, std::uint64_t incarnation, std::int64_t unix_time_ns);
// kConflict from a claim_restart() until the next process of the server has reported.
Status check_not_restarting(const pb::ServerInfo& server);

}  // namespace paldera
