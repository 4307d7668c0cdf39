#pragma once

#include <cstdint>
#include <vector>

#include "metadata/service/chunk_server_client.h"
#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// The dead segments of `segment_ids`, without those that the shard has as empty although a server has sealed bytes of
// them. Only metadata that was rolled back has such a segment, and newer metadata may still return.
Task<std::vector<std::uint64_t>> select_removable_segments(ShardSession& session, ChunkServerClient& chunk_servers,
                                                           std::vector<std::uint64_t> segment_ids);

}  // namespace paldera::metadata
