#include "repair/chunk_comparison.h"

#include "rpc/conversions.h"

namespace paldera {
namespace {

pb::ReportChunks::Report make_report(const ChunkObservation& observation, const pb::ChunkLocation& location) {
  pb::ReportChunks::Report report;
  *report.mutable_chunk_id() = to_proto(observation.chunk_id);
  report.set_device_id(observation.local_chunk ? to_integer(observation.local_chunk->device_id) : location.device_id());
  report.set_tier(observation.local_chunk ? observation.local_chunk->tier : location.tier());
  return report;
}

ChunkVerdict compare_unusable_chunk(const ChunkObservation& observation, const pb::ChunkLocation& location) {
  const pb::Segment& segment = *observation.segment;
  pb::ReportChunks::Report report = make_report(observation, location);
  if (segment.length() > 0) {
    const bool has_drained = report.tier() == pb::TIER_CAPACITY && location.tier() == pb::TIER_FLASH;
    // Only a sealed chunk drains, and repair does not replace the chunks of a segment that it cannot decode.
    const bool needs_seal = segment.is_sealed() && observation.local_chunk && !observation.local_chunk->is_sealed;
    const ChunkAction action = needs_seal ? ChunkAction::kSeal : ChunkAction::kNone;
    if (location.is_damaged() && !has_drained) return {action};
    report.set_is_damaged(true);
    return {action, report};
  }
  if (segment.is_sealed()) return {};
  // The leader commits a segment before it creates the chunks, so this one may be about to appear. It may also have
  // been lost with rows whose commit is still in flight: only the length after sealing shows whether data is missing.
  const bool may_be_in_creation =
      !observation.local_chunk && location.device_id() == 0 && !observation.was_absent_before;
  if (may_be_in_creation) return {ChunkAction::kRecheckLater};
  report.set_seals_segment(true);
  return {ChunkAction::kRecheckLater, report};
}

ChunkVerdict compare_referenced_chunk(const ChunkObservation& observation, const pb::ChunkLocation& location) {
  const pb::Segment& segment = *observation.segment;
  const std::optional<LocalChunk>& local = observation.local_chunk;
  if (!local || local->is_damaged || local->length < segment.length())
    return compare_unusable_chunk(observation, location);

  ChunkVerdict verdict;
  if (!local->is_sealed) verdict.action = segment.is_sealed() ? ChunkAction::kSeal : ChunkAction::kRecheckLater;
  pb::ReportChunks::Report report = make_report(observation, location);
  report.set_seals_segment(!segment.is_sealed() && !local->accepts_appends);
  if (report.seals_segment() || location.is_damaged() || report.device_id() != location.device_id() ||
      report.tier() != location.tier()) {
    verdict.report = report;
  }
  return verdict;
}

// It was replaced, or it is that of a repair attempt which was superseded or aborted.
bool is_generation_retired(const pb::ChunkLocation& location, std::uint32_t generation) {
  if (generation <= location.generation()) return generation < location.generation();
  return generation < location.repair_generation() ||
         (generation == location.repair_generation() && location.repair_server_id() == 0);
}

ChunkVerdict compare_unreferenced_chunk(const ChunkObservation& observation, bool is_retired) {
  if (!observation.local_chunk) return {};
  return {is_retired ? ChunkAction::kDelete : ChunkAction::kQuarantine};
}

}  // namespace

ChunkVerdict compare_chunk(const ChunkObservation& observation) {
  const ChunkId& chunk_id = observation.chunk_id;
  if (observation.segment == nullptr) return compare_unreferenced_chunk(observation, observation.is_segment_removed);
  if (chunk_id.index >= static_cast<std::uint32_t>(observation.segment->chunks_size())) {
    return compare_unreferenced_chunk(observation, false);
  }

  const pb::ChunkLocation& location = observation.segment->chunks(static_cast<int>(chunk_id.index));
  const std::uint32_t server_id = to_integer(observation.server_id);
  if (location.generation() == chunk_id.generation && location.server_id() == server_id) {
    return compare_referenced_chunk(observation, location);
  }
  if (location.repair_generation() == chunk_id.generation && location.repair_server_id() == server_id) {
    return {observation.is_under_repair ? ChunkAction::kRecheckLater : ChunkAction::kAbortRepair};
  }
  return compare_unreferenced_chunk(observation, is_generation_retired(location, chunk_id.generation));
}

}  // namespace paldera
