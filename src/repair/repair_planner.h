#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "repair/repair_resources.h"

// The decisions about one segment: its margin, whether it can be repaired now, and from where to where.
namespace paldera {

enum class RepairPolicy {
  kMarginFirst,
  // The baseline of journal/repair-scheduling.md: first come, first served, from the first k available chunks. It gains
  // nothing and leaves segments near loss for longer, so only the rebuild benchmark selects it.
  kConventional,
};

struct RepairOptions {
  std::uint32_t data_chunk_count = 0;
  std::uint32_t parity_chunk_count = 0;
  Duration grace_period{};
  Duration first_backoff = 250ms;
  RepairPolicy policy = RepairPolicy::kMarginFirst;
  // Repairs in flight for each margin.
  int tasks_per_disk = 8;
  int tasks_per_flash_device = 32;
  int tasks_per_destination = 20;
};

struct TrackedChunk {
  std::uint32_t generation = 0;
  std::uint32_t device_index : 30 = 0;
  std::uint32_t is_damaged : 1 = 0;
  std::uint32_t has_failed_read : 1 = 0;
};

struct TrackedSegment {
  std::uint64_t length = 0;
  boost::container::small_vector<TrackedChunk, 14> chunks;
  ServerId failed_destination{};  // Of the last attempt.
  // May be running an attempt for `preferred_index`, which the next task adopts.
  ServerId running_destination{};
  // While an attempt may still commit, the next one must supersede it by rebuilding the same chunk.
  std::optional<std::uint16_t> preferred_index;
};

enum class SegmentCondition : std::uint8_t {
  kHealthy,
  kRepairable,
  kDeferred,  // Its unavailable chunks are on servers that are reconciling, in maintenance or within their grace
              // period.
  kBlocked,   // No server may take a rebuilt chunk.
  kLost,      // Fewer than k chunks are available.
};

struct SegmentAssessment {
  SegmentCondition condition = SegmentCondition::kHealthy;
  std::int16_t margin = 0;
  // The margin after the loss of the host, or rack, that holds the most of its available chunks.
  std::int8_t host_margin = 0;
  std::int8_t rack_margin = 0;
  std::int16_t missing_count = 0;  // Chunks that are damaged or on a server that is down.
  // Of a lost segment: k chunks are on working devices, so it is decodable if their damage is at different offsets.
  bool may_be_decodable = false;

  bool operator==(const SegmentAssessment&) const = default;
};

struct RepairPlan {
  std::uint32_t chunk_index = 0;
  std::vector<std::uint32_t> source_indexes;  // All available chunks, best first; damaged ones make up k.
  std::uint32_t destination_device_index = 0;
};

// The silence after which a server's chunk is rebuilt: all of options.grace_period if the segment misses nothing else,
// falling linearly to zero at margin 1.
Duration get_grace_period(const RepairOptions& options, int missing_count);

SegmentAssessment assess_segment(const RepairOptions& options, const RepairResources& resources,
                                 const TrackedSegment& segment, TimePoint now);

// For a segment that is repairable or may be decodable. Empty if too many of its sources, or all of the least crowded
// destinations, are at their limit for `priority`.
std::optional<RepairPlan> plan_repair(const RepairOptions& options, const RepairResources& resources,
                                      const TrackedSegment& segment, std::uint32_t priority, TimePoint now);

}  // namespace paldera
