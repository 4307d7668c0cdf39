#pragma once

#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "proto/admin.pb.h"
#include "proto/etcd_supervisor.pb.h"
#include "proto/hardware.pb.h"

// Whether an operator's change is safe, as pure functions. A refusal is kConflict, and names the cause.
namespace paldera {

// A shard with fewer than m+1 complete replicas.
struct IncompleteShard {
  ShardId shard_id{};
  std::size_t complete_replica_count = 0;
  std::vector<ServerId> incomplete_replicas;
};

// What was observed just before a change.
struct SiteFacts {
  pb::SiteStatus status;  // With devices.
  std::vector<pb::ListEtcdMembers::Member> etcd_members;
  std::vector<IncompleteShard> incomplete_shards;  // Collected only for check_maintenance().
  std::uint64_t recorded_lost_segment_count = 0;   // The same. See count_recorded_lost_segments().
};

// Whether `server`, an entry of `map`, can stop without endangering data, writes or the etcd quorum.
Status check_maintenance(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server);
// Whether enough servers and space remain without it.
Status check_server_evacuation(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server);
// kUnavailable while `server` lacks an attached device that `facts` shows.
Status check_device_evacuation(const pb::ClusterMap& map, const SiteFacts& facts, const pb::ServerInfo& server,
                               DeviceId device_id);

// Empty if a server can stop without a failover. Otherwise a list such as "3 shard leaderships, the manager".
std::string describe_active_roles(const pb::ServerAssignments& assignments);
// The same for everything that an evacuation moves.
std::string describe_assignments(const pb::ServerAssignments& assignments);

}  // namespace paldera
