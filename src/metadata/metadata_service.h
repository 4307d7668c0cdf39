#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "io/coordinator.h"
#include "io/runtime.h"
#include "metadata/admission_gate.h"
#include "metadata/history_gate.h"
#include "proto/segments.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "shardlog/shard_host.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// Owns a server's ShardHost and its state machine. For the shards that the server leads, it serves the methods of
// namespace.proto and segments.proto, seals segments, and expires drafts, request ids and deleted files.
class MetadataService {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    ClusterView& view;
    KeyRing& key_ring;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    Coordinator& coordinator;
  };

  // The caller adds its own leader tasks to the host, then starts and finally stops the replicas. See
  // ShardHost::create() for `chunk_store_channel`.
  static std::unique_ptr<MetadataService> create(Dependencies dependencies, ChunkStore& chunk_store,
                                                 KeyValueStore& store, ShardRouter& router,
                                                 AdmissionGate& admission_gate, LoopChannel chunk_store_channel = {});
  virtual ~MetadataService() = default;

  virtual ShardHost& get_shard_host() = 0;
  // Of the shards that this server leads, without a read check.
  virtual std::vector<pb::ShardSummary> get_shard_summaries() = 0;
  // See ShortSegments::take_merges(). Empty unless this server leads the shard.
  virtual std::vector<std::vector<std::uint64_t>> take_segment_merges(ShardId shard_id, std::uint64_t max_surplus_count,
                                                                      std::size_t max_count) = 0;
  // `observer` is called for each authorized lookup, listing, and read of a layout or of events, except by servers.
  virtual void set_read_observer(std::function<void(std::string_view dataset_path)> observer) = 0;
  // `gate` must stay valid until the replicas are stopped. Call it before they start.
  virtual void set_history_gate(HistoryGate& gate) = 0;
};

}  // namespace paldera
