#pragma once

#include "io/clock.h"
#include "proto/replication.pb.h"
#include "replication/site_clients.h"
#include "replication/transfer_scheduler.h"
#include "rpc/rpc_server.h"

namespace paldera {

// Serves CopyFiles: copies files or parts of them from the peer for another server's replicator.
class CopyWorker {
 public:
  CopyWorker(Clock& clock, RpcServer& rpc_server, SiteClients& clients);

 private:
  Task<Result<pb::CopyFiles::Response>> copy_files(pb::CopyFiles::Request request);

  SiteClients& clients_;
  // Apart from this server's own transfers, or two servers that delegate to each other could deadlock.
  Semaphore memory_{kWorkerBudgetBytes};
};

}  // namespace paldera
