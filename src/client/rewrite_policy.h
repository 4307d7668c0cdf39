#pragma once

#include <deque>

#include "topology/straggler_timeout.h"

namespace paldera {

// Decides how long one client's appends wait for their last servers before their rows are written elsewhere.
class RewritePolicy {
 public:
  struct Stragglers {
    std::set<ServerId> server_ids;
    bool has_suspect = false;   // Another append has already timed out on one of them.
    Duration median_latency{};  // Until half of the chunks had acknowledged.
  };

  explicit RewritePolicy(const ClusterView& view) : view_(view), straggler_timeout_(view) {}

  Duration get_min_timeout() const { return straggler_timeout_.get_min_timeout(); }
  // From the time at which half of the chunks had acknowledged.
  Duration get_timeout(const Stragglers& stragglers, TimePoint now) const;

  void record_lag(ServerId server_id, Duration lag, TimePoint now) {
    straggler_timeout_.record_lag(server_id, lag, now);
  }
  // `length` is in bytes of one chunk.
  void record_acknowledgement(std::uint64_t length);
  void record_timeout(std::uint64_t length, TimePoint now);

 private:
  const ClusterView& view_;
  StragglerTimeout straggler_timeout_;
  double credit_bytes_ = 0;              // Short timeouts are used while it is not negative.
  std::deque<TimePoint> timeout_times_;  // Of recent timeouts; those that come together count once.
};

}  // namespace paldera
