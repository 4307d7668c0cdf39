#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

namespace paldera {

// Calls the peer site regularly while this server is the manager, so that the status knows whether it answers, and
// can replicate with this site.
Task<void> monitor_peer_site(Clock& clock, ClusterView& view, SiteClients& clients, ActiveManager& manager);

}  // namespace paldera
