#pragma once

#include <optional>

#include "shardlog/host_context.h"
#include "shardlog/replica_store.h"

namespace paldera::shardlog {

// What one server stores and knows about one shard, whether or not it holds a replica.
class ShardState {
 public:
  ShardState(HostContext& host, ShardId shard_id);

  ShardId get_shard_id() const { return store_.get_shard_id(); }
  ReplicaStore& get_store() { return store_; }
  // The newest record that this server has seen.
  const pb::ShardLogRecord& get_record() const { return record_; }
  ServerId get_leader_id() const { return ServerId{record_.leader_id()}; }
  bool is_replica() const;
  // Everything before it is committed, and is found through get_record().
  LogPosition get_commit_position() const;
  // Set while the shard must not be served here: etcd is older than get_record(), or the store has a later format.
  const std::optional<Error>& get_halt_error() const { return load_error_ ? load_error_ : coordinator_error_; }
  bool has_load_error() const { return load_error_.has_value(); }
  // A compare-and-swap on the newest revision has succeeded, so etcd is not older.
  void clear_coordinator_error() { coordinator_error_.reset(); }
  // Requested when the record or the commit position changes.
  Trigger& get_change_trigger() { return changed_; }

  // At the start, and after the store was reopened.
  void load_state();
  // Ignores a record that is not newer.
  void observe_record(const pb::ShardLogRecord& record);
  // Ignores a position that was published with a later record than get_record().
  void observe_commit_position(LogPosition position, std::int64_t revision);
  // Reads the record from the coordinator, and halts the shard if that is older.
  Task<Status> refresh_record();
  TimePoint get_refresh_time() const { return refresh_time_; }

  // Applies the next committed entries from the log's chunks.
  Task<Status> apply_next_entries();

  // True if a flush would permit trimming, or would persist the revision of a new chain.
  bool needs_flush() const;
  void begin_flush();
  void complete_flush();

 private:
  HostContext& host_;
  ReplicaStore store_;
  pb::ShardLogRecord record_;
  LogPosition commit_position_ = 0;
  std::optional<Error> load_error_;
  std::optional<Error> coordinator_error_;
  TimePoint refresh_time_{};
  std::uint64_t flushing_epoch_ = 0;
  std::uint64_t flushed_epoch_ = 0;
  Trigger changed_;
};

}  // namespace paldera::shardlog
