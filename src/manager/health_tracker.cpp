#include "manager/health_tracker.h"

#include <algorithm>
#include <utility>

#include "topology/connection_allowance.h"

namespace paldera {
namespace {

// In multiples of the failure timeout.
constexpr int kSilenceFactor = 2;
// Silence of many servers suggests that the manager is cut off or overloaded. This leaves it time to catch up, and the
// others time to replace it.
constexpr int kMassSilenceFactor = 10;
constexpr int kFlapWindowFactor = 60;
constexpr int kMaxHoldFactor = 16;

constexpr std::size_t kUnreachableReportQuorum = 3;

}  // namespace

void HealthTracker::add_server(ServerId server_id, pb::ServerState stored_state, TimePoint silent_since) {
  const auto position =
      servers_.try_emplace(server_id, Server{.last_heartbeat = silent_since, .down_since = silent_since}).first;
  if (!position->second.has_decided_state) position->second.state = stored_state;
}

void HealthTracker::restore_down_time(ServerId server_id, TimePoint down_time) {
  if (const auto found = servers_.find(server_id); found != servers_.end()) found->second.down_since = down_time;
}

void HealthTracker::record_heartbeat(ServerId server_id, HealthReport report, TimePoint now) {
  Server& server = servers_.at(server_id);
  if (report.incarnation != server.report.incarnation) {
    server.flap_count = 0;
    if (server.has_reported || server.state == pb::SERVER_STATE_DOWN) server.restart_time = now;
  }
  has_new_reporter_ |= !std::exchange(server.has_reported, true);
  server.report = std::move(report);
  server.last_heartbeat = now;
}

void HealthTracker::update_states(TimePoint now, Duration failure_timeout) {
  if (last_update_ < now - failure_timeout / 2) {
    for (auto& [server_id, server] : servers_) {
      server.last_heartbeat =
          std::min(std::max(now, server.last_heartbeat), server.last_heartbeat + (now - last_update_));
    }
  }
  last_update_ = now;
  renew_connection_allowances(now, failure_timeout);

  std::size_t live_count = 0;
  std::size_t late_count = 0;
  for (const auto& [server_id, server] : servers_) {
    if (server.state == pb::SERVER_STATE_DOWN) continue;
    ++live_count;
    if (now - server.last_heartbeat > failure_timeout) ++late_count;
  }
  has_mass_silence_ = 2 * late_count > std::min<std::size_t>(live_count, kMaxSmallSiteServerCount);
  const Duration silence_limit = failure_timeout * (has_mass_silence_ ? kMassSilenceFactor : kSilenceFactor);

  std::map<ServerId, std::size_t> report_counts = count_unreachable_reports(now, failure_timeout);
  for (auto& [server_id, server] : servers_) {
    const bool is_down = server.state == pb::SERVER_STATE_DOWN;
    const bool is_heard = is_down ? server.has_reported && now - server.last_heartbeat <= failure_timeout
                                  : now - server.last_heartbeat <= silence_limit;
    // Until its peers have the map with the new incarnation, their reports are about the old process.
    if (server.restart_time && now - *server.restart_time <= kSilenceFactor * failure_timeout)
      report_counts[server_id] = 0;
    update_state(server, is_heard && report_counts[server_id] < kUnreachableReportQuorum, now, failure_timeout);
  }
}

// While servers keep arriving, the others are probably queued behind them or still starting. Once few are missing, the
// manager's backlog of connections no longer explains their silence.
void HealthTracker::renew_connection_allowances(TimePoint now, Duration failure_timeout) {
  int connecting_count = 0;
  for (auto& [server_id, server] : servers_) {
    server.may_be_connecting =
        !server.has_decided_state && !server.has_reported && (server.may_be_connecting || server.last_heartbeat > now);
    if (server.may_be_connecting) ++connecting_count;
  }
  if (!std::exchange(has_new_reporter_, false)) return;
  for (auto& [server_id, server] : servers_) {
    if (!server.may_be_connecting) continue;
    // A server that is not stored as up does not count as protection, so waiting for it costs little.
    const int count = server.state == pb::SERVER_STATE_UP ? connecting_count : static_cast<int>(servers_.size());
    server.last_heartbeat = now + compute_connection_duration(count, failure_timeout);
  }
}

std::map<ServerId, std::size_t> HealthTracker::count_unreachable_reports(TimePoint now,
                                                                         Duration failure_timeout) const {
  std::map<ServerId, std::size_t> report_counts;
  for (const auto& [server_id, server] : servers_) {
    if (server.state == pb::SERVER_STATE_DOWN || now - server.last_heartbeat > kSilenceFactor * failure_timeout ||
        server.report.unreachable_servers.size() >= kMaxUnreachableServerCount) {
      continue;
    }
    for (const ServerId unreachable_id : server.report.unreachable_servers) {
      ++report_counts[unreachable_id];
    }
  }
  return report_counts;
}

void HealthTracker::update_state(Server& server, bool is_healthy, TimePoint now, Duration failure_timeout) {
  if (server.has_reported) server.has_decided_state = true;
  if (!is_healthy) {
    if (server.state != pb::SERVER_STATE_DOWN) {
      if (now - server.last_unhealthy > kFlapWindowFactor * failure_timeout) server.flap_count = 0;
      ++server.flap_count;
      server.state = pb::SERVER_STATE_DOWN;
      server.has_decided_state = true;
      server.down_since = now;
    }
    server.last_unhealthy = now;
    return;
  }
  if (!server.has_reported) return;
  if (server.state == pb::SERVER_STATE_DOWN && server.flap_count > 1) {
    const int hold_factor = std::min(kMaxHoldFactor, 2 * (server.flap_count - 1));
    if (now - server.last_unhealthy < hold_factor * failure_timeout) return;
  }
  server.state = server.report.is_reconciled ? pb::SERVER_STATE_UP : pb::SERVER_STATE_RECONCILING;
}

Duration HealthTracker::get_down_duration(ServerId server_id, TimePoint now) const {
  const auto found = servers_.find(server_id);
  if (found == servers_.end() || found->second.state != pb::SERVER_STATE_DOWN) return {};
  return std::max(Duration(1), now - found->second.down_since);
}

bool HealthTracker::is_silent(ServerId server_id, TimePoint now, Duration timeout) const {
  const Server& server = servers_.at(server_id);
  return !server.has_reported || now - server.last_heartbeat > timeout;
}

}  // namespace paldera
