#pragma once

#include "io/runtime.h"
#include "manager/proposal_service.h"
#include "replication/handover_service.h"
#include "replication/key_copier.h"
#include "replication/site_loss.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// The manager's part in replication: it changes the site's role, copies and revokes access keys across the sites,
// copies the rules of proposals, and reports the datasets that are held back.
class PeerSiteService {
 public:
  // Adds manager tasks, so it must be constructed before that service starts.
  PeerSiteService(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server,
                  RpcClient& rpc_client, ShardRouter& router, ManagerService& manager_service,
                  ProposalService& proposal_service, MapBarrier map_barrier);

 private:
  Task<void> report_held_back_datasets(ActiveManager& manager);
  Task<Result<pb::GetReplicationStatus::Response>> read_replication_status(const ActiveManager& manager);
  Task<void> replicate_keys_and_proposals();
  Task<Status> copy_keys_and_proposals();
  Task<Status> revoke_key_at_peer(pb::AccessKey key);

  Runtime runtime_;
  ClusterView& view_;
  ShardRouter& router_;
  ManagerService& manager_service_;
  ProposalService& proposal_service_;
  SiteClients clients_;
  KeyCopier key_copier_;
  HandoverService handover_service_;
};

}  // namespace paldera
