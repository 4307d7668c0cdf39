#pragma once

#include <map>
#include <set>
#include <vector>

#include "io/clock.h"
#include "metadata/state/shard_update.h"
#include "rpc/rpc_client.h"
#include "shardlog/shard_host.h"
#include "topology/cluster_view.h"
#include "topology/straggler_timeout.h"

namespace paldera::metadata {

// The servers that are down, in maintenance or evacuating, and the slow ones if enough others remain for a segment.
std::set<ServerId> list_unusable_servers(const ClusterView& view);

// Calls the chunk servers for all shards that this server leads, and remembers which of them failed recently.
class ChunkServerClient {
 public:
  explicit ChunkServerClient(Clock& clock, ClusterView& view, RpcClient& rpc_client)
      : clock_(clock), view_(view), rpc_client_(rpc_client), straggler_timeout_(view) {}

  // Creates all chunks in parallel. It returns at the first failure, or when a server lags behind the others.
  Task<Status> create_chunks(pb::Segment segment, bool uses_reserve);
  // Probes `server_ids` in parallel until as many have answered as `preferred_ids` has, or all probes have ended.
  // Returns those that answered. A server that has recently refused to create a chunk is probed only if it is
  // preferred. One that answers only through another server is called through that one from then on.
  Task<std::set<ServerId>> find_running_servers(std::vector<ServerId> server_ids, std::set<ServerId> preferred_ids);
  // Probes `server_ids` in parallel until one has answered in each of `rack_count` racks, or for the minimum timeout of
  // a straggler. Returns those that answered.
  Task<std::set<ServerId>> probe_racks(std::vector<ServerId> server_ids, std::size_t rack_count);
  // True if a server has sealed a chunk of `segment` with bytes in it. A server that is down or silent has not.
  // `segment` must be sealed.
  Task<bool> has_sealed_bytes(pb::Segment segment);
  // Sends SealChunk and DeleteChunk once, in the background. The servers' reconcilers make up for lost calls.
  void push_effects(const CommandEffects& effects, const std::shared_ptr<ShardLeader>& leader);
  // The servers that failed to create a chunk recently, and those of list_unusable_servers().
  std::set<ServerId> list_suspected_servers() const;
  // Only the former, the most recent first.
  std::vector<ServerId> list_failed_servers() const;

 private:
  struct Creation;

  template <typename Method>
  Task<Result<typename Method::Response>> call_server(ServerId server_id, const typename Method::Request& request,
                                                      Deadline deadline);
  ServerId find_relay(ServerId server_id) const;
  Task<bool> probe_server(ServerId server_id, ServerId relay_id, Deadline deadline);
  Task<void> search_relay(ServerId server_id);
  Task<void> wait_for_direct_path(ServerId server_id);
  template <typename Method>
  void push_request(ServerId server_id, const typename Method::Request& request,
                    const std::shared_ptr<ShardLeader>& leader);
  Task<void> create_chunk(ServerId server_id, ChunkId chunk_id, bool uses_reserve, std::shared_ptr<Creation> creation);
  Deadline get_creation_deadline(const Creation& creation) const;

  Clock& clock_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  StragglerTimeout straggler_timeout_;
  std::map<ServerId, TimePoint> suspicion_ends_;
  std::map<ServerId, TimePoint> refusal_ends_;  // The suspicions that an error response of the server has caused.
  std::map<ServerId, ServerId> relay_ids_;      // By the server that does not answer directly.
  std::set<ServerId> searched_ids_;             // Those for which search_relay() is running.
  std::size_t relay_attempt_count_ = 0;
  Condition relay_found_;
  TaskGroup path_searches_;
  TaskGroup creations_;
  TaskGroup pushes_;
};

}  // namespace paldera::metadata
