#include "metadata/service/open_segment_limits.h"

#include <algorithm>

#include "topology/server_loads.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxOpenSegmentsPerShard = 16384;
// Fractions of the limit of the shard or of flash. Chunks that have data are sealed early from half of flash on, so
// only empty ones keep flash above these levels.
constexpr double kShareLevel = 0.6;
constexpr double kExcessSealLevel = 0.8;
// A key that uses its share in every shard has this part of the site's limit.
constexpr std::size_t kShareDivisor = 10;
constexpr std::size_t kMinShareCount = 16;

struct OpenSegmentUsage {
  double level = 0;
  std::size_t share_count = 0;
  std::size_t shard_limit = kMaxOpenSegmentsPerShard;  // The shard's part of the lower limit.
};

OpenSegmentUsage compute_usage(const ShardSession& session) {
  OpenSegmentUsage usage{static_cast<double>(session.open_segments.size()) / kMaxOpenSegmentsPerShard,
                         kMaxOpenSegmentsPerShard / kShareDivisor};
  std::uint64_t chunk_limit = 0;
  std::uint64_t open_chunk_count = 0;
  for (const pb::ServerLoad* load : list_live_server_loads(session.get_view())) {
    if (load->flash_chunk_limit() == 0) continue;  // It has no working flash, or runs an earlier version.
    chunk_limit += load->flash_chunk_limit();
    open_chunk_count += load->open_chunk_count();
  }
  if (chunk_limit == 0) return usage;
  const double flash_level = static_cast<double>(open_chunk_count) / static_cast<double>(chunk_limit);
  if (flash_level < kShareLevel) return usage;
  const pb::SiteSettings& settings = session.get_settings();
  const std::size_t segment_limit = chunk_limit / (settings.data_chunk_count() + settings.parity_chunk_count());
  return {std::max(usage.level, flash_level),
          std::clamp(segment_limit / settings.shard_count() / kShareDivisor, kMinShareCount, usage.share_count),
          std::min(usage.shard_limit, segment_limit / settings.shard_count())};
}

std::uint64_t load_key_id(const ShardSession& session, std::uint64_t segment_id, OpenSegmentState& state) {
  if (!state.key_id) state.key_id = session.read_segment(segment_id).value_or(pb::SegmentRecord{}).key_id();
  return *state.key_id;
}

// Several keys can fill the shard within their shares. Returns the largest share, of at least 1, with which the keys
// that have several segments stay below kShareLevel together.
std::size_t compute_reduced_share(const OpenSegmentUsage& usage,
                                  const std::map<std::uint64_t, std::size_t>& segment_counts) {
  std::size_t available_count =
      std::max(usage.share_count, static_cast<std::size_t>(kShareLevel * static_cast<double>(usage.shard_limit)));
  std::vector<std::size_t> counts;
  for (const auto& [key_id, count] : segment_counts) {
    if (count > 1) counts.push_back(std::min(count, usage.share_count));
  }
  std::ranges::sort(counts);
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const std::size_t equal_count = available_count / (counts.size() - index);
    if (counts[index] > equal_count) return std::max<std::size_t>(equal_count, 1);
    available_count -= counts[index];
  }
  return usage.share_count;
}

}  // namespace

Status check_open_segment_limits(ShardSession& session, std::uint64_t key_id) {
  if (session.open_segments.size() >= kMaxOpenSegmentsPerShard) {
    return make_error(ErrorCode::kUnavailable, "the shard has {} open segments", session.open_segments.size());
  }
  if (session.open_segments.size() < kMinShareCount || key_id == compute_key_id(kServerAccessKey)) return {};
  const OpenSegmentUsage usage = compute_usage(session);
  if (usage.level < kShareLevel) return {};
  std::size_t segment_count = 0;
  for (auto& [segment_id, state] : session.open_segments) {
    if (load_key_id(session, segment_id, state) != key_id || ++segment_count < usage.share_count) continue;
    return make_error(ErrorCode::kUnavailable,
                      "{:.0f}% of the possible open segments are in use, and this access key has its share of {} in "
                      "shard {}",
                      100 * usage.level, usage.share_count, session.get_shard_id());
  }
  return {};
}

std::vector<std::uint64_t> list_excess_segments(ShardSession& session) {
  if (session.open_segments.size() <= kMinShareCount) return {};
  const OpenSegmentUsage usage = compute_usage(session);
  if (usage.level < kExcessSealLevel) return {};
  const std::uint64_t server_key_id = compute_key_id(kServerAccessKey);
  std::map<std::uint64_t, std::size_t> segment_counts;  // By key id.
  for (auto& [segment_id, state] : session.open_segments) {
    if (const std::uint64_t key_id = load_key_id(session, segment_id, state); key_id != server_key_id) {
      ++segment_counts[key_id];
    }
  }
  const std::size_t share_count = compute_reduced_share(usage, segment_counts);
  std::map<std::uint64_t, std::size_t> kept_counts;  // By key id.
  std::vector<std::uint64_t> segment_ids;
  for (const auto& [segment_id, state] : session.open_segments) {
    // The stored part of a partial row would be lost.
    if (++kept_counts[*state.key_id] > share_count && state.key_id != server_key_id && !state.partial_row_time) {
      segment_ids.push_back(segment_id);
    }
  }
  return segment_ids;
}

}  // namespace paldera::metadata
