#include "manager/slow_server_tracker.h"

#include <algorithm>

namespace paldera {
namespace {

constexpr int kHoldDuration = 10;  // In failure timeouts.
// One report may be due to the reporter, so it only keeps a server slow.
constexpr int kReportQuorum = 2;
// At most one in this many servers is slow. Evidence against twice as many shows an overload of the site.
constexpr std::size_t kServersPerSlowServer = 5;

}  // namespace

std::optional<ServerId> SlowServerTracker::find_isolated_self_report(TimePoint now, Duration failure_timeout) const {
  if (self_reports_.size() != 1) return std::nullopt;
  const auto& [server_id, report] = *self_reports_.begin();
  if (report.last_time != now || now - report.first_time < failure_timeout) return std::nullopt;
  return server_id;
}

void SlowServerTracker::update_servers(const std::vector<SlownessReport>& reports, TimePoint now,
                                       Duration failure_timeout) {
  std::map<ServerId, int> report_counts;
  for (const SlownessReport& report : reports) {
    if (report.has_slow_flash) report_counts[report.server_id] += kReportQuorum;
    if (is_slow(report.server_id)) continue;
    for (const ServerId peer_id : report.slow_peers) {
      if (peer_id == report.server_id) {
        self_reports_.try_emplace(peer_id, now).first->second.last_time = now;
      } else {
        ++report_counts[peer_id];
      }
    }
  }
  std::erase_if(self_reports_, [&](const auto& entry) {
    return is_slow(entry.first) || now - entry.second.last_time > kHoldDuration * failure_timeout;
  });
  if (const auto server_id = find_isolated_self_report(now, failure_timeout))
    report_counts[*server_id] += kReportQuorum;
  std::vector<std::pair<int, ServerId>> candidates;
  for (const auto& [server_id, count] : report_counts) {
    if (is_slow(server_id)) {
      evidence_times_[server_id] = now;
    } else if (count >= kReportQuorum) {
      candidates.emplace_back(count, server_id);
    }
  }
  std::erase_if(evidence_times_,
                [&](const auto& entry) { return now - entry.second > kHoldDuration * failure_timeout; });

  const std::size_t max_count = (reports.size() + 1) / kServersPerSlowServer;
  if (evidence_times_.size() + candidates.size() > 2 * max_count) return;
  std::ranges::sort(candidates, std::greater{});
  for (const auto& [count, server_id] : candidates) {
    if (evidence_times_.size() < max_count) mark_slow(server_id, now);
  }
}

}  // namespace paldera
