#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/semaphore.h"
#include "repair/chunk_comparison.h"
#include "repair/quarantine.h"
#include "repair/segment_queries.h"

namespace paldera {

struct ReconcilerContext {
  Runtime runtime;
  ServerId server_id;
  std::uint64_t incarnation;
  ClusterView& view;
  ChunkStore& chunk_store;
  ShardRouter& router;
  std::function<bool(SegmentId)> is_under_repair;
  Quarantine& quarantine;
};

// Keeps one server's data chunks of one shard in agreement with that shard's segment table. It has at most one report
// in flight, and builds each from the present state of the chunk store.
class ShardReconciler {
 public:
  ShardReconciler(const ReconcilerContext& context, ShardId shard_id, Semaphore& comparison_permits);

  Task<void> run_loop();

  void add_changed_chunk(ChunkId chunk_id);
  // Starts a full two-way comparison.
  void request_comparison();
  // Also makes is_reconciled() false until the chunks that were lost with a device are reported.
  void handle_device_change();
  bool is_reconciled() const { return !needs_comparison_ && flushed_change_count_ == device_change_count_; }
  // Deletes those of the chunks that the shard still does not explain, and returns their number.
  Task<Result<std::uint64_t>> release_quarantined_chunks(std::vector<ChunkId> chunk_ids);

 private:
  struct Finding {
    ChunkId chunk_id;
    ChunkVerdict verdict;
    std::uint64_t segment_length = 0;
  };

  void schedule_batch(Duration delay);
  Task<Status> run_step();
  void collect_due_work();
  Task<void> acquire_comparison_permit();
  Task<Status> examine_changed_chunks();
  Task<Status> examine_chunks(const std::vector<ChunkId>& chunk_ids);
  Task<Status> compare_next_page();
  Task<Status> examine_unlisted_chunks(SegmentId first_id, SegmentId last_id, const std::set<ChunkId>& listed_chunks);
  void finish_comparison();
  Finding evaluate_chunk(ChunkId chunk_id, const pb::Segment* segment, bool is_segment_removed);
  Task<Result<std::vector<Finding>>> evaluate_chunks(const std::vector<ChunkId>& chunk_ids);
  Task<Status> apply_findings(std::vector<Finding> findings);
  Task<Status> apply_action(Finding finding);
  Task<Status> send_reports(pb::ReportChunks::Request request);
  void update_quarantine(const Finding& finding);
  void recheck_later(ChunkId chunk_id);

  const ReconcilerContext& context_;
  Clock& clock_;
  ShardId shard_id_;
  SegmentQueries queries_;
  std::size_t page_size_;

  std::set<ChunkId> changed_chunks_;
  Deadline batch_time_ = kNoDeadline;  // When changed_chunks_ is due.
  std::set<ChunkId> recheck_chunks_;
  std::set<ChunkId> absent_chunks_;  // Were absent when they last entered recheck_chunks_.
  Deadline recheck_time_ = kNoDeadline;

  std::optional<SegmentId> comparison_cursor_;  // The last segment compared, while a comparison runs.
  Semaphore& comparison_permits_;
  Semaphore::Permit comparison_permit_;  // Without it, a comparison is suspended.
  std::uint64_t compared_chunk_count_ = 0;
  Deadline comparison_time_;
  bool needs_comparison_ = true;
  std::uint64_t device_change_count_ = 0;
  std::uint64_t flushed_change_count_ = 0;  // The device changes whose lost chunks have been reported.

  std::uint64_t report_serial_ = 0;
  // A report of unknown outcome, perhaps from an earlier process, may still be applied.
  bool has_unresolved_report_ = true;
  Condition work_available_;
  TaskGroup permit_request_;
};

}  // namespace paldera
