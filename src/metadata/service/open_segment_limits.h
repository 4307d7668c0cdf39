#pragma once

#include <vector>

#include "metadata/service/shard_session.h"

// A shard and the flash devices hold a limited number of open segments, however empty those are. While most of that
// number is in use, each access key has a share of it in each shard. The servers' key has no share and no limit.
namespace paldera::metadata {

// kUnavailable if the shard, or the key `key_id` in it, may have no further open segment now.
Status check_open_segment_limits(ShardSession& session, std::uint64_t key_id);
// The newest segments of the keys that exceed their share, if nearly no segment is left. Concurrent requests, and those
// that precede the servers' next load reports, all pass check_open_segment_limits().
std::vector<std::uint64_t> list_excess_segments(ShardSession& session);

}  // namespace paldera::metadata
