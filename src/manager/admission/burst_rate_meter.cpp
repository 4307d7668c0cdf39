#include "manager/admission/burst_rate_meter.h"

#include <algorithm>

namespace paldera {
namespace {

constexpr Duration kMaxBurstDuration = 500ms;
constexpr Duration kMinWindow = 5s;
constexpr Duration kMaxWindow = 30s;
// A slow writer sends its rows at irregular times, so the window spans several.
constexpr std::size_t kMinBurstCount = 9;

}  // namespace

void BurstRateMeter::add_bytes(double size_bytes, TimePoint now) {
  if (size_bytes > 0) {
    if (bursts_.empty() || now - bursts_.back().start_time >= kMaxBurstDuration) bursts_.push_back({now});
    bursts_.back().end_time = now;
  }
  if (bursts_.empty()) return;
  bursts_.back().size_bytes += size_bytes;
  // The first burst only marks the start of the window.
  const TimePoint end_time = bursts_.back().end_time;
  while (end_time - bursts_.front().end_time > kMaxWindow ||
         (bursts_.size() > kMinBurstCount && end_time - bursts_[1].end_time >= kMinWindow)) {
    bursts_.pop_front();
  }
}

double BurstRateMeter::get_bytes_per_second(TimePoint now) const {
  if (bursts_.empty()) return 0;
  const Duration idle_duration = now - bursts_.back().end_time;
  if (bursts_.size() == 1) {
    return idle_duration < kMinWindow ? std::max(0.0, bursts_.back().size_bytes) / to_seconds(kMinWindow) : 0;
  }
  const Duration window = bursts_.back().end_time - bursts_.front().end_time;
  const Duration mean_gap = window / static_cast<int>(bursts_.size() - 1);
  if (idle_duration > 2 * std::max(mean_gap, kMaxBurstDuration) + kMaxBurstDuration) return 0;
  double size_bytes = -bursts_.front().size_bytes;
  for (const Burst& burst : bursts_) size_bytes += burst.size_bytes;
  return std::max(0.0, size_bytes) / to_seconds(std::max(window, kMaxBurstDuration));
}

}  // namespace paldera
