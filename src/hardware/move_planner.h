#pragma once

#include <deque>
#include <map>
#include <set>
#include <variant>

#include "chunkstore/chunk_store.h"
#include "proto/repair.pb.h"
#include "topology/failure_domains.h"

namespace paldera {

// Rebalancing ends when no disk's fill exceeds another's by more than this.
inline constexpr double kRebalancingTolerance = 0.05;

struct ChunkMove {
  ServerId destination_server_id{};
  DeviceId source_device_id{};
  std::uint64_t length = 0;
  pb::RepairChunk::Request request;
};

enum class NoMove {
  kUnnecessary,
  kBusy,     // Ask again after a move has finished.
  kBlocked,  // The chunk must be evacuated or spread, but no disk may take it.
};

inline bool has_cause(const std::variant<ChunkMove, NoMove>& decision, NoMove cause) {
  return std::holds_alternative<NoMove>(decision) && std::get<NoMove>(decision) == cause;
}

// Decides which chunks move, and to which disk: all chunks of evacuating hardware, chunks in crowded hosts and racks,
// and chunks of disks that are fuller than others. A pure state machine: it does no I/O and reads no clock.
class MovePlanner {
 public:
  void update_hardware(const pb::ClusterMap& map, const std::map<DeviceId, DeviceStatistics>& statistics,
                       bool may_rebalance, TimePoint now);

  // The servers whose segments are worth examining.
  const std::set<ServerId>& get_source_servers() const { return source_servers_; }
  bool has_evacuation_work(ServerId server_id) const { return evacuation_sources_.contains(server_id); }
  // Considers the segment's chunk on `source_id`. A returned move counts as running until finish_move().
  std::variant<ChunkMove, NoMove> start_move(const pb::Segment& segment, ServerId source_id);
  // Considers the chunks of a segment that exceeds the limits of a host or rack.
  std::variant<ChunkMove, NoMove> start_spreading_move(const pb::Segment& segment);
  void finish_move(const ChunkMove& move, const Status& outcome, TimePoint now);

  std::size_t get_running_count() const { return moving_segments_.size(); }
  std::uint64_t get_evacuation_bytes() const { return evacuation_bytes_; }
  // Also while rebalancing is not permitted.
  std::uint64_t get_rebalancing_bytes() const { return rebalancing_bytes_; }

 private:
  // A disk that may take chunks.
  struct Disk {
    ServerId server_id{};
    double size_bytes = 0;
    double reported_bytes = 0;
  };
  // The moves that concern one device.
  struct DeviceLoad {
    int source_count = 0;
    int destination_count = 0;
    // Of moves that are running or recent. The device's report may or may not include them.
    double incoming_bytes = 0;
    double outgoing_bytes = 0;
    TimePoint penalty_end{};  // It failed as a destination.
  };
  struct FinishedMove {
    TimePoint report_time;  // By when the devices' reports include it.
    DeviceId source_id{};
    DeviceId destination_id{};
    double stored_bytes = 0;
  };

  void index_devices(const pb::ClusterMap& map, const std::map<DeviceId, DeviceStatistics>& statistics);
  void find_imbalance(bool may_rebalance);
  // Bounds of the fill. A net estimate would count a reported move twice, and then send chunks back.
  double compute_min_fill(DeviceId device_id, double added_bytes);
  double compute_max_fill(DeviceId device_id, double added_bytes);
  double estimate_stored_bytes(std::uint64_t length) const;
  void record_transfer(DeviceId source_id, DeviceId destination_id, double stored_bytes);
  Spread make_spread(const pb::Segment& segment) const;
  bool can_move_chunk(const pb::Segment& segment, const pb::ChunkLocation& chunk) const;
  // Bounds of the destination after the move.
  struct DestinationBounds {
    double max_fill = 0;
    int max_crowding = 0;
  };
  // The emptiest disk of the least crowded servers.
  std::variant<DeviceId, NoMove> choose_destination(const pb::Segment& segment, ServerId source_id,
                                                    DestinationBounds bounds);
  std::variant<ChunkMove, NoMove> start_chunk_move(const pb::Segment& segment, int chunk_index,
                                                   DestinationBounds bounds, int max_source_move_count);

  std::uint32_t parity_chunk_count_ = 0;
  std::uint64_t chunk_size_bytes_ = 0;
  Duration report_delay_{};
  TimePoint now_{};
  bool may_rebalance_ = false;
  double mean_fill_ = 0;
  FailureDomains domains_;
  std::set<ServerId> down_servers_;
  std::map<DeviceId, Disk> disks_;
  std::set<ServerId> evacuating_servers_;
  std::set<DeviceId> evacuating_devices_;
  std::set<ServerId> evacuation_sources_;
  std::set<ServerId> source_servers_;
  std::uint64_t evacuation_bytes_ = 0;
  std::uint64_t rebalancing_bytes_ = 0;

  std::map<DeviceId, DeviceLoad> loads_;
  std::map<ServerId, int> destination_counts_;
  std::set<SegmentId> moving_segments_;
  std::deque<FinishedMove> finished_moves_;
};

}  // namespace paldera
