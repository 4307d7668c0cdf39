#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/clock.h"
#include "io/runtime.h"
#include "metadata/history_gate.h"
#include "metadata/service/deletion_pacer.h"
#include "metadata/service/diverged_backlog.h"
#include "metadata/service/draft_usage.h"
#include "metadata/service/follower_pacer.h"
#include "metadata/service/lost_segments.h"
#include "metadata/service/move_index.h"
#include "metadata/service/proposal_usage.h"
#include "metadata/service/read_scheduler.h"
#include "metadata/service/sealed_drafts.h"
#include "metadata/service/short_segments.h"
#include "metadata/state/shard_update.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "shardlog/shard_host.h"
#include "topology/cluster_view.h"

namespace paldera::metadata {

// The next event of a scan of all datasets in path order.
struct EventCursor {
  std::string dataset_path;
  std::uint64_t sequence = 0;
};

using ReadObserver = std::function<void(std::string_view dataset_path)>;

// What the leader knows about an open segment besides its record.
struct OpenSegmentState {
  std::string dataset_path;
  TimePoint open_time;
  TimePoint activity_time;
  bool has_writer = false;
  std::uint64_t granted_length = 0;           // The end of the current writer's capability; 0 if it is unknown.
  std::optional<TimePoint> partial_row_time;  // Since when the writer's capability has ended inside a row.
  bool is_claimed = false;                    // An OpenSegment call is taking it over.
  // They do not seal the segment: it was placed on them because the map was outdated or no others were available.
  std::set<ServerId> servers_unusable_at_creation;
  std::optional<std::uint64_t> key_id;  // Of the record, once the limit for one key has needed it.
};

// The progress of audit_dataset_entries() in one dataset.
struct EntryAudit {
  bool has_checked_events = false;
  std::string next_key;  // Empty at the start of a scan.
  std::uint64_t start_sequence = 0;
  std::uint64_t expected_file_count = 0;
  std::uint64_t file_count = 0;
  std::optional<Status> verdict;
};

// The soft state of one leadership of one shard. Handlers share it, so it outlives the leadership.
class ShardSession {
 public:
  ShardSession(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring,
               std::shared_ptr<ShardLeader> leader, const ReadObserver& read_observer,
               const ProposalTable& proposal_table, ReadScheduler& read_scheduler, HistoryGate& history_gate,
               std::function<TimePoint()> get_last_ingest_time);

  ClusterView& get_view() const { return view_; }
  const KeyRing& get_key_ring() const { return key_ring_; }
  const ProposalTable& get_proposal_table() const { return proposal_table_; }
  HistoryGate& get_history_gate() const { return history_gate_; }
  Random& get_random() const { return runtime_.random; }
  Clock& get_clock() const { return runtime_.clock; }
  const pb::SiteSettings& get_settings() const { return view_.get_settings(); }
  Duration get_failure_timeout() const { return view_.get_failure_timeout(); }
  ShardLeader& get_leader() const { return *leader_; }
  const std::shared_ptr<ShardLeader>& get_leader_pointer() const { return leader_; }
  ShardId get_shard_id() const { return leader_->get_shard_id(); }
  // Unlike an epoch, it is not used again after a rollback of the site. Never 0.
  std::uint64_t get_leadership_id() const { return leadership_id_; }
  const KeyValueReader& get_state() const { return leader_->get_state(); }
  // The role that the next command will be applied with.
  pb::SiteRole get_role() const;
  // The format that the next command will be applied with. A predecessor may have had a newer map.
  std::uint32_t get_format_version() const {
    return std::max(view_.get_format_version(), initial_shard_.format_version());
  }
  std::uint64_t get_shard_clock_ns() const;

  pb::ShardRecord read_shard() const;
  std::optional<pb::DatasetRecord> read_dataset(std::string_view path) const;
  bool is_staging_dataset(std::string_view path) const;
  std::optional<pb::SegmentRecord> read_segment(std::uint64_t segment_id) const;
  // kNotLeader if the leadership has ended, so that what was read must not be used.
  Status check_active() const;
  // kInvalidArgument unless `dataset_path` is a valid path of a dataset of this shard.
  Status check_dataset_path(std::string_view dataset_path) const;

  void report_read(const Principal& principal, std::string_view dataset_path) const;
  // Precedes each bounded piece of work of a read that users may call, and follows its read check. Fails if the
  // leadership has ended or the caller no longer waits.
  Task<Status> wait_for_read_turn(const CallContext& call, ReadClass read_class,
                                  ReadScheduler::Position position = ReadScheduler::Position::kBack) const;
  bool has_waiting_scans() const { return read_scheduler_.has_waiting_reads(ReadClass::kScan); }

  // Commits the operations in order, in as few commands as possible, and returns one outcome for each.
  Task<Result<std::vector<pb::OperationOutcome>>> submit_operations(std::vector<pb::Operation> operations,
                                                                    CommandPriority priority, Deadline deadline,
                                                                    std::uint64_t key_id = 0);
  // As above, without copying the operations. It appends the outcomes to `outcomes`, which may be on an arena.
  Task<Status> commit_operations(std::span<pb::Operation* const> operations, CommandPriority priority,
                                 Deadline deadline, std::uint64_t key_id, pb::CommandOutcome& outcomes);
  // As submit_operations(), and returns a failure of the operation as the error.
  Task<Result<pb::OperationOutcome>> submit_operation(pb::Operation operation, CommandPriority priority,
                                                      Deadline deadline, std::uint64_t key_id = 0);

  Task<Status> wait_for_map_version(std::uint64_t min_map_version, Deadline deadline);
  // These return false at the deadline, and at the end of the leadership.
  Task<bool> wait_for_dataset_change(std::string dataset_path, Deadline deadline);
  Task<bool> wait_for_new_backlog(Deadline deadline);
  void notify_dataset_waiters(std::string_view dataset_path);
  // Wakes the waiters concerned and restarts the leases of the changed drafts.
  void record_effects(const CommandEffects& effects);
  void end_session();

  std::map<std::uint64_t, OpenSegmentState> open_segments;
  std::optional<std::uint64_t> minimum_segment_serial;  // Chosen at the first creation of a segment.
  std::set<std::string> datasets_in_creation;
  std::map<std::uint64_t, TimePoint> draft_renewal_times;
  // By staged id and version. A reader of the newest version has UINT64_MAX.
  std::map<std::pair<std::uint64_t, std::uint64_t>, TimePoint> read_renewal_times;
  std::map<std::uint64_t, EntryAudit> entry_audits;  // By dataset id.
  // Those that have lost dataset records. Unset until audit_dataset_entries() first needs them.
  std::optional<std::set<std::string, std::less<>>> truncated_beamlines;
  EventCursor loss_backfill_cursor;
  FollowerPacer follower_pacer;
  DeletionPacer deletion_pacer;
  ProposalUsageCache proposal_usage;
  DraftUsageCache draft_usage;
  SealedDrafts sealed_drafts;
  MoveIndex move_index;
  LostSegments lost_segments;
  ShortSegments short_segments;
  DivergedBacklogCache diverged_backlog;
  pb::CrowdingSummary crowding;
  std::uint64_t crowded_placement_count = 0;  // Of new segments and moved chunks, in this leadership.

 private:
  struct DatasetWaiters {
    Condition condition;
    std::size_t waiter_count = 0;
  };

  pb::MetadataCommand make_command(std::uint64_t key_id) const;
  Task<bool> wait_while_active(Condition& condition, Deadline deadline);

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  KeyRing& key_ring_;
  std::shared_ptr<ShardLeader> leader_;
  const ReadObserver& read_observer_;
  const ProposalTable& proposal_table_;
  ReadScheduler& read_scheduler_;
  HistoryGate& history_gate_;
  pb::ShardRecord initial_shard_;
  TimePoint start_time_;
  std::uint64_t leadership_id_;
  bool has_ended_ = false;
  std::map<std::string, DatasetWaiters, std::less<>> dataset_waiters_;
  Condition backlog_condition_;
};

}  // namespace paldera::metadata
