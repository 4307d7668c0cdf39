#pragma once

#include <memory>
#include <vector>

#include "io/loop_channel.h"
#include "metadata/metadata_service.h"
#include "server/node.h"

namespace paldera {

// The services of a server that use its store: the shard replicas, the metadata service, replication and relocation.
// They run on the metadata loop if there is one, and otherwise on the main loop, which calls all methods below.
class MetadataHost {
 public:
  // All of the main loop, except for `environment.store`.
  struct Dependencies {
    const NodeEnvironment& environment;
    ServerId server_id;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    ChunkStore& chunk_store;
    ShardRouter& router;
    AdmissionGate& admission_gate;
    RpcLimits rpc_limits;
  };

  struct Report {
    std::vector<pb::ShardSummary> shard_summaries;
    StoreHealth store_health;
    std::vector<ServerId> slow_peers;
  };

  explicit MetadataHost(const Dependencies& dependencies);
  ~MetadataHost();

  void start_replicas();
  // Call it after the RPC server has stopped, and before any dependency is destroyed.
  void stop_services();

  // Call it before each heartbeat. It waits only briefly for a metadata loop that is blocked in the store, but does not
  // complete while the loop has hung for long, so that the server is marked down.
  Task<void> refresh_report();
  const Report& get_report() const { return report_; }

  // The metadata loop has a copy of the view. It gets a new map before any call that arrives later.
  void publish_map();
  void publish_loads(std::vector<pb::ServerLoad> loads);
  // Completes once the services act on the current map.
  Task<Status> wait_for_current_map();
  // The newest record of each shard in the store; revision 0 if there is none.
  Task<Result<std::vector<pb::ShardLogRecord>>> read_shard_records();

 private:
  struct Services;
  struct LoopContext;

  Task<void> fetch_report();

  Clock& clock_;
  const ClusterView& view_;
  KeyRing& key_ring_;
  KeyValueStore& store_;
  std::optional<MetadataLoop> metadata_loop_;
  LoopChannel to_metadata_loop_;
  LoopChannel to_main_loop_;
  // The metadata loop owns these two. The first is null without one.
  std::unique_ptr<LoopContext> loop_context_;
  std::unique_ptr<Services> services_;

  std::pair<std::uint64_t, std::uint64_t> published_map_state_;  // The version and the refusal digest.
  Report report_;
  std::optional<TimePoint> report_request_time_;  // Of the request in progress.
  Condition report_arrived_;
  TaskGroup tasks_;
};

void set_server_addresses(RpcClient& rpc_client, const pb::ClusterMap& map);

}  // namespace paldera
