#pragma once

#include <optional>
#include <set>

#include "io/clock.h"
#include "repair/repair_scheduler.h"
#include "repair/segment_queries.h"
#include "topology/cluster_view.h"

namespace paldera {

// Feeds the scheduler with the degraded segments of one shard. It lists the damaged segments when the shard's damage
// version or the hardware changes, and the segments of each server that is not up.
class ShardScanner {
 public:
  // `scheduler_changed` is notified after every update of `scheduler`.
  ShardScanner(Clock& clock, ClusterView& view, ShardRouter& router, ShardId shard_id, RepairScheduler& scheduler,
               Condition& scheduler_changed);

  Task<void> run_loop();

  void set_damage_version(std::uint64_t damage_version);
  // `server_ids` are the servers whose chunks do not count as protection.
  void handle_hardware_change(const std::set<ServerId>& server_ids);
  // Reads the segment again, because a repair found that the scheduler's copy may be out of date.
  void request_refresh(SegmentId segment_id);

  // False from a hardware change, or the start of this manager, until the scheduler knows its effect on the shard.
  bool is_examined() const { return examined_change_count_ == change_count_; }

 private:
  bool needs_damage_listing() const;
  Deadline get_refresh_time() const;
  Task<Status> run_step();
  Task<Status> list_damaged_segments();
  Task<Status> list_server_page();
  Task<Status> list_packed_page();
  void advance_cursor(ServerId server_id, SegmentId start_after, SegmentId next_start_after, bool is_complete);
  Task<Status> refresh_segments();
  void update_scheduler(const google::protobuf::RepeatedPtrField<pb::Segment>& segments);

  Clock& clock_;
  ClusterView& view_;
  SegmentQueries queries_;
  ShardId shard_id_;
  RepairScheduler& scheduler_;
  Condition& scheduler_changed_;

  std::optional<std::uint64_t> damage_version_;
  std::optional<std::uint64_t> listed_damage_version_;
  std::uint64_t change_count_ = 1;
  std::uint64_t listed_change_count_ = 0;
  std::uint64_t examined_change_count_ = 0;
  std::map<ServerId, SegmentId> server_cursors_;  // For each server that is not up: the last segment listed.
  std::set<ServerId> unlisted_servers_;           // Those with segments past their cursor, perhaps.
  bool was_page_full_ = false;
  std::set<SegmentId> stale_segments_;
  TimePoint last_refresh_time_;
  Condition work_available_;
};

}  // namespace paldera
