#include "manager/admission/tier_governor.h"

namespace paldera {
namespace {

// Bounds of the permitted rate as a multiple of the freeing rate. The minimum keeps every beamline progressing.
constexpr double kMinRateFactor = 0.5;
constexpr double kMaxRateFactor = 8;
// Open chunks beyond this level do not lower the rate: slower writers would only keep them open, while drain idles.
constexpr double kMaxPacedOpenLevel = 0.45;
// The space below the setpoint may be filled with this time constant, whatever the freeing rate.
constexpr double kFillSeconds = 10;
// Bytes in flight are stored within about this time, so those that the tier frees meanwhile do not raise its level.
constexpr double kInFlightSeconds = 0.5;
// A tier that fills at once has not shown its freeing rate yet. Writers get this part of its size meanwhile, at a rate
// that decays with the time constant.
constexpr double kOnsetFraction = 0.03;
constexpr double kOnsetSeconds = 5;
// A stalled tier fills up to its refusal level within seconds: delaying writers further would not help them.
constexpr double kStalledFillSeconds = 2;
constexpr double kMinStalledFillPerSecond = 0.04;
// A tier that stays full for this long and frees less than this part of its size is not being freed at a useful rate.
constexpr Duration kMaxFullDuration = 120s;
constexpr double kMinFreedFraction = 0.05;
// Writers with an open segment start new files until they learn of a refusal, so pacing continues for this long.
constexpr Duration kRefusalNoticeDuration = 3s;
// Moves end sooner, so a level that stays below the refusal level for this long is the tier's true one.
constexpr Duration kMaxHysteresisDuration = 60s;

}  // namespace

TierGovernor::TierGovernor(const TierPolicy& policy, TimePoint now)
    : policy_(policy),
      freeing_rate_(policy.rate_time_constant, now),
      last_progress_(now),
      full_period_start_(now),
      last_not_refusing_(now) {}

void TierGovernor::record_freed_bytes(double size_bytes, double allocated_bytes, TimePoint now) {
  freeing_rate_.add_bytes(size_bytes, now);
  freed_bytes_while_full_ += allocated_bytes;
  record_progress(allocated_bytes, now);
}

void TierGovernor::record_progress(double size_bytes, TimePoint now) {
  progress_bytes_ += size_bytes;
  if (progress_bytes_ < policy_.useful_bytes) return;
  progress_bytes_ = 0;
  last_progress_ = now;
}

void TierGovernor::update_usage(TierUsage usage, double in_flight_bytes, TimePoint now) {
  usage_ = usage;
  if (usage.level < policy_.idle_level) last_progress_ = now;
  const double resume_level = std::max(policy_.watermark, policy_.refusal_level - usage.hysteresis_level);
  if (usage.level >= policy_.refusal_level) last_at_refusal_level_ = now;
  const bool has_hysteresis = is_refusing_ && now - last_at_refusal_level_ < kMaxHysteresisDuration;
  const bool is_full = usage.level >= (has_hysteresis ? resume_level : policy_.refusal_level);
  if (!is_full || freed_bytes_while_full_ > kMinFreedFraction * usage.size_bytes) {
    full_period_start_ = now;
    freed_bytes_while_full_ = 0;
  }
  const bool is_stalled = now - last_progress_ >= policy_.stall_timeout;
  is_refusing_ = is_full && (is_stalled || now - full_period_start_ > kMaxFullDuration);
  if (!is_refusing_) last_not_refusing_ = now;
  // Then only files in progress remain, and they finish at full speed.
  const bool is_refusal_known = now - last_not_refusing_ > kRefusalNoticeDuration;
  const double excess_bytes = std::max(0.0, in_flight_bytes - get_freeing_rate(now) * kInFlightSeconds);
  committed_level_ = usage.size_bytes == 0 ? 0 : usage.level + excess_bytes / usage.size_bytes;
  const double unpaced_level = std::max(0.0, usage.open_level - kMaxPacedOpenLevel);
  if (is_refusal_known || committed_level_ - unpaced_level <= policy_.watermark) {
    permitted_rate_ = kUnlimitedRate;
    last_unlimited_ = now;
    return;
  }
  permitted_rate_ =
      compute_permitted_rate(usage.level - unpaced_level + in_flight_bytes / usage.size_bytes, is_stalled, now);
}

IngestLimit TierGovernor::get_limit(TimePoint now) const {
  // Half of the space below the refusal level, so that simultaneous bursts shrink each other and stop short of it.
  return {.permitted_rate = permitted_rate_,
          .sustained_rate = std::min(permitted_rate_, get_freeing_rate(now)),
          .freeing_rate = get_freeing_rate(now),
          .burst_bytes = get_headroom_bytes() / 2};
}

double TierGovernor::compute_permitted_rate(double level, bool is_stalled, TimePoint now) const {
  if (is_stalled) {
    return usage_.size_bytes *
           std::max((policy_.refusal_level - level) / kStalledFillSeconds, kMinStalledFillPerSecond);
  }
  // Infinite at the watermark, 1 at the setpoint and 0 at the ceiling, so the curve is the same at every scale.
  const double factor = (policy_.ceiling - level) / (policy_.ceiling - policy_.setpoint) *
                        (policy_.setpoint - policy_.watermark) / (level - policy_.watermark);
  const double useful_rate = policy_.useful_bytes / to_seconds(policy_.stall_timeout);
  const double onset_decay = last_unlimited_ ? std::exp(-to_seconds(now - *last_unlimited_) / kOnsetSeconds) : 0;
  const double onset_rate = usage_.size_bytes * kOnsetFraction / kOnsetSeconds * onset_decay;
  return std::max(onset_rate,
                  std::max(get_freeing_rate(now), useful_rate) * std::clamp(factor, kMinRateFactor, kMaxRateFactor) +
                      usage_.size_bytes * std::max(0.0, policy_.setpoint - level) / kFillSeconds);
}

}  // namespace paldera
