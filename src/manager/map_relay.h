#pragma once

#include <optional>

#include "io/coordinator.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

inline constexpr char kMapKey[] = "site/map";

// etcd cannot send a large map to hundreds of servers that start together. In a large site, every 16th server is a
// relay, whose coordinator merges the concurrent reads of the others. See journal/starting-500-servers.md.
class MapRelay {
 public:
  MapRelay(Runtime runtime, ServerId server_id, const ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
           Coordinator& coordinator);

  // A linearizable read of kMapKey. It goes to etcd itself if no relay has answered for the connection allowance.
  Task<Result<CoordinatorEntry>> read_map_entry(Deadline deadline);

 private:
  std::optional<ServerId> choose_relay();

  Runtime runtime_;
  ServerId server_id_;
  const ClusterView& view_;
  RpcClient& rpc_client_;
  Coordinator& coordinator_;
  std::optional<ServerId> relay_id_;        // It answered the last call.
  std::optional<TimePoint> failure_start_;  // Since then, no relay has answered.
};

}  // namespace paldera
