#pragma once

#include <set>

#include "io/clock.h"
#include "proto/compared_shards.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "topology/cluster_view.h"

namespace paldera {

// The shards of this site that are known not to have been rolled back since a comparison with the peer site's.
//
// A rollback restores everything that a site stores, but ends all of its processes. The servers therefore keep this
// set in memory, and pass it to each other. It is lost only if all of them stop.
class ComparedShards {
 public:
  ComparedShards(Clock& clock, ServerId server_id, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client);

  bool has_shard(ShardId shard_id);
  void add_shard(ShardId shard_id);
  // Whether a leader of the shard has ended its wait for the comparison since all servers last stopped.
  bool has_timed_out_shard(ShardId shard_id) const { return timed_out_shard_ids_.contains(to_integer(shard_id)); }
  void add_timed_out_shard(ShardId shard_id) { timed_out_shard_ids_.insert(to_integer(shard_id)); }

 private:
  void apply_role();
  void add_all_shards();
  pb::ComparedShardSet make_message();
  void merge_message(const pb::ComparedShardSet& message);
  Task<void> run_exchanges();
  Task<void> exchange_shards(ServerId server_id);

  Clock& clock_;
  ServerId server_id_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  pb::SiteRole role_ = pb::SITE_ROLE_STANDALONE;
  std::uint32_t handover_serial_ = 0;
  std::set<std::uint32_t> shard_ids_;
  std::set<std::uint32_t> timed_out_shard_ids_;
  bool has_stored_map_ = false;  // role_ is not that of the configuration.
  bool has_new_shard_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace paldera
