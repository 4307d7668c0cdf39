#include "manager/admission/level_trend.h"

#include <algorithm>

namespace paldera {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr std::size_t kMinSampleCount = 15;
constexpr std::size_t kMaxSampleCount = 60;
constexpr std::size_t kRecentSampleCount = 3;
// Of the bytes that were ingested between two minima.
constexpr double kMinRetainedFraction = 0.05;

}  // namespace

void LevelTrend::add_sample(double used_bytes, double ingested_bytes, TimePoint now) {
  if (!samples_.empty() && now - samples_.back().time < kSampleInterval) return;
  // An idle period says nothing about the next burst, and would delay its forecast.
  if (samples_.size() == 1 && ingested_bytes == samples_.back().ingested_bytes) samples_.clear();
  if (samples_.size() >= kMinSampleCount &&
      ingested_bytes == samples_[samples_.size() - kMinSampleCount].ingested_bytes)
    samples_.clear();
  samples_.push_back({now, used_bytes, ingested_bytes});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

std::optional<double> LevelTrend::get_fill_bytes_per_second() const {
  if (samples_.size() < kMinSampleCount) return std::nullopt;
  // Without ingest the level cannot keep rising, although the earlier minima did.
  const Sample& recent = samples_[samples_.size() - 1 - kRecentSampleCount];
  if (samples_.back().ingested_bytes <= recent.ingested_bytes) return std::nullopt;
  const auto part_size = static_cast<std::ptrdiff_t>(samples_.size() / 3);
  // Of equal minima the last, at which the rise began.
  const auto find_minimum = [&](int parts_from_end) -> const Sample& {
    const auto begin = samples_.rbegin() + parts_from_end * part_size;
    return *std::ranges::min_element(begin, begin + part_size, {}, &Sample::used_bytes);
  };
  const auto is_rising = [](const Sample& earlier, const Sample& later) {
    const double ingested_bytes = later.ingested_bytes - earlier.ingested_bytes;
    return ingested_bytes > 0 && later.used_bytes - earlier.used_bytes > kMinRetainedFraction * ingested_bytes;
  };
  const Sample& first = find_minimum(2);
  const Sample& second = find_minimum(1);
  const Sample& third = find_minimum(0);
  if (!is_rising(first, second) || !is_rising(second, third) || samples_.back().used_bytes <= third.used_bytes) {
    return std::nullopt;
  }
  return (third.used_bytes - first.used_bytes) / to_seconds(third.time - first.time);
}

}  // namespace paldera
