#include "chunkstore/drain_pacer.h"

#include <algorithm>
#include <cmath>

namespace paldera {
namespace {

constexpr Duration kIngestAveragingTime = 1s;
constexpr Duration kIngestIdleTimeout = 200ms;
// The drain rate is the highest of a multiple of the ingest rate, the rate that drains the sealed bytes in
// kMaxBacklogTime, and a rate that is too low to delay appends.
constexpr double kIngestRateFactor = 1.25;
constexpr Duration kMaxBacklogTime = 4s;
constexpr double kMinBytesPerSecond = 64e6;
// Slices that start late do not lower the rate, up to this delay.
constexpr Duration kMaxCatchUpTime = 10ms;

}  // namespace

double DrainPacer::get_ingest_bytes_per_second(TimePoint now) const {
  return ingest_bytes_per_second_ * std::exp(-to_seconds(now - last_ingest_time_) / to_seconds(kIngestAveragingTime));
}

void DrainPacer::record_ingest(std::uint64_t size_bytes, TimePoint now) {
  ingest_bytes_per_second_ =
      get_ingest_bytes_per_second(now) + static_cast<double>(size_bytes) / to_seconds(kIngestAveragingTime);
  last_ingest_time_ = now;
}

void DrainPacer::record_slice(std::uint64_t size_bytes, std::uint64_t sealed_bytes, TimePoint now) {
  const double bytes_per_second =
      std::max({kIngestRateFactor * get_ingest_bytes_per_second(now),
                static_cast<double>(sealed_bytes) / to_seconds(kMaxBacklogTime), kMinBytesPerSecond});
  // A slice that started early, because pacing did not apply to it, leaves no debt.
  next_slice_time_ = std::clamp(next_slice_time_, now - kMaxCatchUpTime, now) +
                     from_seconds(static_cast<double>(size_bytes) / bytes_per_second);
}

TimePoint DrainPacer::get_next_slice_time() const {
  return std::min(next_slice_time_, last_ingest_time_ + kIngestIdleTimeout);
}

}  // namespace paldera
