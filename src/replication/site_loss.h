#pragma once

#include "io/clock.h"
#include "manager/manager_service.h"
#include "replication/site_clients.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Runs the task that `create_task` returns whenever the site has `role`.
Task<void> run_in_role(ClusterView& view, pb::SiteRole role, std::function<Task<void>()> create_task);

// Completes once the server's shard replicas act on its current map.
using MapBarrier = std::function<Task<Status>()>;

// Completes once the other servers, from which clients take the map, have this server's.
using SiteMapBarrier = std::function<Task<void>()>;

// Serves DeclarePrimaryLost, FencePrimary and ResumePurges.
void register_site_loss_methods(Clock& clock, ClusterView& view, RpcServer& rpc_server, ManagerService& manager_service,
                                SiteClients& clients, MapBarrier map_barrier, const SiteMapBarrier& site_barrier);

// For the manager. While this site has the primary role after a promotion or a handover, keeps trying to fence the
// former primary, which may return at any time, also from a backup.
Task<void> fence_former_primary(Clock& clock, ClusterView& view, SiteClients& clients);

}  // namespace paldera
