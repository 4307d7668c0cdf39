#pragma once

#include "io/clock.h"
#include "replication/site_clients.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves CheckDatasetCopy. `clients` must outlive the RPC server's calls.
void register_copy_check_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, SiteClients& clients);

}  // namespace paldera
