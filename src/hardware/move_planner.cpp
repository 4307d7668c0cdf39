#include "hardware/move_planner.h"

#include <algorithm>
#include <climits>

#include "manager/admission/tier_levels.h"
#include "rpc/conversions.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

// Moves in flight.
constexpr int kEvacuationsPerSource = 4;
constexpr int kSpreadingMovesPerSource = 2;
constexpr int kRebalancingMovesPerSource = 1;
constexpr int kMovesPerDestinationServer = 12;
// Leaves the rest of a disk to drain and repair.
constexpr double kMaxDestinationFill = 0.95;
// A disk allocates units of at most this fraction of a chunk, and at least this size.
constexpr std::uint64_t kUnitsPerChunk = 64;
constexpr std::uint64_t kMinUnitBytes = 8 * kKiB;
constexpr Duration kReportDelayPerServer = 10ms;

}  // namespace

void MovePlanner::update_hardware(const pb::ClusterMap& map, const std::map<DeviceId, DeviceStatistics>& statistics,
                                  bool may_rebalance, TimePoint now) {
  parity_chunk_count_ = map.settings().parity_chunk_count();
  chunk_size_bytes_ = map.settings().chunk_size_bytes();
  report_delay_ = 2 * Duration(map.settings().failure_timeout_ns()) + kReportDelayPerServer * map.servers_size();
  now_ = now;
  domains_ = FailureDomains(map);
  for (; !finished_moves_.empty() && finished_moves_.front().report_time <= now; finished_moves_.pop_front()) {
    const FinishedMove& move = finished_moves_.front();
    record_transfer(move.source_id, move.destination_id, -move.stored_bytes);
  }
  index_devices(map, statistics);
  source_servers_ = evacuation_sources_;
  find_imbalance(may_rebalance);
}

void MovePlanner::index_devices(const pb::ClusterMap& map, const std::map<DeviceId, DeviceStatistics>& statistics) {
  disks_.clear();
  down_servers_.clear();
  evacuating_servers_.clear();
  evacuating_devices_.clear();
  evacuation_sources_.clear();
  evacuation_bytes_ = 0;
  for (const pb::ServerInfo& server : map.servers()) {
    const ServerId server_id{server.server_id()};
    // Repair rebuilds the chunks of a server that is down.
    if (server.state() == pb::SERVER_STATE_DOWN) {
      down_servers_.insert(server_id);
      continue;
    }
    const bool is_server_evacuating = server.mode() == pb::SERVER_MODE_EVACUATING;
    if (is_server_evacuating) evacuating_servers_.insert(server_id);
    for (const pb::DeviceInfo& device : server.devices()) {
      const DeviceId device_id{device.device_id()};
      const auto report = statistics.find(device_id);
      if (device.is_failed() || report == statistics.end()) continue;
      if (is_server_evacuating || is_device_marked_for_evacuation(server, device.device_id())) {
        evacuating_devices_.insert(device_id);
        evacuation_bytes_ += report->second.used_bytes;
        if (report->second.chunk_count > 0) evacuation_sources_.insert(server_id);
      } else if (device.tier() == pb::TIER_CAPACITY && !device.is_slow() && device.size_bytes() > 0 &&
                 server.state() == pb::SERVER_STATE_UP && server.mode() == pb::SERVER_MODE_ACTIVE) {
        disks_[device_id] = {server_id, static_cast<double>(device.size_bytes()),
                             static_cast<double>(report->second.used_bytes)};
      }
    }
  }
}

void MovePlanner::find_imbalance(bool may_rebalance) {
  may_rebalance_ = may_rebalance;
  double total_bytes = 0;
  double used_bytes = 0;
  double lowest_fill = 1;
  for (const auto& [device_id, disk] : disks_) {
    total_bytes += disk.size_bytes;
    used_bytes += disk.reported_bytes;
    lowest_fill = std::min(lowest_fill, disk.reported_bytes / disk.size_bytes);
  }
  mean_fill_ = total_bytes > 0 ? used_bytes / total_bytes : 0;
  double deficit_bytes = 0;
  double excess_bytes = 0;
  bool has_source = false;
  for (const auto& [device_id, disk] : disks_) {
    const double fill = disk.reported_bytes / disk.size_bytes;
    deficit_bytes += std::max(0.0, mean_fill_ - kRebalancingTolerance / 2 - fill) * disk.size_bytes;
    excess_bytes += std::max(0.0, fill - mean_fill_ - kRebalancingTolerance / 2) * disk.size_bytes;
    if (fill < mean_fill_ || fill <= lowest_fill + kRebalancingTolerance) continue;
    has_source = true;
    if (may_rebalance) source_servers_.insert(disk.server_id);
  }
  rebalancing_bytes_ = has_source ? static_cast<std::uint64_t>(std::max({deficit_bytes, excess_bytes, 1.0})) : 0;
}

double MovePlanner::compute_min_fill(DeviceId device_id, double added_bytes) {
  const Disk& disk = disks_.at(device_id);
  return (disk.reported_bytes - loads_[device_id].outgoing_bytes + added_bytes) / disk.size_bytes;
}

double MovePlanner::compute_max_fill(DeviceId device_id, double added_bytes) {
  const Disk& disk = disks_.at(device_id);
  return (disk.reported_bytes + loads_[device_id].incoming_bytes + added_bytes) / disk.size_bytes;
}

double MovePlanner::estimate_stored_bytes(std::uint64_t length) const {
  return static_cast<double>(length + std::max(kMinUnitBytes, chunk_size_bytes_ / kUnitsPerChunk));
}

void MovePlanner::record_transfer(DeviceId source_id, DeviceId destination_id, double stored_bytes) {
  loads_[source_id].outgoing_bytes += stored_bytes;
  loads_[destination_id].incoming_bytes += stored_bytes;
}

Spread MovePlanner::make_spread(const pb::Segment& segment) const {
  return make_member_spread(domains_, domains_.get_chunk_limits(), segment.chunks());
}

std::variant<DeviceId, NoMove> MovePlanner::choose_destination(const pb::Segment& segment, ServerId source_id,
                                                               DestinationBounds bounds) {
  std::set<ServerId> occupied_servers;  // I4
  for (const pb::ChunkLocation& chunk : segment.chunks()) {
    if (ServerId{chunk.server_id()} == source_id) continue;
    occupied_servers.insert({ServerId{chunk.server_id()}, ServerId{chunk.repair_server_id()}});
  }
  const Spread spread = make_spread(segment);
  std::variant<DeviceId, NoMove> choice = NoMove::kBlocked;
  double lowest_fill = bounds.max_fill;
  for (const auto& [device_id, disk] : disks_) {
    const double fill = compute_max_fill(device_id, estimate_stored_bytes(segment.length()));
    const DeviceLoad& load = loads_[device_id];
    if (fill > bounds.max_fill || occupied_servers.contains(disk.server_id) || now_ < load.penalty_end) continue;
    const int crowding = spread.get_crowding(disk.server_id, source_id);
    if (crowding < bounds.max_crowding) {
      bounds.max_crowding = crowding;
      choice = NoMove::kBlocked;
      lowest_fill = bounds.max_fill;
    }
    if (crowding > bounds.max_crowding || fill > lowest_fill) continue;
    if (load.destination_count < kMovesPerDestinationDisk &&
        destination_counts_[disk.server_id] < kMovesPerDestinationServer) {
      choice = device_id;
      lowest_fill = fill;
    } else if (!std::holds_alternative<DeviceId>(choice)) {
      choice = NoMove::kBusy;
    }
  }
  return choice;
}

bool MovePlanner::can_move_chunk(const pb::Segment& segment, const pb::ChunkLocation& chunk) const {
  return !chunk.is_damaged() && !down_servers_.contains(ServerId{chunk.server_id()}) &&
         (!segment.is_sealed() || segment.length() > 0) && !moving_segments_.contains(SegmentId{segment.segment_id()});
}

std::variant<ChunkMove, NoMove> MovePlanner::start_move(const pb::Segment& segment, ServerId source_id) {
  const auto chunk = std::ranges::find(segment.chunks(), to_integer(source_id), &pb::ChunkLocation::server_id);
  if (chunk == segment.chunks().end() || !can_move_chunk(segment, *chunk)) return NoMove::kUnnecessary;
  const auto chunk_index = static_cast<int>(chunk - segment.chunks().begin());
  const DeviceId device_id{chunk->device_id()};
  if (evacuating_servers_.contains(source_id) || evacuating_devices_.contains(device_id)) {
    return start_chunk_move(segment, chunk_index, {kMaxDestinationFill, INT_MAX}, kEvacuationsPerSource);
  }
  if (!may_rebalance_ || !disks_.contains(device_id) || compute_min_fill(device_id, 0) < mean_fill_) {
    return NoMove::kUnnecessary;
  }
  // The destination stays emptier than the source, so the chunk never moves back.
  const double stored_bytes = estimate_stored_bytes(segment.length());
  const double max_fill = std::min({kMaxDestinationFill, compute_min_fill(device_id, -stored_bytes),
                                    compute_min_fill(device_id, stored_bytes) - kRebalancingTolerance / 2});
  std::variant<ChunkMove, NoMove> decision = start_chunk_move(
      segment, chunk_index, {max_fill, make_spread(segment).get_crowding(source_id)}, kRebalancingMovesPerSource);
  return has_cause(decision, NoMove::kBlocked) ? NoMove::kUnnecessary : decision;
}

std::variant<ChunkMove, NoMove> MovePlanner::start_spreading_move(const pb::Segment& segment) {
  // A move would seal it under its writer, who would then open the next one with the same choice of servers.
  if (!segment.is_sealed()) return NoMove::kUnnecessary;
  const Spread spread = make_spread(segment);
  std::vector<std::pair<int, int>> crowded_chunks;  // The crowding and index of each.
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const int crowding = spread.get_crowding(ServerId{segment.chunks(index).server_id()});
    if (crowding > 0 && can_move_chunk(segment, segment.chunks(index))) crowded_chunks.emplace_back(crowding, index);
  }
  std::ranges::sort(crowded_chunks, std::greater{});
  NoMove cause = NoMove::kUnnecessary;
  for (const auto& [crowding, index] : crowded_chunks) {
    std::variant<ChunkMove, NoMove> decision =
        start_chunk_move(segment, index, {kMaxDestinationFill, crowding - 1}, kSpreadingMovesPerSource);
    if (std::holds_alternative<ChunkMove>(decision)) return decision;
    if (cause != NoMove::kBusy) cause = std::get<NoMove>(decision);
  }
  return cause;
}

std::variant<ChunkMove, NoMove> MovePlanner::start_chunk_move(const pb::Segment& segment, int chunk_index,
                                                              DestinationBounds bounds, int max_source_move_count) {
  const pb::ChunkLocation& chunk = segment.chunks(chunk_index);
  const SegmentId segment_id{segment.segment_id()};
  const DeviceId device_id{chunk.device_id()};
  const std::variant<DeviceId, NoMove> destination = choose_destination(segment, ServerId{chunk.server_id()}, bounds);
  if (const NoMove* cause = std::get_if<NoMove>(&destination)) return *cause;
  if (loads_[device_id].source_count >= max_source_move_count) return NoMove::kBusy;

  const DeviceId destination_id = std::get<DeviceId>(destination);
  ChunkMove move{disks_.at(destination_id).server_id, device_id, segment.length()};
  *move.request.mutable_chunk_id() =
      to_proto(ChunkId{segment_id, static_cast<std::uint32_t>(chunk_index), chunk.generation()});
  move.request.set_device_id(to_integer(destination_id));
  // A repair has a margin below m, so each disk serves every repair first.
  move.request.set_margin(parity_chunk_count_);
  move.request.set_is_move(true);
  moving_segments_.insert(segment_id);
  ++loads_[device_id].source_count;
  ++loads_[destination_id].destination_count;
  ++destination_counts_[move.destination_server_id];
  record_transfer(device_id, destination_id, estimate_stored_bytes(segment.length()));
  return move;
}

void MovePlanner::finish_move(const ChunkMove& move, const Status& outcome, TimePoint now) {
  const DeviceId destination_id{move.request.device_id()};
  moving_segments_.erase(SegmentId{move.request.chunk_id().segment_id()});
  --loads_[move.source_device_id].source_count;
  --loads_[destination_id].destination_count;
  --destination_counts_[move.destination_server_id];
  const double stored_bytes = estimate_stored_bytes(move.length);
  if (outcome.is_ok()) {
    finished_moves_.push_back({now + report_delay_, move.source_device_id, destination_id, stored_bytes});
    return;
  }
  record_transfer(move.source_device_id, destination_id, -stored_bytes);
  if (!outcome.has_error(ErrorCode::kConflict)) loads_[destination_id].penalty_end = now + report_delay_;
}

}  // namespace paldera
