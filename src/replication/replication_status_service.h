#pragma once

#include <map>

#include "io/clock.h"
#include "io/coordinator.h"
#include "proto/replication.pb.h"
#include "rpc/rpc_server.h"
#include "shardlog/shard_host.h"
#include "topology/cluster_view.h"

namespace paldera {

// Serves ReportReplication, GetLinkLatency, GetReplicationStatus and SetReplicationPriority while this server leads
// kReplicationStatusShardId.
class ReplicationStatusService {
 public:
  ReplicationStatusService(Clock& clock, ClusterView& view, RpcServer& rpc_server, Coordinator& coordinator,
                           ShardHost& shard_host);

 private:
  struct Report {
    pb::ReportReplication::Request request;
    TimePoint time;
  };

  // Fails unless this server leads that shard. Drops old reports, and loads the priority paths if they are old.
  Task<Status> refresh_replication_status(Deadline deadline);
  Task<Result<pb::ReportReplication::Response>> accept_report(CallContext& call,
                                                              pb::ReportReplication::Request request);
  Task<Result<pb::GetLinkLatency::Response>> get_link_latency(CallContext& call);
  Task<Result<pb::GetReplicationStatus::Response>> get_status(CallContext& call);
  Task<Result<pb::SetReplicationPriority::Response>> set_priority(CallContext& call,
                                                                  pb::SetReplicationPriority::Request request);

  Clock& clock_;
  ClusterView& view_;
  Coordinator& coordinator_;
  ShardHost& shard_host_;
  std::map<ServerId, Report> reports_;
  pb::PriorityPaths priority_;
  TimePoint priority_load_time_{};
};

}  // namespace paldera
