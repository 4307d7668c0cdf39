#include "metadata/service/lost_segments.h"

#include <algorithm>

namespace paldera::metadata {
namespace {

constexpr std::string_view kSchedulerKey = "/lost-segments";  // Not the name of an access key.
// Well below the default operation_timeout, because a client's other mutations wait with the one that is checked.
constexpr Duration kServerReturnTimeout = 20s;

}  // namespace

std::set<std::uint32_t> list_dead_servers(const ClusterView& view) {
  std::set<std::uint32_t> server_ids;
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.state() == pb::SERVER_STATE_DOWN && server.mode() == pb::SERVER_MODE_EVACUATING)
      server_ids.insert(server.server_id());
  }
  return server_ids;
}

bool needs_restore(const pb::Segment& segment, const ClusterView& view) {
  const bool has_damage = std::ranges::any_of(segment.chunks(), &pb::ChunkLocation::is_damaged);
  const std::set<std::uint32_t> dead_ids = list_dead_servers(view);
  const auto missing_count = std::ranges::count_if(segment.chunks(), [&](const pb::ChunkLocation& chunk) {
    return chunk.is_damaged() || dead_ids.contains(chunk.server_id()) ||
           (has_damage && view.is_server_down(ServerId{chunk.server_id()}));
  });
  return missing_count > view.get_settings().parity_chunk_count();
}

bool is_lost_permanently(const pb::Segment& segment, const ClusterView& view) {
  const std::set<std::uint32_t> dead_ids = list_dead_servers(view);
  const auto missing_count = std::ranges::count_if(segment.chunks(), [&](const pb::ChunkLocation& chunk) {
    return chunk.is_damaged() || dead_ids.contains(chunk.server_id());
  });
  return missing_count > view.get_settings().parity_chunk_count();
}

bool LostSegments::may_servers_return() const { return clock_.get_time() < server_state_time_ + kServerReturnTimeout; }

Task<void> LostSegments::run_scans(const KeyValueReader& state) {
  const std::string prefix = make_key(Table::kDamagedSegment);
  while (true) {
    update_server_states();
    if (scanned_version_ == server_state_version_) {
      co_await view_.get_map_change_condition().wait();
      continue;
    }
    const std::uint64_t version = server_state_version_;
    for (std::string cursor = prefix; !cursor.empty();) {
      std::vector<std::uint64_t> segment_ids;
      scan_prefix(state, prefix, cursor, [&](std::string_view key, std::string_view) {
        segment_ids.push_back(take_key_integer(key));
        return segment_ids.size() < kTurnKeyCount;
      });
      for (const std::uint64_t segment_id : segment_ids) {
        if (const auto record = read_record<pb::SegmentRecord>(state, make_key(Table::kSegment, segment_id))) {
          record_segment(*record);
        }
      }
      if (segment_ids.size() < kTurnKeyCount) break;
      cursor = make_key(Table::kDamagedSegment, segment_ids.back() + 1);
      co_await read_scheduler_.wait_for_turn(ReadClass::kScan, kSchedulerKey);
    }
    scanned_version_ = version;
  }
}

void LostSegments::record_effects(const CommandEffects& effects) {
  if (effects.damaged_segments.empty()) return;
  update_server_states();
  for (const pb::SegmentRecord& record : effects.damaged_segments) record_segment(record);
}

bool LostSegments::may_have_lost_segment(const std::string& dataset_path) {
  update_server_states();
  // With more than m dead servers, a segment without a damaged chunk can be lost too.
  return scanned_version_ != server_state_version_ || segment_ids_.contains(dataset_path) ||
         dead_server_ids_.size() > view_.get_settings().parity_chunk_count();
}

void LostSegments::update_server_states() {
  const pb::ClusterMap& map = view_.get_map();
  if (std::exchange(map_version_, map.version()) == map.version()) return;
  std::set<std::uint32_t> down_ids;
  for (const pb::ServerInfo& server : map.servers()) {
    if (view_.is_server_down(ServerId{server.server_id()})) down_ids.insert(server.server_id());
  }
  std::set<std::uint32_t> dead_ids = list_dead_servers(view_);
  if (down_ids != down_server_ids_ || dead_ids != dead_server_ids_) {
    ++server_state_version_;
    server_state_time_ = clock_.get_time();
  }
  down_server_ids_ = std::move(down_ids);
  dead_server_ids_ = std::move(dead_ids);
}

void LostSegments::record_segment(const pb::SegmentRecord& record) {
  const pb::Segment& segment = record.segment();
  if (std::ranges::any_of(segment.chunks(), &pb::ChunkLocation::is_damaged) && needs_restore(segment, view_)) {
    segment_ids_[record.dataset_path()].insert(segment.segment_id());
  } else if (const auto dataset = segment_ids_.find(record.dataset_path()); dataset != segment_ids_.end()) {
    dataset->second.erase(segment.segment_id());
    if (dataset->second.empty()) segment_ids_.erase(dataset);
  }
}

}  // namespace paldera::metadata
