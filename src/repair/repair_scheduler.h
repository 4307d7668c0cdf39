#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "proto/repair.pb.h"
#include "repair/repair_planner.h"

namespace paldera {

struct RepairTask {
  std::uint64_t task_id = 0;
  ServerId destination_server_id{};
  std::uint64_t length = 0;
  int margin = 0;
  // Of the repairable segments that are still waiting after this one has started.
  std::optional<int> lowest_waiting_margin;
  pb::RepairChunk::Request request;
};

// The segment of a running task has regained protection, for example because a server has finished reconciling.
struct RepairDemotion {
  ServerId destination_server_id{};
  SegmentId segment_id{};
  std::uint32_t margin = 0;
};

struct RepairCounters {
  std::map<int, std::uint64_t> segments_by_margin;  // Degraded segments only; no entry is zero.
  std::map<int, std::uint64_t> segments_by_host_margin;
  std::map<int, std::uint64_t> segments_by_rack_margin;
  std::uint64_t blocked_segment_count = 0;
  std::uint64_t lost_segment_count = 0;
  std::uint64_t remaining_bytes = 0;
  std::uint64_t repaired_bytes = 0;  // Cumulative.
};

// Holds the degraded segments of a site and decides which chunk is rebuilt next, from where and to where (I11).
// A pure state machine: it does no I/O and reads no clock.
class RepairScheduler {
 public:
  explicit RepairScheduler(const RepairOptions& options);
  RepairScheduler(RepairScheduler&&) = delete;

  void update_health(const std::vector<ServerHealth>& servers);
  void set_grace_period(Duration grace_period);
  void update_domains(const FailureDomains& domains);
  // Adds, updates or, if it is healthy or empty, drops the segment. A chunk never goes back to an older generation.
  void update_segment(const pb::Segment& segment, TimePoint now);
  void remove_segment(SegmentId segment_id);

  // Ends backoffs and grace periods, and re-sorts at most `segment_limit` segments. Returns true once the queue is in
  // order; no task starts until then.
  bool update_queue(TimePoint now, std::size_t segment_limit);
  // Empty if nothing is repairable, or if the segments of the lowest margin must wait for a disk or a destination.
  std::optional<RepairTask> start_task(TimePoint now);
  // Ignores a task that was dropped because its destination went down.
  void finish_task(std::uint64_t task_id, const pb::RepairChunk::Response& response, TimePoint now);

  // The lowest margin of the repairs that wait or run, or m-1 if there are none. Those of higher margins are to be
  // suspended. A repair that is stuck or keeps failing does not count, so that it cannot stop the rebuild.
  std::uint32_t get_urgent_margin(TimePoint now) const;
  bool has_waiting_segment(std::uint32_t max_margin) const;
  std::vector<RepairDemotion> take_demotions() { return std::exchange(demotions_, {}); }
  // When update_queue() has work without further input.
  Deadline get_wakeup_time() const;
  const RepairCounters& get_counters() const { return counters_; }
  std::size_t get_running_count() const { return tasks_.size(); }
  std::size_t get_segment_count() const { return entries_.size(); }
  std::uint64_t get_shard_segment_count(ShardId shard_id) const;
  std::vector<SegmentId> list_segments(ShardId shard_id, bool requires_damage) const;

 private:
  using QueueHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Entry : QueueHook {
    SegmentId segment_id{};
    SegmentAssessment assessment;
    std::uint8_t failure_count = 0;
    bool is_backing_off = false;
    bool was_refused = false;   // The destination of the last attempt was full.
    std::uint64_t task_id = 0;  // 0: none is running.
    TrackedSegment segment;
  };
  using EntryMap = std::map<SegmentId, Entry>;
  using Queue = boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>>;

  struct RunningTask {
    SegmentId segment_id{};
    std::uint32_t chunk_index = 0;
    std::uint32_t priority = 0;
    std::vector<std::uint32_t> device_indexes;  // The destination is last.
  };

  void merge_location(TrackedChunk& chunk, const pb::ChunkLocation& location);
  void set_assessment(Entry& entry, SegmentAssessment assessment, std::uint64_t length);
  void add_to_counters(const Entry& entry, std::int64_t count);
  void classify_entry(EntryMap::iterator position, TimePoint now);
  void erase_entry(EntryMap::iterator position);
  void start_sort();
  Deadline find_next_grace_end(TimePoint now) const;
  std::uint32_t get_priority(int margin) const;
  std::size_t get_queue_index(const SegmentAssessment& assessment) const;
  std::uint32_t get_waiting_priority() const;
  RepairTask create_task(Entry& entry, const RepairPlan& plan, std::uint32_t priority, TimePoint now);
  void add_task_load(const RunningTask& task, int task_count);
  void update_running_task(Entry& entry, const SegmentAssessment& previous);
  void set_task_priority(std::uint64_t task_id, std::uint32_t priority);
  void start_backoff(Entry& entry, TimePoint now);

  RepairOptions options_;
  RepairResources resources_;
  // The repairable segments that are waiting: by priority, which is the margin, and then by rack margin.
  std::vector<Queue> queues_;
  EntryMap entries_;
  EntryMap::iterator insertion_hint_ = entries_.end();  // Listings are in the order of the ids.
  std::map<std::uint64_t, RunningTask> tasks_;
  // By priority and task id: until when a running task suspends less urgent ones. The times ascend with the ids.
  std::vector<std::map<std::uint64_t, TimePoint>> precedence_ends_;
  std::vector<TimePoint> retry_precedence_ends_;  // By priority: the same for segments that await a retry.
  std::set<std::pair<TimePoint, SegmentId>> backoffs_;
  std::vector<RepairDemotion> demotions_;
  std::optional<SegmentId> sort_cursor_;
  Deadline next_grace_end_ = kNoDeadline;
  std::uint64_t last_task_id_ = 0;
  RepairCounters counters_;
  std::map<ShardId, std::uint64_t> shard_segment_counts_;
};

}  // namespace paldera
