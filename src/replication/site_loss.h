#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

namespace paldera {

// Serves DeclarePrimaryLost and FencePrimary, the two changes of a site's role, and ResumePurges.
void register_site_loss_methods(ServerContext context, ManagerService& manager_service);

// For the manager of a promoted site. Keeps trying to fence the former primary, which may return at any time, also from
// a backup.
Task<void> fence_former_primary(Clock& clock, SiteClients& clients);

}  // namespace paldera
