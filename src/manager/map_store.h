#pragma once

#include <functional>
#include <optional>

#include "base/semaphore.h"
#include "io/coordinator.h"
#include "io/runtime.h"
#include "manager/map_relay.h"
#include "manager/site_record.h"
#include "topology/cluster_view.h"
#include "topology/coordinator_timeout.h"

namespace paldera {

// One server's access to the cluster map in the coordinator. Every map that it reads or stores goes into the view.
class MapStore {
 public:
  using MapChange = std::function<Status(pb::ClusterMap&)>;

  // The view must still hold the configured map.
  MapStore(Runtime runtime, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
           Coordinator& coordinator)
      : runtime_(runtime),
        server_id_(server_id),
        view_(view),
        coordinator_(coordinator),
        relay_(runtime, server_id, view, rpc_server, rpc_client, coordinator),
        configured_map_(view.get_map()) {}

  const pb::ClusterMap& get_configured_map() const { return configured_map_; }
  void update_configured_map(pb::ClusterMap configured_map);
  // Grows with each update of the configured map.
  std::uint64_t get_configuration_serial() const { return configuration_serial_; }

  // Stores the configured map if there is none, checks the fixed settings and registers this server. Repeats until the
  // coordinator answers. Later calls return the first outcome.
  Task<Status> join_site();
  // Repeats after conflicts and timeouts, so `change` must be idempotent. Stores nothing if it changes nothing.
  Task<Status> change_map(MapChange change, Deadline deadline);
  Task<Status> reload_map(Deadline deadline);
  // Takes the map out of `response`, and completes it from the view's.
  void install_update(pb::SendHeartbeat::Response& response);

 private:
  Task<Status> try_change_map(const MapChange& change, Deadline deadline);

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  Coordinator& coordinator_;
  MapRelay relay_;
  pb::ClusterMap configured_map_;
  std::uint64_t configuration_serial_ = 1;
  CoordinatorTimeout coordinator_timeout_{2};
  Semaphore join_mutex_{1};
  std::optional<Status> join_outcome_;
};

}  // namespace paldera
