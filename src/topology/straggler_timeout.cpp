#include "topology/straggler_timeout.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace paldera {
namespace {

constexpr int kPeakLifetime = 20;  // In failure timeouts.
// The lags of this many servers are taken for their own faults, and do not raise the timeout.
constexpr std::size_t kMaxOutlierCount = 3;
constexpr int kLagFactor = 3;

}  // namespace

void StragglerTimeout::record_lag(ServerId server_id, Duration lag, TimePoint now) {
  if (kLagFactor * lag <= get_min_timeout()) return;
  Peak& peak = peaks_[server_id];
  if (lag >= peak.lag || now >= peak.expiry_time) peak = {lag, now + kPeakLifetime * view_.get_failure_timeout()};
}

Duration StragglerTimeout::get_timeout(TimePoint now) const {
  std::vector<Duration> lags;
  for (const auto& [server_id, peak] : peaks_) {
    if (now < peak.expiry_time) lags.push_back(peak.lag);
  }
  if (lags.size() <= kMaxOutlierCount) return get_min_timeout();
  std::ranges::nth_element(lags, lags.begin() + kMaxOutlierCount, std::greater{});
  return std::min(kLagFactor * lags[kMaxOutlierCount], get_max_timeout());
}

ReplacementOutlook assess_replacement(const ClusterView& view, const std::set<ServerId>& stragglers,
                                      const std::set<ServerId>& silent_servers) {
  const auto healthy_count = std::ranges::count_if(view.get_map().servers(), [&](const pb::ServerInfo& server) {
    const ServerId server_id{server.server_id()};
    return server.state() != pb::SERVER_STATE_DOWN && view.is_server_preferred(server_id) &&
           !stragglers.contains(server_id) && !silent_servers.contains(server_id);
  });
  const pb::SiteSettings& settings = view.get_settings();
  if (std::cmp_greater_equal(healthy_count, settings.data_chunk_count() + settings.parity_chunk_count())) {
    return ReplacementOutlook::kFaster;
  }
  const auto is_slow = [&](ServerId server_id) {
    return view.is_server_slow(server_id) && !view.is_server_down(server_id);
  };
  return std::ranges::all_of(stragglers, is_slow) ? ReplacementOutlook::kNoFaster : ReplacementOutlook::kUncertain;
}

}  // namespace paldera
