#pragma once

#include <map>
#include <set>

#include "metadata/state/shard_update.h"
#include "shardlog/shard_host.h"

namespace paldera::metadata {

// The servers that are down, in maintenance or evacuating.
std::set<ServerId> list_unusable_servers(const ClusterView& view);

// Calls the chunk servers for all shards that this server leads, and remembers which of them failed recently.
class ChunkMessenger {
 public:
  explicit ChunkMessenger(ServerContext context) : context_(context) {}

  // Creates all chunks in parallel. It returns at the first failure, and within a failure timeout.
  Task<Status> create_chunks(pb::Segment segment, bool uses_reserve);
  // Sends SealChunk and DeleteChunk once, in the background. The servers' reconcilers make up for lost calls.
  void push_effects(const CommandEffects& effects, const std::shared_ptr<ShardLeader>& leader);
  // The servers that failed to create a chunk recently, and those of list_unusable_servers().
  std::set<ServerId> list_suspected_servers() const;

 private:
  template <typename Method>
  void push_request(ServerId server_id, const typename Method::Request& request,
                    const std::shared_ptr<ShardLeader>& leader);
  Task<void> create_chunk(ServerId server_id, ChunkId chunk_id, bool uses_reserve, Promise<Status> outcome,
                          std::shared_ptr<int> remaining_count);

  ServerContext context_;
  std::map<ServerId, TimePoint> suspicion_ends_;
  TaskGroup creations_;
  TaskGroup pushes_;
};

}  // namespace paldera::metadata
