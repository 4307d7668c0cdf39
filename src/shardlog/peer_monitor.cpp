#include "shardlog/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace paldera::shardlog {

namespace {
// In failure timeouts: how long a negative observation counts without being renewed.
constexpr int kObservationLifetime = 20;
// This many late peers may be a majority, because a server with few shards has only m peers.
constexpr std::size_t kMaxOutlierCount = 3;
// In failure timeouts: for how long a late reply keeps new chunks away from a peer.
constexpr int kLagLifetime = 4;
}  // namespace

bool PeerMonitor::is_tick_late() const { return clock_.get_time() - last_tick_time_ > 3 * get_tick_interval(); }

void PeerMonitor::record_tick() {
  const TimePoint now = clock_.get_time();
  if (is_tick_late()) resume_time_ = now;
  const Duration lifetime = kObservationLifetime * view_.get_failure_timeout();
  const auto late_peer_count = std::ranges::count_if(
      late_reply_times_, [&](const auto& entry) { return has_late_reply(entry.first, lifetime); });
  if (now - last_tick_time_ > get_tick_interval() * 3 / 2) own_delay_end_time_ = overload_end_time_ = now + lifetime;
  if (std::cmp_greater(late_peer_count, kMaxOutlierCount)) {
    overload_end_time_ = std::max(overload_end_time_, now + 2 * get_tick_interval());
  }
  last_tick_time_ = now;
}

bool PeerMonitor::is_site_punctual() const {
  const TimePoint now = clock_.get_time();
  return now >= overload_end_time_ && now - last_tick_time_ <= get_tick_interval() * 3 / 2;
}

Duration PeerMonitor::get_leader_timeout(ServerId leader_id, bool was_late) const {
  if (was_late && is_site_punctual()) return get_tick_interval() * 6 / 5;
  return is_site_punctual() || view_.is_server_slow(leader_id) ? 3 * get_tick_interval() : view_.get_failure_timeout();
}

Duration PeerMonitor::measure_silence(TimePoint time) const {
  return is_tick_late() ? Duration{} : clock_.get_time() - std::max(time, resume_time_);
}

bool PeerMonitor::is_outdated(const Peer& peer) const {
  return clock_.get_time() - peer.last_activity_time > kObservationLifetime * view_.get_failure_timeout();
}

bool PeerMonitor::is_request_late(const Peer& peer) const {
  return peer.unanswered_since && !peer.has_failed && measure_silence(*peer.unanswered_since) >= get_tick_interval();
}

bool PeerMonitor::has_late_reply(ServerId server_id, Duration max_age) const {
  const auto found = late_reply_times_.find(server_id);
  return found != late_reply_times_.end() && clock_.get_time() - *found->second.front() < max_age;
}

void PeerMonitor::record_request(ServerId server_id) {
  Peer& peer = peers_[server_id];
  if (is_outdated(peer)) peer = {.avoided_until = peer.avoided_until};
  peer.last_activity_time = clock_.get_time();
  if (!peer.unanswered_since) peer.unanswered_since = clock_.get_time();
}

void PeerMonitor::record_reply(ServerId server_id) {
  Peer& peer = peers_[server_id];
  if (is_request_late(peer)) {
    auto& times = late_reply_times_[server_id];
    std::shift_right(times.begin(), times.end(), 1);
    times.front() = clock_.get_time();
  }
  peer = {clock_.get_time(), clock_.get_time(), std::nullopt, false, peer.avoided_until};
}

void PeerMonitor::record_failure(ServerId server_id) {
  record_request(server_id);
  peers_[server_id].has_failed = true;
}

void PeerMonitor::avoid_server(ServerId server_id) {
  peers_[server_id].avoided_until = clock_.get_deadline(kObservationLifetime * view_.get_failure_timeout());
}

bool PeerMonitor::is_suspected(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  if (found == peers_.end() || !found->second.unanswered_since || is_outdated(found->second)) return false;
  // The peer may have failed up to one tick before the first unanswered request.
  return found->second.has_failed ||
         measure_silence(*found->second.unanswered_since) >= view_.get_failure_timeout() - get_tick_interval();
}

bool PeerMonitor::is_lagging(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  return found != peers_.end() && is_request_late(found->second) && !is_outdated(found->second) && is_site_punctual();
}

bool PeerMonitor::is_unresponsive(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  if (found == peers_.end()) return false;
  return found->second.avoided_until > clock_.get_time() || is_suspected(server_id) || is_lagging(server_id);
}

bool PeerMonitor::is_avoided(ServerId server_id) const {
  return is_unresponsive(server_id) ||
         (is_site_punctual() && has_late_reply(server_id, kLagLifetime * view_.get_failure_timeout()));
}

std::set<ServerId> PeerMonitor::select_servers(bool (PeerMonitor::*predicate)(ServerId) const) const {
  std::set<ServerId> servers;
  for (const auto& [server_id, peer] : peers_) {
    if ((this->*predicate)(server_id)) servers.insert(server_id);
  }
  return servers;
}

std::vector<ServerId> PeerMonitor::list_slow_peers(ServerId own_id) const {
  const auto is_recent = [&](const std::optional<TimePoint>& time) {
    return time && clock_.get_time() - *time < kObservationLifetime * view_.get_failure_timeout();
  };
  std::vector<ServerId> slow_peers;
  std::size_t punctual_count = 0;
  std::size_t late_count = 0;
  for (const auto& [server_id, peer] : peers_) {
    if (server_id == own_id || is_outdated(peer)) continue;
    const auto found = late_reply_times_.find(server_id);
    const bool was_late = found != late_reply_times_.end() && is_recent(found->second.front());
    // A peer that is late again right after a late reply has stalled its logs for most of that time.
    const bool is_late_again =
        was_late && is_request_late(peer) && *peer.unanswered_since - *found->second.front() < 2 * get_tick_interval();
    if (is_late_again || (was_late && is_recent(found->second.back()))) slow_peers.push_back(server_id);
    if (!view_.is_server_slow(server_id)) ++(was_late ? late_count : punctual_count);
  }
  if (punctual_count == 0 || late_count > std::max(punctual_count, kMaxOutlierCount)) slow_peers.clear();
  const auto lagging_count = std::ranges::count_if(late_reply_times_, [&](const auto& entry) {
    return !view_.is_server_slow(entry.first) &&
           has_late_reply(entry.first, kLagLifetime * view_.get_failure_timeout());
  });
  if (std::cmp_greater(lagging_count, kMaxOutlierCount) && clock_.get_time() >= own_delay_end_time_) {
    slow_peers.push_back(own_id);
  }
  return slow_peers;
}

bool PeerMonitor::has_recent_reply(ServerId server_id) const {
  const auto found = peers_.find(server_id);
  return found != peers_.end() && measure_silence(found->second.last_reply_time) < 3 * get_tick_interval();
}

bool PeerMonitor::has_responsive_peer(ServerId own_id) const {
  return std::ranges::any_of(peers_,
                             [&](const auto& entry) { return entry.first != own_id && has_recent_reply(entry.first); });
}

Duration PeerMonitor::get_failure_duration(ServerId server_id) const {
  return is_suspected(server_id) ? clock_.get_time() - *peers_.at(server_id).unanswered_since : Duration{};
}

}  // namespace paldera::shardlog
