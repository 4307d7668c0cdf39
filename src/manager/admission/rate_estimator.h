#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace paldera {

// An exponentially weighted rate of events that arrive in irregular batches, unbiased from `start_time` on.
class RateEstimator {
 public:
  RateEstimator(Duration time_constant, TimePoint start_time)
      : time_constant_(time_constant), start_time_(start_time), last_time_(start_time) {}

  void add_bytes(double size_bytes, TimePoint now) {
    weighted_bytes_ = weighted_bytes_ * compute_decay(now - last_time_) + size_bytes;
    last_time_ = now;
  }

  // Continues as if `bytes_per_second` had been measured for a long time.
  void set_rate(double bytes_per_second, TimePoint now) {
    weighted_bytes_ = bytes_per_second * to_seconds(time_constant_);
    start_time_ = now - 10 * time_constant_;
    last_time_ = now;
  }

  double get_bytes_per_second(TimePoint now) const {
    const double window_seconds = to_seconds(time_constant_) * (1 - compute_decay(now - start_time_));
    return std::max(0.0, weighted_bytes_ * compute_decay(now - last_time_) / std::max(window_seconds, 0.25));
  }

 private:
  double compute_decay(Duration age) const { return std::exp(-to_seconds(age) / to_seconds(time_constant_)); }

  Duration time_constant_;
  TimePoint start_time_;
  TimePoint last_time_;
  double weighted_bytes_ = 0;
};

}  // namespace paldera
