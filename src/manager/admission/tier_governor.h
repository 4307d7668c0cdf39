#pragma once

#include <limits>
#include <optional>
#include <string_view>

#include "manager/admission/rate_estimator.h"

namespace paldera {

inline constexpr double kUnlimitedRate = std::numeric_limits<double>::infinity();

// Levels are fractions of the tier's size. journal/admission-control.md has the reasons for the values.
struct TierPolicy {
  std::string_view cause;
  double watermark;      // No limit below it.
  double setpoint;       // Ingest equals the freeing rate here.
  double ceiling;        // Ingest has fallen to its minimum here.
  double refusal_level;  // New files are refused above it while the tier is stalled.
  // The tier is stalled if it has been above idle_level for stall_timeout and has freed less than useful_bytes.
  double idle_level;
  Duration stall_timeout;
  double useful_bytes;
  Duration rate_time_constant;
};

inline constexpr TierPolicy kFlashPolicy{"flash", 0.6, 0.8, 0.95, 0.86, 0.6, 25s, 5e6, 3s};
inline constexpr TierPolicy kBacklogPolicy{"backlog", 0.6, 0.85, 1.0, 1.0, 0.01, 5s, 0.5e6, 6s};
// Only deletions free capacity, so it always counts as stalled.
inline constexpr TierPolicy kCapacityPolicy{"capacity", 0.9, 0.95, 0.95, 0.95, 0, 0s, 0, 3s};

struct TierUsage {
  double level = 0;
  double size_bytes = 0;  // User data. 0: the tier does not exist or has no limit.
  double open_level = 0;  // The part of `level` that is freed only after writers have sealed it.
  // A refusal lasts until `level` is this far below the refusal level, below the watermark, or lower for a minute.
  double hysteresis_level = 0;
};

struct IngestLimit {
  double permitted_rate = kUnlimitedRate;
  double sustained_rate = 0;  // The part of permitted_rate that does not raise the level.
  double freeing_rate = 0;
  double burst_bytes = 0;  // The most by which the beamlines may run ahead of their shares.
};

// Turns the level of one tier, and the rate at which it is freed, into a permitted ingest rate or a refusal.
class TierGovernor {
 public:
  TierGovernor(const TierPolicy& policy, TimePoint now);

  // `allocated_bytes` is the space that this data took in the tier, which is far more for tiny chunks.
  void record_freed_bytes(double size_bytes, double allocated_bytes, TimePoint now);
  void set_freeing_rate(double bytes_per_second, TimePoint now) { freeing_rate_.set_rate(bytes_per_second, now); }
  // Work that will free bytes later, such as the transfer of a large file.
  void record_progress(double size_bytes, TimePoint now);
  // `in_flight_bytes` are admitted and may not be part of `usage` yet. They lower the rate but cause no refusal.
  void update_usage(TierUsage usage, double in_flight_bytes, TimePoint now);

  const TierPolicy& get_policy() const { return policy_; }
  const TierUsage& get_usage() const { return usage_; }
  double get_freeing_rate(TimePoint now) const { return freeing_rate_.get_bytes_per_second(now); }
  double get_permitted_rate() const { return permitted_rate_; }
  IngestLimit get_limit(TimePoint now) const;
  // The space below the refusal level that is neither used nor promised to writers.
  double get_headroom_bytes() const {
    return std::max(0.0, policy_.refusal_level - committed_level_) * usage_.size_bytes;
  }
  bool is_refusing() const { return is_refusing_; }

 private:
  double compute_permitted_rate(double level, bool is_stalled, TimePoint now) const;

  TierPolicy policy_;
  TierUsage usage_;
  double committed_level_ = 0;  // Includes the bytes in flight that outpace the freeing rate.
  RateEstimator freeing_rate_;
  double progress_bytes_ = 0;
  TimePoint last_progress_;
  double freed_bytes_while_full_ = 0;  // Freed since full_period_start_.
  TimePoint full_period_start_;  // When the tier was last below its refusal level, or had freed a substantial part.
  TimePoint last_not_refusing_;
  TimePoint last_at_refusal_level_{};
  std::optional<TimePoint> last_unlimited_;
  double permitted_rate_ = kUnlimitedRate;
  bool is_refusing_ = false;
};

}  // namespace paldera
