#pragma once

#include "base/task_group.h"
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
  Duration get_call_timeout(Duration link_latency) const;
  // Returns when any server of the primary has answered, or this site is no replica.
  Task<void> wait_for_primary_contact();
  Task<Status> contact_primary();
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
  // While no server of the primary answers, at most one request waits for it: callers hold permits of their gateways.
  bool is_primary_silent_ = false;
  std::size_t waiting_request_count_ = 0;
  TaskGroup contact_task_;
};

}  // namespace paldera
