#pragma once

#include "base/semaphore.h"
#include "server/etcd_recovery_policy.h"
#include "server/etcd_supervisor.h"
#include "server/node.h"
#include "server/server_inputs.h"

namespace paldera {

// Serves the methods of etcd_recovery.proto. A copy of the surviving directory runs as a cluster of one member on ports
// that no other server knows, and replaces the directory only after it has passed the checks of etcd_recovery_policy.h.
class EtcdRecovery {
 public:
  struct Components {
    EventLoop& loop;
    Node& node;
    EtcdMember& member;
    EtcdSupervisor& supervisor;
    const ServerInputs& inputs;
  };

  // The RPC server must stop serving before the event loop runs again after this object is destroyed.
  explicit EtcdRecovery(Components components);

 private:
  Task<Result<pb::EtcdEvidence>> collect_own_evidence();
  Task<Result<SiteEvidence>> collect_site_evidence();
  Task<Status> recover_cluster();
  // Leaves the forced copy in `server.state_directory`.
  Task<Result<EtcdContents>> read_forced_copy(ServerConfig server);
  Task<Status> replace_directory(SiteEvidence evidence);

  Components components_;
  Node& node_;
  Semaphore recovery_mutex_{1};
  bool is_checking_ = false;
  // Until then, this server's recovery counts as in progress, and a repeated request succeeds.
  TimePoint recovery_end_time_{};
};

}  // namespace paldera
