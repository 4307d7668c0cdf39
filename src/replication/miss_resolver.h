#pragma once

#include "client/remote_safety.h"
#include "io/clock.h"
#include "proto/remote_safety.pb.h"
#include "replication/site_clients.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves ResolveAtPrimary (I14): what a site may say about a name that it does not have. Serves
// GetPendingEventsAtPrimary: what it lacks below a directory that it has.
class MissResolver {
 public:
  MissResolver(Clock& clock, ClusterView& view, RpcServer& rpc_server, SiteClients& clients);

 private:
  // kPrimaryUnreachable, with a message that begins with `unknown_fact`, unless the primary answers `call` in time.
  template <typename T>
  Task<Result<T>> ask_primary(Task<Result<T>> call, std::string unknown_fact);
  Task<bool> is_name_excluded(std::string path);
  Task<Result<pb::GetPendingEventsAtPrimary::Response>> serve_pending_events(
      CallContext& call, pb::GetPendingEventsAtPrimary::Request request);
  Task<Result<std::vector<pb::PendingEvents>>> fetch_pending_events_at_primary(std::vector<std::string> paths,
                                                                               PendingTargets reached_targets);
  Task<Result<pb::Entry>> look_up_at_primary(std::string path);
  // At a site without a primary.
  Task<Error> resolve_locally(std::string path);
  Task<Error> explain_after_loss(std::string path);

  Clock& clock_;
  ClusterView& view_;
  SiteClients& clients_;
};

}  // namespace paldera
