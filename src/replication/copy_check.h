#pragma once

#include "replication/site_clients.h"

namespace paldera {

// Serves CheckDatasetCopy. `clients` must outlive the RPC server's calls.
void register_copy_check_method(ServerContext context, SiteClients& clients);

}  // namespace paldera
