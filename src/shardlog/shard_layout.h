#pragma once

#include <vector>

#include "base/ids.h"
#include "topology/cluster_view.h"

// What follows for the shards from the cluster map alone.
namespace paldera::shardlog {

// The m+1 servers that hold the shard's replicas when nothing has failed, in the order of preference for leadership.
// They are spread over hosts and racks, and otherwise neighbours in the interleaved order of the servers, so that a
// server exchanges heartbeats with about 2m peers whatever the size of the site. Evacuating servers are skipped.
std::vector<ServerId> get_home_servers(const ClusterView& view, ShardId shard_id);

// In bytes of flash that one copy of a shard's log occupies.
struct LogLimits {
  std::uint64_t segment_bytes = 0;   // The open log segment is full.
  std::uint64_t pressure_bytes = 0;  // Ingest commands wait until the log is trimmed.
};

LogLimits compute_log_limits(const pb::ClusterMap& map, std::uint64_t server_flash_bytes);

}  // namespace paldera::shardlog
