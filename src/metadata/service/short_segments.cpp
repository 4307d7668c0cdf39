#include "metadata/service/short_segments.h"

#include <algorithm>

#include "chunkstore/device_format.h"

namespace paldera::metadata {
namespace {

constexpr std::string_view kSchedulerKey = "/short-segments";  // Not the name of an access key.
// A dataset with this many short segments is merged also while the shard is within its limit.
constexpr std::size_t kMaxDatasetSegmentCount = 32;
constexpr std::size_t kMaxMergeSegmentCount = 256;
// A dataset without a new short segment for this long is merged into one.
constexpr Duration kIdleDuration = 1h;
// A segment within both limits costs little more to rewrite than to create.
constexpr std::uint64_t kMaxTinyRowCount = 16;
constexpr std::uint64_t kMaxTinyLength = 64 * kKiB;
constexpr Duration kMinRetryDelay = 30s;
constexpr Duration kMaxRetryDelay = 24h;

}  // namespace

Task<void> ShortSegments::load_segments(const KeyValueReader& state) {
  const std::string prefix = make_key(Table::kSegment);
  for (std::string cursor = prefix; !cursor.empty();) {
    co_await read_scheduler_.wait_for_turn(ReadClass::kScan, kSchedulerKey);
    std::size_t key_count = 0;
    scan_prefix(state, prefix, std::exchange(cursor, {}), [&](std::string_view key, std::string_view value) {
      if (++key_count > kTurnKeyCount) {
        cursor = prefix + std::string(key);
        return false;
      }
      const auto record = parse_record<pb::SegmentRecord>(value);
      if (record.segment().is_sealed()) record_segment(describe_sealed_segment(record));
      return true;
    });
  }
}

void ShortSegments::record_effects(const CommandEffects& effects) {
  for (const SealedSegmentUsage& usage : effects.sealed_segment_usages) record_segment(usage);
}

void ShortSegments::record_segment(const SealedSegmentUsage& usage) {
  const std::uint64_t unit_size = get_nominal_disk_unit_size(usage.chunk_size_bytes);
  if (usage.length >= unit_size) return;
  const auto position = datasets_.try_emplace(usage.dataset_path).first;
  Dataset& dataset = position->second;
  segment_count_ -= dataset.segments.size();
  if (usage.extent_count == 0) {
    dataset.segments.erase(usage.segment_id);
  } else {
    if (!dataset.segments.contains(usage.segment_id)) dataset.seal_time = clock_.get_time();
    Segment& segment = dataset.segments[usage.segment_id];
    segment.live_length = usage.live_length;
    segment.row_count = usage.extent_count;
    segment.unit_size = unit_size;
  }
  segment_count_ += dataset.segments.size();
  if (dataset.segments.size() > 1) {
    fragmented_paths_.insert(usage.dataset_path);
  } else {
    fragmented_paths_.erase(usage.dataset_path);
  }
  if (dataset.segments.empty()) datasets_.erase(position);
}

std::vector<std::vector<std::uint64_t>> ShortSegments::take_merges(std::uint64_t max_surplus_count,
                                                                   std::size_t max_count) {
  const bool exceeds_surplus_limit = segment_count_ - datasets_.size() > max_surplus_count;
  std::vector<std::vector<std::uint64_t>> merges;
  auto path = fragmented_paths_.upper_bound(last_merged_path_);
  for (std::size_t count = std::min(fragmented_paths_.size(), kTurnKeyCount); count > 0; --count, ++path) {
    if (merges.size() == max_count) break;
    if (path == fragmented_paths_.end()) path = fragmented_paths_.begin();
    last_merged_path_ = *path;
    std::vector<std::uint64_t> segment_ids = take_merge(datasets_.at(*path), exceeds_surplus_limit);
    if (!segment_ids.empty()) merges.push_back(std::move(segment_ids));
  }
  return merges;
}

// Takes the shortest segments, up to the last one that is tiny or at most as long as its predecessors together. Each
// further rewrite of a row then doubles the length of its segment.
std::vector<std::uint64_t> ShortSegments::take_merge(Dataset& dataset, bool exceeds_surplus_limit) {
  const TimePoint now = clock_.get_time();
  const bool is_idle = now - dataset.seal_time >= kIdleDuration;
  if (!is_idle && !exceeds_surplus_limit && dataset.segments.size() < kMaxDatasetSegmentCount) return {};
  std::vector<std::pair<std::uint64_t, std::uint64_t>> candidates;  // Live length and id.
  for (const auto& [segment_id, segment] : dataset.segments) {
    if (now >= segment.retry_time) candidates.emplace_back(segment.live_length, segment_id);
    if (candidates.size() == kMaxMergeSegmentCount) break;
  }
  std::ranges::sort(candidates);
  std::size_t merged_count = 0;
  std::uint64_t total_length = 0;
  for (std::size_t count = 1; const auto& [length, segment_id] : candidates) {
    const Segment& segment = dataset.segments.at(segment_id);
    if (total_length >= segment.unit_size) break;
    const bool is_tiny = segment.row_count <= kMaxTinyRowCount && length <= kMaxTinyLength;
    if (is_idle || is_tiny || length <= total_length) merged_count = count;
    total_length += length;
    ++count;
  }
  if (merged_count < 2) return {};
  std::vector<std::uint64_t> segment_ids;
  for (const auto& [length, segment_id] : std::span(candidates).first(merged_count)) {
    Segment& segment = dataset.segments.at(segment_id);
    segment.retry_delay = std::clamp(2 * segment.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    segment.retry_time = now + segment.retry_delay;
    segment_ids.push_back(segment_id);
  }
  // The order of writing keeps the rows of a file adjacent.
  std::ranges::sort(segment_ids);
  return segment_ids;
}

}  // namespace paldera::metadata
