#include "metadata/service/open_segment_pressure.h"

#include <algorithm>
#include <cmath>

#include "topology/server_loads.h"

namespace paldera::metadata {
namespace {

// Fractions of flash in open chunks. Above the first, segments without a writer are sealed.
constexpr double kIdleSealLevel = 0.4;
// Above this, so are the longest of the others. Their writers repeat uncommitted rows in a new segment.
constexpr double kForcedSealLevel = 0.5;
// A writer that fills its segment within this time frees flash by itself.
constexpr Duration kMinSegmentAge = 1s;

}  // namespace

std::vector<std::uint64_t> list_segments_to_seal_early(const ShardSession& session) {
  if (session.open_segments.empty()) return {};
  std::uint64_t total_bytes = 0;
  std::uint64_t open_bytes = 0;
  std::uint64_t open_chunk_count = 0;
  for (const pb::ServerLoad* load : list_live_server_loads(session.get_view())) {
    total_bytes += load->flash_total_bytes();
    open_bytes += load->open_bytes();
    open_chunk_count += load->open_chunk_count();
  }
  if (total_bytes == 0 || open_chunk_count == 0) return {};
  const double open_level = static_cast<double>(open_bytes) / static_cast<double>(total_bytes);
  if (open_level < kIdleSealLevel) return {};

  // open_bytes counts allocated space, so segments that grow at the same rate are all shorter than the mean.
  const std::uint64_t min_forced_length = open_bytes / open_chunk_count / 2;
  const TimePoint now = session.get_clock().get_time();
  std::vector<std::uint64_t> segment_ids;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> candidates;  // Length and segment id.
  for (const auto& [segment_id, state] : session.open_segments) {
    if (state.is_claimed || now - state.open_time < kMinSegmentAge) continue;
    if (!state.has_writer) {
      segment_ids.push_back(segment_id);
    } else if (open_level >= kForcedSealLevel && !state.partial_row_time) {  // A partial row would be lost.
      const std::optional<pb::SegmentRecord> record = session.read_segment(segment_id);
      const std::uint64_t length = record ? record->segment().length() : 0;
      if (length >= min_forced_length) candidates.emplace_back(length, segment_id);
    }
  }
  // Only the excess is sealed, so that the writers do not all open their next segments at once.
  const auto forced_count =
      static_cast<std::size_t>(std::ceil(static_cast<double>(candidates.size()) * (1 - kIdleSealLevel / open_level)));
  std::ranges::sort(candidates, std::greater{});
  for (std::size_t index = 0; index < forced_count; ++index) segment_ids.push_back(candidates[index].second);
  return segment_ids;
}

}  // namespace paldera::metadata
