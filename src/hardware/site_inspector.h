#pragma once

#include "hardware/change_policy.h"
#include "io/clock.h"
#include "io/coordinator.h"
#include "proto/shardlog.pb.h"
#include "rpc/rpc_client.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// Collects what the decisions about hardware depend on, from the manager, etcd and the shards.
class SiteInspector {
 public:
  SiteInspector(Clock& clock, ServerId server_id, ClusterView& view, RpcClient& rpc_client, Coordinator& coordinator,
                ShardRouter& router, bool supervises_etcd)
      : clock_(clock),
        server_id_(server_id),
        view_(view),
        rpc_client_(rpc_client),
        coordinator_(coordinator),
        router_(router),
        supervises_etcd_(supervises_etcd) {}

  // With devices, from a manager that has this server's cluster map.
  Task<Result<pb::SiteStatus>> fetch_status(Deadline deadline);
  // Empty unless the servers supervise etcd.
  Task<Result<std::vector<pb::ListEtcdMembers::Member>>> list_etcd_members(Deadline deadline);
  Task<Result<std::vector<pb::ShardLogRecord>>> list_shard_records(Deadline deadline);
  Task<Result<SiteFacts>> collect_facts(Deadline deadline);
  // As count_recorded_lost_segments(), but 0 without a query unless `status` has lost segments and all shards.
  Task<Result<std::uint64_t>> count_recorded_losses(const pb::SiteStatus& status, Deadline deadline);
  // Its segments are counted only by leaders that have this server's cluster map.
  Task<Result<pb::ServerAssignments>> collect_assignments(ServerId server_id, Deadline deadline);

 private:
  Task<Status> count_log_assignments(ServerId server_id, pb::ServerAssignments& assignments, Deadline deadline);
  Task<Result<std::uint64_t>> count_segments(ServerId server_id, std::uint32_t shard_id, Deadline deadline);

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  Coordinator& coordinator_;
  ShardRouter& router_;
  bool supervises_etcd_;
};

}  // namespace paldera
