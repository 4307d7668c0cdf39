#pragma once

#include <memory>
#include <string>

#include "chunkstore/chunk_store.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "rpc/rpc_client.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves the status page at "/" and Prometheus metrics at "/metrics", on the thread of the server's own loop.
// Off loopback it uses `tls`, and refuses tokens if that has no certificate.
class StatusServer {
 public:
  static Result<std::unique_ptr<StatusServer>> start(EventLoop& loop, ServerId server_id, ClusterView& view,
                                                     KeyRing& key_ring, RpcServer& rpc_server, RpcClient& rpc_client,
                                                     const ChunkStore& chunk_store, const std::string& address,
                                                     const TlsMaterial& tls);
  virtual ~StatusServer() = default;
};

}  // namespace paldera
