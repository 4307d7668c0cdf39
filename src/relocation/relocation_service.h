#pragma once

#include "io/runtime.h"
#include "relocation/compactor.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// Everything for which a server moves rows to other segments of its own site.
class RelocationService {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
  };

  RelocationService(Dependencies dependencies, MetadataService& metadata_service);

 private:
  SiteClients clients_;
  Compactor compactor_;
  TaskGroup tasks_;
};

}  // namespace paldera
