#pragma once

#include <memory>

#include "io/runtime.h"
#include "manager/manager_service.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// Runs on every server: reconciles its chunks with the segment tables (seals, reports, deletions), rebuilds chunks on
// request, and schedules repairs while the server is the manager.
class RepairService {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    std::uint64_t incarnation;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
  };

  // Adds its manager task, so it must be called before ManagerService::start_service().
  static std::unique_ptr<RepairService> create(Dependencies dependencies, ChunkStore& chunk_store, ShardRouter& router,
                                               ManagerService& manager_service);
  virtual ~RepairService() = default;

  virtual bool is_reconciled() const = 0;
  virtual void fill_quarantine_usage(pb::ServerLoad& load) const = 0;
};

}  // namespace paldera
