#pragma once

#include "chunkstore/chunk_store.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves ReportWrongCell. The reconciler then reports the chunk's damage like any other.
void register_wrong_cell_method(ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server,
                                RpcClient& rpc_client, ChunkStore& chunk_store, ShardRouter& router);

}  // namespace paldera
