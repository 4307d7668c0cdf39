#include "repair/repair_planner.h"

#include <algorithm>
#include <climits>
#include <tuple>

namespace paldera {
namespace {

using Device = RepairResources::Device;
using Server = RepairResources::Server;

constexpr std::uint64_t kInFlightWeight = 3;

bool is_chunk_missing(const TrackedChunk& chunk, const Server& server) {
  return chunk.is_damaged || server.state == pb::SERVER_STATE_DOWN;
}

// A damaged chunk on a working device still serves its intact ranges.
bool may_serve_reads(const RepairResources& resources, const TrackedChunk& chunk) {
  return resources.get_device_server(chunk.device_index).state != pb::SERVER_STATE_DOWN &&
         (!chunk.is_damaged || resources.get_device(chunk.device_index).is_attached);
}

// An evacuating server gets no grace period.
TimePoint get_grace_start(const Server& server) {
  return server.mode == pb::SERVER_MODE_EVACUATING ? TimePoint::min() : server.down_since;
}

bool is_chunk_due(const TrackedChunk& chunk, const Server& server, TimePoint grace_cutoff) {
  return chunk.is_damaged || (server.state == pb::SERVER_STATE_DOWN && get_grace_start(server) <= grace_cutoff);
}

bool is_device_saturated(const RepairOptions& options, const Device& device, std::uint32_t priority) {
  const int limit = device.health.tier == pb::TIER_FLASH ? options.tasks_per_flash_device : options.tasks_per_disk;
  return device.load.get_task_count(priority) >= limit;
}

// Repairs in flight keep the queues even; the bytes assigned so far keep the totals even.
std::uint64_t get_read_cost(const Device& device, std::uint32_t priority, std::uint64_t length) {
  if (device.health.tier == pb::TIER_FLASH) return 0;
  return device.read_bytes +
         kInFlightWeight * length * static_cast<std::uint64_t>(device.load.get_task_count(priority));
}

// Empty if the sources are saturated.
std::vector<std::uint32_t> choose_sources(const RepairOptions& options, const RepairResources& resources,
                                          const TrackedSegment& segment, std::uint32_t priority) {
  struct Candidate {
    bool is_suspect;
    bool is_saturated;
    bool is_slow;
    std::uint64_t cost;
    std::uint32_t index;

    auto operator<=>(const Candidate&) const = default;
  };
  boost::container::small_vector<Candidate, 16> candidates;
  for (std::uint32_t index = 0; index < segment.chunks.size(); ++index) {
    const TrackedChunk& chunk = segment.chunks[index];
    if (is_chunk_missing(chunk, resources.get_device_server(chunk.device_index))) continue;
    const Device& device = resources.get_device(chunk.device_index);
    candidates.push_back({.is_suspect = chunk.has_failed_read || device.health.is_failed,
                          .is_saturated = is_device_saturated(options, device, priority),
                          .is_slow = device.health.is_slow,
                          .cost = get_read_cost(device, priority, segment.length),
                          .index = index});
  }
  if (options.policy == RepairPolicy::kMarginFirst) std::sort(candidates.begin(), candidates.end());
  for (std::uint32_t index = 0; index < segment.chunks.size() && candidates.size() < options.data_chunk_count;
       ++index) {
    const TrackedChunk& chunk = segment.chunks[index];
    if (!chunk.is_damaged || !may_serve_reads(resources, chunk)) continue;
    candidates.push_back(
        {.is_saturated = is_device_saturated(options, resources.get_device(chunk.device_index), priority),
         .index = index});
  }
  if (candidates.size() < options.data_chunk_count ||
      std::any_of(candidates.begin(), candidates.begin() + options.data_chunk_count,
                  [](const Candidate& candidate) { return candidate.is_saturated; })) {
    return {};
  }
  std::vector<std::uint32_t> indexes;
  for (const Candidate& candidate : candidates) indexes.push_back(candidate.index);
  return indexes;
}

// Returns the chunk to rebuild if `server` is the destination, or nothing if that would break I4.
std::optional<std::uint32_t> choose_chunk(const RepairResources& resources, const TrackedSegment& segment,
                                          const Server& server, TimePoint grace_cutoff) {
  std::optional<std::uint32_t> chosen_index;
  for (std::uint32_t index = 0; index < segment.chunks.size(); ++index) {
    const TrackedChunk& chunk = segment.chunks[index];
    const Server& holder = resources.get_device_server(chunk.device_index);
    const bool is_due = is_chunk_due(chunk, holder, grace_cutoff);
    if (&holder == &server) return is_due ? std::optional(index) : std::nullopt;
    if (!is_due || (chosen_index && chosen_index == segment.preferred_index)) continue;
    // A damaged chunk goes first, because a server that is down may return with its chunk.
    if (!chosen_index || index == segment.preferred_index ||
        chunk.is_damaged > segment.chunks[*chosen_index].is_damaged) {
      chosen_index = index;
    }
  }
  return chosen_index;
}

std::uint32_t choose_destination_device(const RepairResources& resources, const Server& server,
                                        std::uint32_t priority) {
  return *std::ranges::min_element(server.writable_devices, {}, [&](std::uint32_t device_index) {
    const Device& device = resources.get_device(device_index);
    return std::tuple(device.health.is_slow, device.load.get_task_count(priority),
                      device.read_bytes + device.written_bytes);
  });
}

// The domains of a segment's chunks. Unavailable ones count too, because they may return.
class DestinationCrowding {
 public:
  DestinationCrowding(const RepairResources& resources, const TrackedSegment& segment)
      : resources_(resources),
        segment_(segment),
        spread_(resources.get_domains(), resources.get_domains().get_chunk_limits()) {
    for (const TrackedChunk& chunk : segment.chunks) {
      spread_.add_member(resources.get_device_server(chunk.device_index).server_id);
    }
  }

  int get_crowding(const Server& destination, std::uint32_t chunk_index) const {
    const Server& holder = resources_.get_device_server(segment_.chunks[chunk_index].device_index);
    return spread_.get_crowding(destination.server_id, holder.server_id);
  }

  // Includes busy destinations, which are worth waiting for, but not the one that failed last.
  int find_min_crowding(TimePoint grace_cutoff) const {
    int min_crowding = resources_.get_domains().has_shared_domains() ? INT_MAX : 0;
    for (const Server& server : resources_.get_servers()) {
      if (min_crowding == 0) break;
      if (server.writable_devices.empty() || server.server_id == segment_.failed_destination) continue;
      const std::optional<std::uint32_t> chunk_index = choose_chunk(resources_, segment_, server, grace_cutoff);
      if (chunk_index) min_crowding = std::min(min_crowding, get_crowding(server, *chunk_index));
    }
    return min_crowding;
  }

 private:
  const RepairResources& resources_;
  const TrackedSegment& segment_;
  Spread spread_;
};

void assess_domain_loss(const RepairResources& resources, const TrackedSegment& segment,
                        SegmentAssessment& assessment) {
  int host_chunk_count = 1;
  int rack_chunk_count = 1;
  if (resources.get_domains().has_shared_domains()) {
    boost::container::small_vector<DomainLocation, 16> locations;
    for (const TrackedChunk& chunk : segment.chunks) {
      const Server& server = resources.get_device_server(chunk.device_index);
      if (!chunk.is_damaged && server.state == pb::SERVER_STATE_UP) locations.push_back(server.location);
    }
    host_chunk_count = count_largest_domain({locations.data(), locations.size()}, &DomainLocation::host_index);
    rack_chunk_count = count_largest_domain({locations.data(), locations.size()}, &DomainLocation::rack_index);
  }
  assessment.host_margin = static_cast<std::int8_t>(assessment.margin - host_chunk_count);
  assessment.rack_margin = static_cast<std::int8_t>(assessment.margin - rack_chunk_count);
}

}  // namespace

Duration get_grace_period(const RepairOptions& options, int missing_count) {
  const auto parity_count = static_cast<int>(options.parity_chunk_count);
  const int margin = parity_count - missing_count;
  if (missing_count <= 1) return options.grace_period;
  if (margin <= 1) return Duration::zero();
  return options.grace_period / (parity_count - 2) * (margin - 1);
}

SegmentAssessment assess_segment(const RepairOptions& options, const RepairResources& resources,
                                 const TrackedSegment& segment, TimePoint now) {
  int missing_count = 0;
  int unverified_count = 0;
  std::size_t destination_member_count = 0;
  bool has_damage = false;
  bool awaits_maintenance = false;
  bool can_rebuild_in_place = false;
  TimePoint earliest_down_time = TimePoint::max();
  for (const TrackedChunk& chunk : segment.chunks) {
    const Server& server = resources.get_device_server(chunk.device_index);
    destination_member_count += server.writable_devices.empty() ? 0 : 1;
    if (chunk.is_damaged) {
      ++missing_count;
      has_damage = true;
      can_rebuild_in_place |= !server.writable_devices.empty();
    } else if (server.state == pb::SERVER_STATE_DOWN) {
      ++missing_count;
      earliest_down_time = std::min(earliest_down_time, get_grace_start(server));
      awaits_maintenance |= server.mode == pb::SERVER_MODE_MAINTENANCE;
    } else if (server.state == pb::SERVER_STATE_RECONCILING) {
      ++unverified_count;
    }
  }

  const auto parity_count = static_cast<int>(options.parity_chunk_count);
  SegmentAssessment assessment{.margin = static_cast<std::int16_t>(parity_count - missing_count - unverified_count),
                               .missing_count = static_cast<std::int16_t>(missing_count)};
  assess_domain_loss(resources, segment, assessment);
  const bool has_destination = can_rebuild_in_place || destination_member_count < resources.get_destination_count();
  if (missing_count + unverified_count == 0) {
    assessment.condition = SegmentCondition::kHealthy;
  } else if (missing_count > parity_count) {
    assessment.condition = SegmentCondition::kLost;
    const auto is_source = [&](const TrackedChunk& chunk) { return may_serve_reads(resources, chunk); };
    assessment.may_be_decodable =
        has_destination && std::ranges::count_if(segment.chunks, is_source) >= options.data_chunk_count;
  } else if ((awaits_maintenance && missing_count == 1) ||
             (!has_damage && earliest_down_time > now - get_grace_period(options, missing_count))) {
    assessment.condition = SegmentCondition::kDeferred;
  } else if (!has_destination) {
    assessment.condition = SegmentCondition::kBlocked;
  } else {
    assessment.condition = SegmentCondition::kRepairable;
  }
  return assessment;
}

std::optional<RepairPlan> plan_repair(const RepairOptions& options, const RepairResources& resources,
                                      const TrackedSegment& segment, std::uint32_t priority, TimePoint now) {
  std::vector<std::uint32_t> source_indexes = choose_sources(options, resources, segment, priority);
  if (source_indexes.empty()) return std::nullopt;
  const auto missing_count = static_cast<int>(segment.chunks.size() - source_indexes.size());
  const TimePoint grace_cutoff = now - get_grace_period(options, missing_count);

  const DestinationCrowding crowding(resources, segment);
  const int min_crowding = crowding.find_min_crowding(grace_cutoff);
  std::optional<RepairPlan> plan;
  std::tuple<bool, bool, bool, int, int> best_cost;
  for (const Server& server : resources.get_servers()) {
    const int server_task_count = server.load.get_task_count(priority);
    // An attempt that is already running adds no load.
    const bool is_new = server.server_id != segment.running_destination;
    if (server.writable_devices.empty() || (is_new && server_task_count >= options.tasks_per_destination)) continue;
    std::tuple cost(is_new, server.server_id == segment.failed_destination, now < server.penalty_end, server_task_count,
                    0);
    if (plan && cost >= best_cost) continue;
    const std::optional<std::uint32_t> chunk_index = choose_chunk(resources, segment, server, grace_cutoff);
    if (!chunk_index || crowding.get_crowding(server, *chunk_index) > min_crowding) continue;
    const std::uint32_t device_index = choose_destination_device(resources, server, priority);
    const Device& device = resources.get_device(device_index);
    std::get<4>(cost) = device.load.get_task_count(priority);
    if ((is_new && is_device_saturated(options, device, priority)) || (plan && cost >= best_cost)) continue;
    best_cost = cost;
    plan = RepairPlan{.chunk_index = *chunk_index, .destination_device_index = device_index};
  }
  if (plan) plan->source_indexes = std::move(source_indexes);
  return plan;
}

}  // namespace paldera
