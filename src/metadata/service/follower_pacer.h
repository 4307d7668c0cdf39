#pragma once

#include <algorithm>

#include "base/scope_exit.h"
#include "io/clock.h"

namespace paldera::metadata {

// Spaces the responses to the followers of one shard. Otherwise every event would wake all of them at once, and the
// next closes would wait behind their responses. A follower that waits gets more events in its one response.
class FollowerPacer {
 public:
  // Counts a follower for as long as the result exists.
  [[nodiscard]] auto add_follower() {
    ++follower_count_;
    return ScopeExit([this] { --follower_count_; });
  }

  // The time at which an added follower may be answered.
  TimePoint reserve_response_time(TimePoint now) {
    const TimePoint response_time = std::max(now, next_response_time_);
    next_response_time_ =
        response_time + std::clamp(kRoundDuration / follower_count_, kMinResponseInterval, kMaxResponseInterval);
    return response_time;
  }

 private:
  static constexpr Duration kRoundDuration = 40ms;  // In which every follower gets a response.
  // Lengthens the round beyond 500 followers, because each response also costs the main loop a call.
  static constexpr Duration kMinResponseInterval = 80us;
  static constexpr Duration kMaxResponseInterval = 1ms;

  std::int64_t follower_count_ = 0;
  TimePoint next_response_time_{};
};

}  // namespace paldera::metadata
