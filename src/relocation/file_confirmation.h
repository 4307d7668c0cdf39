#pragma once

#include "io/clock.h"
#include "replication/site_clients.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves ConfirmFileRange, with which a repeated write proves that the stored file has its bytes and is saved (I1).
// Equal checksums prove neither, so the bytes are compared, and no row that can still be decoded ever changes.
void register_file_confirmation_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                                       SiteClients& clients);

}  // namespace paldera
