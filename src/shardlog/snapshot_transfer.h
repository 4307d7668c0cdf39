#pragma once

#include <map>
#include <memory>
#include <span>

#include "shardlog/shard_state.h"

// Re-seeding: a replica's state travels as pages of a snapshot, so memory use does not depend on its size.
namespace paldera::shardlog {

class SnapshotServer {
 public:
  explicit SnapshotServer(HostContext& host) : host_(host) {}

  Result<pb::ReadShardSnapshot::Response> read_page(ShardState& state, const pb::ReadShardSnapshot::Request& request);
  void release_expired_snapshots();
  void release_all_snapshots() { snapshots_.clear(); }

 private:
  struct Snapshot {
    std::shared_ptr<KeyValueReader> reader;
    SetAsideStore* set_aside_store = nullptr;  // `reader`, if it is one.
    ShardId shard_id{};
    std::uint32_t requester_id = 0;  // 0 for a server of format 1.
    pb::ReplicaPosition position;
    Deadline expiry;
  };

  Result<Snapshot> create_snapshot(ShardState& state, const pb::ReadShardSnapshot::Request& request);

  HostContext& host_;
  std::map<std::uint64_t, Snapshot> snapshots_;
};

// A copy of a shard's state: a server's replica, or that in one of its set-aside stores.
struct SnapshotSource {
  ServerId server_id{};
  std::optional<std::uint32_t> set_aside_index;
  LogPosition applied_position = 0;  // As last reported.
};

// Replaces the local state by that of `source`, if that is newer. Pages that are damaged there come from the first of
// `substitutes` that can read them, and the digest of `source` proves that they were equal. After an error the local
// state is either unchanged or empty.
Task<Status> import_snapshot(HostContext& host, ShardState& state, SnapshotSource source,
                             std::vector<SnapshotSource> substitutes);

}  // namespace paldera::shardlog
