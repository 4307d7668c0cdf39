#pragma once

#include <map>
#include <set>

#include "topology/cluster_view.h"

namespace paldera {

// How long a request to all servers of a segment waits for the last of them once half have answered. It follows the
// lags that are common at the site, so it is short only where a lag is exceptional. Only progress depends on it.
class StragglerTimeout {
 public:
  explicit StragglerTimeout(const ClusterView& view) : view_(view) {}

  Duration get_min_timeout() const { return view_.get_failure_timeout() / 10; }
  Duration get_max_timeout() const { return view_.get_failure_timeout() * 3 / 4; }
  // The server answered, or was given up, `lag` after half of the servers had answered.
  void record_lag(ServerId server_id, Duration lag, TimePoint now);
  // Between get_min_timeout() and get_max_timeout().
  Duration get_timeout(TimePoint now) const;

 private:
  struct Peak {
    Duration lag{};
    TimePoint expiry_time;
  };

  const ClusterView& view_;
  std::map<ServerId, Peak> peaks_;
};

enum class ReplacementOutlook : std::uint8_t {
  kFaster,     // Enough healthy servers remain for a segment.
  kUncertain,  // A new segment needs a server that was down, slow or silent, which may have recovered.
  kNoFaster,   // The same, and the stragglers are known to be slow, but to answer.
};

// What a new segment without `stragglers` would gain, if `silent_servers` cannot be used for it either.
ReplacementOutlook assess_replacement(const ClusterView& view, const std::set<ServerId>& stragglers,
                                      const std::set<ServerId>& silent_servers = {});

}  // namespace paldera
