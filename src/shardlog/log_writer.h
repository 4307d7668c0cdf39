#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "shardlog/log_chunks.h"
#include "shardlog/replica_store.h"

namespace paldera::shardlog {

// The data path of a leader: batches commands into entries, appends them to the open log segment, applies what is
// committed, and runs read checks. It never changes the chain; it reports that it needs a new log segment.
class LogWriter final : public ShardLeader {
 public:
  // In bytes of flash that one copy of the log occupies.
  struct LogSizes {
    std::uint64_t closed_flash_bytes = 0;
    std::uint64_t full_segment_bytes = 0;
    std::uint64_t ingest_limit_bytes = 0;
  };

  // `maintenance_trigger` is requested when the log segment becomes full or unusable.
  LogWriter(HostContext& host, ReplicaStore& replica_store, Trigger& maintenance_trigger)
      : host_(host),
        replica_store_(replica_store),
        maintenance_trigger_(maintenance_trigger),
        shard_id_(replica_store.get_shard_id()) {}

  ShardId get_shard_id() const override { return shard_id_; }
  bool is_active() const override { return !end_error_ && host_.has_working_store(); }
  Task<Result<std::string>> submit_command(std::string command, CommandPriority priority, Deadline deadline) override;
  Task<Status> confirm_leadership(Deadline deadline) override;
  const KeyValueReader& get_state() const override { return replica_store_.get_state(); }
  std::set<ServerId> list_suspected_peers() const override {
    return end_error_ ? std::set<ServerId>{} : host_.peers.get_unresponsive_servers();
  }
  Task<std::vector<ServerId>> list_complete_replicas() override;

  void set_complete_replicas(std::vector<ServerId> server_ids, bool awaits_first_report);
  // Whether a commit or a read waits for a chunk whose server lags behind the rest of the site.
  bool awaits_lagging_server() const;
  // Stops all I/O on the open log segment, and returns the entries that are not known to be committed.
  Buffer close_segment();
  // Continues on a published log segment, which holds everything returned by close_segment() if `holds_tail`.
  // Otherwise it is empty, and those entries are appended again.
  void open_segment(const pb::LogSegment& segment, bool holds_tail);
  // Whether the entries that were uncommitted at the last open_segment() are committed.
  bool has_committed_tail() const { return replica_store_.get_applied_position() >= tail_end_position_; }
  // Appends everything from the applied position on to the empty `chunks` too. An entry then commits once it is durable
  // in both log segments, so either may be the published one.
  void begin_overlap(const LogChunks& chunks);
  // Leaves the older log segment of the overlap. Nothing commits and no read check passes until resume_commits().
  void end_overlap();
  void resume_commits();
  // Fails every present and future operation. The object may then outlive its arguments.
  void end_leadership(const Error& cause);

  // Reports a chunk of the open log segment as unusable.
  void fail_segment(Error cause);
  // Fails the log segment if a chunk's server is suspected or its appends make no progress.
  void check_progress();
  const std::optional<Error>& get_segment_failure() const { return segment_failure_; }
  std::uint64_t get_segment_flash_bytes() const { return segment_flash_bytes_ + overlap_flash_bytes_; }
  bool is_segment_full() const { return segment_flash_bytes_ >= sizes_.full_segment_bytes; }
  void set_log_sizes(LogSizes sizes);

 private:
  struct Command {
    std::string bytes;
    std::uint64_t serial = 0;
    std::optional<std::string> outcome;
    Condition finished;
  };
  struct CommandQueue {
    std::deque<std::shared_ptr<Command>> commands;
    std::size_t size_bytes = 0;
  };
  struct Entry {
    Buffer bytes;
    LogPosition end_position = 0;
    std::vector<std::shared_ptr<Command>> commands;
  };
  struct ChunkProgress {
    pb::LogChunk chunk;
    LogPosition begin_position = 0;
    LogPosition durable_position = 0;
    TimePoint progress_time{};
    TaskGroup appends;
  };

  Error make_not_leader_error() const;
  LogPosition get_end_position() const;
  std::uint64_t get_log_bytes() const { return sizes_.closed_flash_bytes + get_segment_flash_bytes(); }
  bool is_held_back(CommandPriority priority) const;
  CommandQueue* find_next_queue();
  bool can_append();
  Task<void> append_batches();
  void append_batch();
  void start_appends(const Entry& entry, std::size_t first_chunk_index = 0);
  Task<void> append_entry(ChunkProgress& progress, LogPosition position, Buffer bytes, Checksum checksum);
  void fail_chunk(const pb::LogChunk& chunk, const Error& error);
  void commit_durable_entries();
  void commit_entries(LogPosition commit_position);
  void stop_segment_io();
  Task<void> run_read_checks();
  Task<void> check_chunk(const pb::LogChunk& chunk, std::size_t& passed_count, Condition& passed);

  HostContext& host_;
  ReplicaStore& replica_store_;
  Trigger& maintenance_trigger_;
  ShardId shard_id_;
  std::optional<Error> end_error_;

  std::array<CommandQueue, 3> queues_;  // By CommandPriority.
  std::uint64_t next_command_serial_ = 0;
  std::deque<Entry> uncommitted_entries_;
  Condition appendable_;

  LogPosition tail_end_position_ = 0;
  std::deque<ChunkProgress> chunks_;   // During an overlap, those of the older log segment are first.
  std::size_t older_chunk_count_ = 0;  // 0 unless two log segments overlap.
  bool are_commits_suspended_ = false;
  std::optional<Error> segment_failure_;
  std::uint64_t segment_flash_bytes_ = 0;
  std::uint64_t overlap_flash_bytes_ = 0;  // Of the newer log segment of an overlap.
  LogSizes sizes_;
  std::uint64_t admitted_log_bytes_ = 0;  // The size of the log when ingest last did not have to wait.

  std::vector<ServerId> complete_replicas_;
  bool awaits_first_report_ = true;
  Condition replicas_reported_;

  // Read checks are numbered from 1.
  std::uint64_t requested_check_ = 0;
  std::uint64_t started_check_ = 0;
  std::uint64_t passed_check_ = 0;
  Condition check_requested_;
  Condition check_passed_;

  TaskGroup segment_tasks_;
  TaskGroup read_check_tasks_;
};

}  // namespace paldera::shardlog
