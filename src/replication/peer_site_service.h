#pragma once

#include "replication/site_loss.h"

namespace paldera {

// The manager's part in replication: it changes the site's role, copies and revokes access keys across the sites, and
// reports the datasets that are held back.
class PeerSiteService {
 public:
  // Adds manager tasks, so it must be constructed before that service starts.
  PeerSiteService(ServerContext context, ShardRouter& router, ManagerService& manager_service, MapBarrier map_barrier);

 private:
  Task<void> report_held_back_datasets(ActiveManager& manager);
  Task<Result<pb::GetReplicationStatus::Response>> read_board(const ActiveManager& manager);
  Task<void> replicate_keys();
  Task<Status> copy_keys();
  Task<Status> revoke_key_at_peer(pb::AccessKey key);

  ServerContext context_;
  ShardRouter& router_;
  ManagerService& manager_service_;
  SiteClients clients_;
};

}  // namespace paldera
