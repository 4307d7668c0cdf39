#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "metadata/service/read_scheduler.h"
#include "metadata/state/shard_update.h"
#include "topology/cluster_view.h"

namespace paldera::metadata {

// Other servers that are down may return, and a restore could send all their files across the WAN.
std::set<std::uint32_t> list_dead_servers(const ClusterView& view);
// True if the site cannot read the segment, and is not expected to again. A server that is down reports no damage. It
// counts once the segment has other damage, or it is being evacuated.
bool needs_restore(const pb::Segment& segment, const ClusterView& view);
// As needs_restore(), but counts only damaged chunks and dead servers.
bool is_lost_permanently(const pb::Segment& segment, const ClusterView& view);

// A leader's knowledge of the datasets that have a segment for which needs_restore() holds. Normally there is none.
class LostSegments {
 public:
  LostSegments(Clock& clock, ClusterView& view, ReadScheduler& read_scheduler)
      : clock_(clock), view_(view), read_scheduler_(read_scheduler) {}

  // Scans the damaged segments at first, and whenever a server changes its state. Runs until it is cancelled.
  Task<void> run_scans(const KeyValueReader& state);
  void record_effects(const CommandEffects& effects);
  // Also true while a scan is due, so that no commit waits for it.
  bool may_have_lost_segment(const std::string& dataset_path);
  // True shortly after a server has changed its state or the leadership has begun, as after a power failure.
  bool may_servers_return() const;

 private:
  // Invalidates the last scan if the map has other servers down or dead.
  void update_server_states();
  void record_segment(const pb::SegmentRecord& record);

  Clock& clock_;
  ClusterView& view_;
  ReadScheduler& read_scheduler_;
  std::optional<std::uint64_t> map_version_;
  std::set<std::uint32_t> down_server_ids_;
  std::set<std::uint32_t> dead_server_ids_;
  std::uint64_t server_state_version_ = 1;
  TimePoint server_state_time_ = clock_.get_time();
  std::uint64_t scanned_version_ = 0;
  std::map<std::string, std::set<std::uint64_t>> segment_ids_;  // By dataset path. No set is empty.
};

}  // namespace paldera::metadata
