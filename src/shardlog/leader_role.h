#pragma once

#include <memory>
#include <optional>
#include <set>

#include "shardlog/log_writer.h"
#include "shardlog/replica_set_planner.h"
#include "shardlog/shard_state.h"

namespace paldera::shardlog {

// A server's role from the moment that it has raised a shard's epoch: it completes the takeover, and then makes every
// change to the shard's record, one at a time. Destroying it ends the leadership.
class LeaderRole {
 public:
  // `record` is the one that raised the epoch. The role ends if it cannot commit for `stall_timeout`.
  LeaderRole(HostContext& host, ShardState& state, pb::ShardLogRecord record, Duration stall_timeout);
  ~LeaderRole();

  // Null until the takeover is complete.
  const std::shared_ptr<LogWriter>& get_writer() const { return writer_; }
  // Set when the owner must destroy the role, which then requests the state's change trigger.
  const std::optional<Error>& get_end_cause() const { return end_cause_; }

  // Call it once per tick.
  void check_health();
  // Replicas, home servers and the holders of log chunks, this server included.
  const std::set<ServerId>& get_peers() const { return peers_; }
  void fill_heartbeat(ServerId server_id, pb::ShardHeartbeat::Shard& heartbeat);
  void process_reply(ServerId server_id, const pb::ShardHeartbeat::Shard& heartbeat,
                     const pb::ShardHeartbeat::ShardReply& reply);

 private:
  Task<void> run_role();
  void end_role(Error cause);
  void adopt_record(pb::ShardLogRecord record);
  void update_peers();
  // Passes what follows from the record and the replicas' reports to the writer, if there is one.
  void update_writer();
  Task<Status> update_record(pb::ShardLogRecord record);

  Task<Result<LogChunks>> create_segment_chunks(Deadline deadline);
  Task<Status> raise_own_epoch();
  Task<Status> copy_tail(LogChunks chunks, Buffer tail);
  pb::ShardLogRecord make_publication(const LogChunks& chunks, std::uint64_t closed_flash_bytes) const;
  Task<Status> publish_segment(LogChunks chunks, Buffer tail, std::uint64_t closed_flash_bytes);
  Task<void> seal_previous_segment(LogChunks chunks);
  void open_published_segment(bool holds_tail);
  Task<Status> complete_takeover();
  Task<bool> confirm_segment_health(Deadline deadline);
  Task<Status> replace_healthy_segment(LogChunks chunks);
  Task<Status> replace_open_segment();
  bool needs_new_segment() const;

  bool is_log_large() const;
  std::uint64_t compute_ingest_limit() const;
  bool is_chunk_lost(const pb::LogChunk& chunk) const;
  int count_trimmable_segments(bool is_log_large) const;
  Task<Status> trim_log(int segment_count);
  Task<Status> maintain_record();
  Task<Result<LogChunks>> copy_closed_segment(int segment_index);
  Task<Status> repair_closed_segment(int segment_index);

  HostContext& host_;
  ShardState& state_;
  Duration stall_timeout_;
  pb::ShardLogRecord record_;
  std::set<ServerId> peers_;
  ReplicaSetPlanner planner_;
  std::shared_ptr<LogWriter> writer_;
  std::optional<Error> end_cause_;
  std::optional<TimePoint> stall_time_;
  LogPosition stall_position_ = 0;
  TimePoint next_handover_time_{};
  TimePoint next_repair_time_{};
  TimePoint next_log_move_time_{};
  TimePoint next_lag_move_time_{};
  bool has_all_replicas_ = false;       // m+1 are complete.
  std::optional<TimePoint> swap_time_;  // When the outstanding change of the record began.
  // From the time at which a replica is incomplete or etcd is late until the log has been trimmed. A new leader assumes
  // that it is.
  bool needs_extended_log_ = true;
  bool has_abandoned_copy_ = false;
  bool has_reserved_epoch_ = false;  // This role's last publication raised the epoch, which no log segment has used.
  std::uint64_t map_version_ = 0;
  std::set<ChunkId> damaged_chunks_;
  std::uint32_t last_generation_ = 0;
  Trigger maintenance_trigger_;
  TaskGroup tasks_;
};

}  // namespace paldera::shardlog
