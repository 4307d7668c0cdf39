#pragma once

#include <set>
#include <vector>

#include "metadata/service/chunk_server_client.h"
#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Includes the shard log's suspects, which saves the timeout of finding the same failure again.
std::set<ServerId> list_suspected_servers(const ShardSession& session, const ChunkServerClient& chunk_servers);

// Returns the k+m servers of a new segment. If that needs suspected servers, it waits until enough of them answer.
Task<Result<std::vector<ServerId>>> choose_segment_servers(const ShardSession& session,
                                                           ChunkServerClient& chunk_servers,
                                                           const pb::OpenSegment::Request& request);

}  // namespace paldera::metadata
