#pragma once

#include "hardware/site_inspector.h"
#include "io/coordinator.h"
#include "io/runtime.h"
#include "manager/manager_service.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves the methods that change what the cluster map says about hardware. As the manager, it also moves chunks and
// ends maintenance periods.
class HardwareService {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    ClusterView& view;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    Coordinator& coordinator;
  };

  // Without `supervises_etcd`, as in the simulator, no server hosts a member of the coordinator.
  HardwareService(Dependencies dependencies, ShardRouter& router, ManagerService& manager_service,
                  bool supervises_etcd);

 private:
  using ServerChange = std::function<Status(pb::ClusterMap&, pb::ServerInfo&)>;

  Task<Status> change_server(ServerId server_id, ServerChange change, Deadline deadline);
  Task<Status> set_server_mode(pb::SetServerMode::Request request, Deadline deadline);
  Task<Status> set_device_evacuation(pb::SetDeviceEvacuation::Request request, Deadline deadline);
  Task<Status> set_rebalancing(pb::SetRebalancing::Request request, Deadline deadline);
  Task<Status> remove_server(pb::RemoveServer::Request request, Deadline deadline);
  Task<void> end_expired_maintenance();

  template <typename Method>
  void register_change(Task<Status> (HardwareService::*handler)(typename Method::Request, Deadline));
  std::int64_t get_unix_time_ns() const { return to_unix_nanoseconds(dependencies_.runtime.clock.get_wall_time()); }

  Dependencies dependencies_;
  ManagerService& manager_service_;
  SiteInspector inspector_;
};

}  // namespace paldera
