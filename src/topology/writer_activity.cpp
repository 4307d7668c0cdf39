#include "topology/writer_activity.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace paldera {
namespace {

// Bucket i ends at kFirstBucketSeconds * 2^(i / kBucketsPerDoubling); the last one at about 4 minutes.
constexpr double kFirstBucketSeconds = 250e-6;
constexpr double kBucketsPerDoubling = 4;
constexpr int kBucketCount = 80;
constexpr double kMaxStallSeconds = 365 * 86400;  // Any key reports stalls, and they are converted to durations.

void add_to_bucket(pb::WriterActivity& activity, int index, std::uint32_t count) {
  if (activity.close_counts_size() <= index) activity.mutable_close_counts()->Resize(index + 1, 0);
  activity.set_close_counts(index, activity.close_counts(index) + count);
}

double choose_longer_stall(double known_seconds, double reported_seconds) {
  return std::isfinite(reported_seconds) ? std::max(known_seconds, std::min(reported_seconds, kMaxStallSeconds))
                                         : known_seconds;
}

}  // namespace

void record_close_latency(pb::WriterActivity& activity, Duration latency) {
  const double doubling_count = std::log2(std::max(1.0, to_seconds(latency) / kFirstBucketSeconds));
  add_to_bucket(activity, std::min(static_cast<int>(std::ceil(doubling_count * kBucketsPerDoubling)), kBucketCount - 1),
                1);
}

std::optional<double> compute_close_p99_seconds(const pb::WriterActivity& activity) {
  const auto& counts = activity.close_counts();
  const std::uint64_t total_count = std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  std::uint64_t slower_count = 0;
  for (int index = counts.size() - 1; index >= 0; --index) {
    slower_count += counts[index];
    if (slower_count > total_count / 100) return kFirstBucketSeconds * std::exp2(index / kBucketsPerDoubling);
  }
  return std::nullopt;
}

void merge_activity(pb::WriterActivity& target, const pb::WriterActivity& source) {
  target.set_beamline_name(source.beamline_name());
  for (int index = std::min(source.close_counts_size(), kBucketCount) - 1; index >= 0; --index) {
    add_to_bucket(target, index, source.close_counts(index));
  }
  target.set_ended_stall_seconds(choose_longer_stall(target.ended_stall_seconds(), source.ended_stall_seconds()));
  target.set_ongoing_stall_seconds(choose_longer_stall(target.ongoing_stall_seconds(), source.ongoing_stall_seconds()));
}

}  // namespace paldera
