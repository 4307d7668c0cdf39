#pragma once

#include "io/clock.h"
#include "rpc/rpc_server.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves ListLostFiles from the segment tables and this server's cluster map, so it needs no manager.
void register_lost_files_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, ShardRouter& router);

// The segments with more than m damaged chunks whose files are all recorded as lost. It may count fewer if another
// segment has that many damaged chunks.
Task<Result<std::uint64_t>> count_recorded_lost_segments(Clock& clock, ClusterView& view, ShardRouter& router);

}  // namespace paldera
