#pragma once

#include "base/semaphore.h"
#include "manager/manager_service.h"
#include "replication/site_clients.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace paldera {

// Merges the peer site's access keys into this site's, and serves CopyPeerRevocations.
//
// Only buckets that differ are transferred. Each page has its own timeout and is stored at once, so a copy that
// fails has made progress.
class KeyCopier {
 public:
  KeyCopier(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
            ManagerService& manager_service, SiteClients& clients);

  // The revocations come first.
  Task<Status> copy_all_keys();

 private:
  enum class KeySelection { kRevoked, kAll };

  Task<Status> copy_revocations_once(Deadline deadline);
  Task<Status> copy_keys(KeySelection selection);
  Task<Status> copy_whole_list(Client& peer_client, KeySelection selection);
  Task<void> reload_keys_at_server(ServerId server_id);

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  ManagerService& manager_service_;
  SiteClients& clients_;
  Semaphore revocation_mutex_{1};
  bool has_peer_revocations_ = false;
};

}  // namespace paldera
