#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

namespace paldera {

// Runs on the manager of a replica until it is cancelled. It calls every server of the primary, and records those that
// do not answer, although others do, in RoleState.unreachable_primary_server_ids. The primary copies that list.
Task<void> probe_primary_servers(Runtime runtime, const ClusterView& view, const KeyRing& key_ring,
                                 SiteClients& clients, ManagerService& manager_service);

}  // namespace paldera
