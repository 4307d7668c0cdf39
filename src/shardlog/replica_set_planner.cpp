#include "shardlog/replica_set_planner.h"

#include <algorithm>

#include "shardlog/shard_record.h"
#include "topology/placement.h"
#include "topology/wan_reachability.h"

namespace paldera::shardlog {

namespace {
// In failure timeouts.
constexpr int kStablePeriod = 10;
constexpr int kIdlePeriod = 10;
constexpr int kSlowMarkLifetime = 120;
constexpr int kMultipleFailureGrace = 4;
constexpr int kNewHomeReportDelay = 2;
}  // namespace

bool ReplicaSetPlanner::update_home_servers() {
  const pb::ClusterMap& map = host_.view.get_map();
  if (std::exchange(map_version_, map.version()) == map.version()) return false;
  std::vector<ServerId> home_servers = get_home_servers(host_.view, shard_id_);
  if (home_servers == home_servers_) return false;
  home_servers_ = std::move(home_servers);
  home_change_time_ = host_.clock.get_time();
  return true;
}

void ReplicaSetPlanner::record_status(ServerId server_id, const pb::ReplicaStatus& status) {
  Report& report = reports_[server_id];
  if (!report.status || report.is_healthy != status.has_working_store()) report.change_time = host_.clock.get_time();
  report.is_healthy = status.has_working_store();
  if (server_id == host_.server_id &&
      (!report.status || report.status->applied_position() != status.applied_position())) {
    commit_time_ = host_.clock.get_time();
  }
  report.status = status;
  report.status->clear_record();
  if (status.applied_position() > 0) report.is_new_replica = false;
}

void ReplicaSetPlanner::update_health() {
  const ClusterView& view = host_.view;
  for (const ServerId server_id : home_servers_) {
    const pb::ServerInfo* server = view.find_server(server_id);
    if (server == nullptr || server->state() == pb::SERVER_STATE_DOWN || server->mode() != pb::SERVER_MODE_ACTIVE) {
      slow_times_.erase(server_id);
    } else if (server->is_slow()) {
      slow_times_[server_id] = host_.clock.get_time();
    }
  }
  for (auto& [server_id, report] : reports_) {
    if (!report.is_healthy || !host_.peers.is_suspected(server_id)) continue;
    report.is_healthy = false;
    report.change_time = host_.clock.get_time();
  }
}

const ReplicaSetPlanner::Report& ReplicaSetPlanner::get_report(ServerId server_id) const {
  static const Report kNoReport;
  const auto found = reports_.find(server_id);
  return found == reports_.end() ? kNoReport : found->second;
}

std::int64_t ReplicaSetPlanner::get_reported_revision(ServerId server_id) const {
  const Report& report = get_report(server_id);
  return report.status ? report.status->revision() : 0;
}

Duration ReplicaSetPlanner::get_failure_duration(ServerId server_id) const {
  const Report& report = get_report(server_id);
  if (!report.status) return host_.peers.get_failure_duration(server_id);
  return report.is_healthy ? Duration{} : host_.clock.get_time() - report.change_time;
}

bool ReplicaSetPlanner::is_stable(ServerId server_id) const {
  const Report& report = get_report(server_id);
  return report.is_healthy && !host_.view.is_server_down(server_id) && host_.view.is_server_preferred(server_id) &&
         host_.clock.get_time() - report.change_time >= kStablePeriod * host_.get_failure_timeout();
}

bool ReplicaSetPlanner::was_recently_slow(ServerId server_id) const {
  const auto found = slow_times_.find(server_id);
  return found != slow_times_.end() &&
         host_.clock.get_time() - found->second < kSlowMarkLifetime * host_.get_failure_timeout();
}

std::vector<ServerId> ReplicaSetPlanner::list_complete_replicas(const pb::ShardLogRecord& record) const {
  std::vector<ServerId> replicas = get_replicas(record);
  std::erase_if(replicas, [&](ServerId server_id) {
    const Report& report = get_report(server_id);
    return !report.is_healthy || !is_replica_complete(*report.status, record);
  });
  return replicas;
}

bool ReplicaSetPlanner::awaits_first_report(const pb::ShardLogRecord& record) const {
  return std::ranges::any_of(get_replicas(record), [&](ServerId server_id) {
    return !get_report(server_id).status && !host_.peers.is_suspected(server_id);
  });
}

bool ReplicaSetPlanner::is_ready(ServerId server_id, const pb::ShardLogRecord& record) const {
  const Report& report = get_report(server_id);
  return report.is_healthy && is_replica_complete(*report.status, record) && report.status->can_take_over();
}

LogPosition ReplicaSetPlanner::get_trimmable_position(const pb::ShardLogRecord& record, bool is_log_large) const {
  std::vector<LogPosition> positions;
  LogPosition limit = get_open_position(record);
  for (const ServerId server_id : get_replicas(record)) {
    const Report& report = get_report(server_id);
    if (report.status) positions.push_back(report.status->flushed_position());
    // A replica that is being seeded needs the log from its snapshot on.
    if (report.is_healthy && !is_log_large) limit = std::min(limit, positions.back());
  }
  if (positions.size() < host_.get_copy_count()) return 0;
  std::ranges::sort(positions, std::greater{});
  return std::min(limit, positions[host_.get_copy_count() - 1]);
}

std::vector<ServerId> ReplicaSetPlanner::find_lost_replicas(const std::vector<ServerId>& replicas,
                                                            bool is_log_large) const {
  std::vector<ServerId> lost = replicas;
  std::erase_if(lost, [&](ServerId server_id) { return get_failure_duration(server_id) == Duration{}; });
  Duration grace(host_.view.get_settings().repair_grace_ns());
  if (lost.size() > 1) grace = std::min(grace, kMultipleFailureGrace * host_.get_failure_timeout());
  std::erase_if(lost, [&](ServerId server_id) {
    return !is_log_large && !get_report(server_id).is_new_replica && get_failure_duration(server_id) < grace;
  });
  // The delay lets a new home server report, so that it becomes the replacement.
  if (host_.clock.get_time() - home_change_time_ < kNewHomeReportDelay * host_.get_failure_timeout()) return lost;
  std::ranges::copy_if(replicas, std::back_inserter(lost), [&](ServerId server_id) {
    return host_.view.is_server_evacuating(server_id) && std::ranges::count(lost, server_id) == 0;
  });
  return lost;
}

Spread ReplicaSetPlanner::make_spread(const std::vector<ServerId>& servers) const {
  const FailureDomains& domains = host_.view.get_domains();
  return {domains, domains.get_copy_limits(), servers};
}

std::optional<ServerId> ReplicaSetPlanner::choose_new_replica(const pb::ShardLogRecord& record,
                                                              std::vector<ServerId> kept_replicas, bool is_required) {
  for (const ServerId server_id : home_servers_) {
    const bool is_usable = is_required ? get_report(server_id).is_healthy : is_stable(server_id);
    if (is_usable && !has_replica(record, server_id)) return server_id;
  }
  const ClusterView& view = host_.view;
  // Home servers that are up will end the crowding.
  const auto is_down = [&](ServerId server_id) { return view.is_server_down(server_id); };
  if (!is_required && (std::ranges::none_of(home_servers_, is_down) || !make_spread(kept_replicas).is_crowded())) {
    return std::nullopt;
  }
  PlacementRequest request{.server_count = 1, .uses_reserve = true, .member_servers = std::move(kept_replicas)};
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    const ServerId server_id{server.server_id()};
    if (has_replica(record, server_id) || host_.peers.is_suspected(server_id)) {
      request.excluded_servers.insert(server_id);
    }
  }
  Random& random = host_.runtime.random;
  std::optional<ServerId> new_replica;
  if (!is_required) {
    new_replica = find_less_crowded_server(view, request.member_servers, request.excluded_servers, random);
  } else if (const auto servers = choose_servers(view, request, random); servers.is_ok()) {
    new_replica = servers->front();
  }
  if (new_replica) reports_.erase(*new_replica);
  return new_replica;
}

void ReplicaSetPlanner::sort_by_preference(std::vector<ServerId>& servers) const {
  std::ranges::sort(servers, {}, [&](ServerId server_id) {
    return std::tuple(std::ranges::find(home_servers_, server_id), host_.view.is_server_evacuating(server_id),
                      server_id != host_.server_id, server_id);
  });
}

std::vector<ServerId> ReplicaSetPlanner::plan_replicas(const pb::ShardLogRecord& record, bool is_log_large) {
  const std::size_t copy_count = host_.get_copy_count();
  std::vector<ServerId> replicas = get_replicas(record);
  if (replicas.size() > copy_count) {
    std::vector<ServerId> ready = replicas;
    std::erase_if(ready, [&](ServerId server_id) { return !is_ready(server_id, record); });
    sort_by_preference(ready);
    std::erase_if(ready, [&](ServerId server_id) { return host_.view.is_server_evacuating(server_id); });
    ready = make_spread({}).add_best_candidates(std::move(ready), copy_count);
    sort_by_preference(ready);
    // A home server that is still being seeded stays, unless it has failed. So does one that may end a crowding.
    const bool is_crowded = make_spread(ready).is_crowded();
    const bool awaits_replica = std::ranges::any_of(replicas, [&](ServerId server_id) {
      const Report& report = get_report(server_id);
      if (is_ready(server_id, record)) return false;
      if (std::ranges::count(home_servers_, server_id) > 0) return report.is_healthy;
      return is_crowded && report.is_new_replica && get_failure_duration(server_id) == Duration{};
    });
    if (ready.size() == copy_count && !awaits_replica) {
      return std::ranges::count(ready, host_.server_id) > 0 ? ready : replicas;
    }
  }
  const std::vector<ServerId> lost = find_lost_replicas(replicas, is_log_large);
  const bool is_required = replicas.size() - lost.size() < copy_count;
  if (!is_required && replicas.size() > copy_count) return replicas;
  std::vector<ServerId> kept = replicas;
  std::erase_if(kept, [&](ServerId server_id) { return std::ranges::count(lost, server_id) > 0; });
  if (const std::optional<ServerId> new_replica = choose_new_replica(record, std::move(kept), is_required)) {
    // Replacements that fail in turn must not grow the set without bound.
    if (replicas.size() >= 2 * copy_count) std::erase(replicas, lost.back());
    reports_[*new_replica].is_new_replica = true;
    replicas.push_back(*new_replica);
    sort_by_preference(replicas);
  }
  return replicas;
}

std::optional<ServerId> ReplicaSetPlanner::find_preferred_leader(const pb::ShardLogRecord& record) const {
  const ClusterView& view = host_.view;
  const auto compute_rank = [&](ServerId server_id) {
    if (!view.is_server_preferred(server_id)) return 2;
    return is_reachable_from_replica(view.get_map(), server_id) ? 0 : 1;
  };
  const int own_rank = compute_rank(host_.server_id);
  for (int rank = 0; rank < own_rank; ++rank) {
    for (const ServerId server_id : get_replicas(record)) {
      if (compute_rank(server_id) == rank && is_ready(server_id, record)) return server_id;
    }
  }
  // A handover stalls the writers, and a server that was slow is likely to hand the shard over again.
  const bool is_idle = host_.clock.get_time() - commit_time_ >= kIdlePeriod * host_.get_failure_timeout();
  for (const ServerId server_id : home_servers_) {
    if (server_id == host_.server_id) break;
    if (compute_rank(server_id) > own_rank || (!is_idle && was_recently_slow(server_id))) continue;
    if (has_replica(record, server_id) && is_stable(server_id) && is_ready(server_id, record)) return server_id;
  }
  return std::nullopt;
}

}  // namespace paldera::shardlog
