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
  // The size at which the last of `chain_length` log segments is full.
  std::uint64_t get_full_segment_bytes(int chain_length) const;
  // Takes the place of pressure_bytes while a replica is incomplete. It bounds the length of the chain.
  std::uint64_t get_extended_bytes() const;

  std::uint64_t segment_bytes = 0;   // The open log segment of a chain of normal length is full.
  std::uint64_t pressure_bytes = 0;  // Ingest commands wait until the log is trimmed.
  std::uint64_t budget_bytes = 0;    // For all logs on this server.
};

LogLimits compute_log_limits(const pb::ClusterMap& map, std::uint64_t server_flash_bytes);

}  // namespace paldera::shardlog
