#include "manager/site_state.h"

#include <set>

#include "manager/admission/tier_levels.h"
#include "manager/device_counters.h"
#include "topology/connection_allowance.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"
#include "topology/server_loads.h"

namespace paldera {
namespace {

// Admission is recomputed on heartbeats, at a cost that grows with the site, so the interval grows too.
constexpr Duration kAdmissionIntervalPerServer = 40us;
// A new manager waits this many failure timeouts at most for the first heartbeats.
constexpr int kWarmUpFactor = 2;
// Bound on the map entries and loads in all responses together; a server that gets none asks again. Without it, 500
// copies of a large map delay the responses past their timeout, and every retry adds another copy.
constexpr double kUpdateBytesPerSecond = 16e6;
// While many heartbeats are late, because the updates may be what delays them.
constexpr double kCongestedUpdateBytesPerSecond = 4e6;
constexpr Duration kUpdateBurstDuration = 125ms;
constexpr int kMaxRecordedBeamlineCount = 1000;

// Returns by how much a cumulative counter has grown.
double compute_increase(std::uint64_t previous, std::uint64_t present) {
  return present > previous ? static_cast<double>(present - previous) : 0;
}

// Paths would be most of the map's size, so it has them only where an operator needs them.
pb::DeviceInfo make_map_device(pb::DeviceInfo device) {
  if (!device.is_failed() && !device.is_slow()) device.clear_path();
  device.clear_was_used_before_attachment();
  return device;
}

bool is_same_device(const pb::DeviceInfo& left, const pb::DeviceInfo& right, bool is_right_failed) {
  return left.device_id() == right.device_id() && left.size_bytes() == right.size_bytes() &&
         left.is_failed() == is_right_failed && left.is_slow() == right.is_slow();
}

}  // namespace

SiteState::SiteState(const ClusterView& view, ServerId predecessor_id, TimePoint now)
    : view_(view), predecessor_id_(predecessor_id), start_time_(now), admission_(now) {
  if (const pb::ServerInfo* predecessor = view.find_server(predecessor_id)) {
    health_.add_server(predecessor_id, predecessor->state(), now - view.get_failure_timeout());
  }
  for (const pb::ServerInfo& server : view.get_map().servers()) {
    if (server.is_slow()) slow_servers_.mark_slow(ServerId{server.server_id()}, now);
  }
  track_map_changes(now);
}

void SiteState::track_map_changes(TimePoint now) {
  const pb::ClusterMap& map = view_.get_map();
  if (map.version() == tracked_map_version_ && !map_entries_.empty()) return;
  // In versions that this manager has not seen, any entry may have changed and changed back.
  if (map.version() != tracked_map_version_ + 1) map_entries_.clear();
  tracked_map_version_ = map.version();
  write_rules_.record_map(map);
  for (const pb::RemovedServer& server : map.removed_servers()) {
    const ServerId server_id{server.server_id()};
    health_.remove_server(server_id);
    if (reports_.erase(server_id) > 0) admission_.record_demands(server_id, {}, now);
  }
  const TimePoint allowance_end = now + compute_connection_allowance(map);
  for (const pb::ServerInfo& server : map.servers()) {
    health_.add_server(ServerId{server.server_id()}, server.state(), allowance_end);
    MapEntry& entry = map_entries_[ServerId{server.server_id()}];
    std::string serialized_server = server.SerializeAsString();
    if (entry.serialized_server == serialized_server) continue;
    entry.serialized_server = std::move(serialized_server);
    entry.server_without_devices = server;
    pb::DeviceList device_list;
    device_list.mutable_devices()->Swap(entry.server_without_devices.mutable_devices());
    std::string serialized_devices = device_list.SerializeAsString();
    if (entry.version == 0 || entry.serialized_devices != serialized_devices) entry.devices_version = map.version();
    entry.serialized_devices = std::move(serialized_devices);
    entry.version = map.version();
  }
}

Status SiteState::record_heartbeat(const pb::SendHeartbeat::Request& request, TimePoint now) {
  const ServerId server_id{request.server_id()};
  track_map_changes(now);
  if (view_.find_server(server_id) == nullptr) {
    return make_error(ErrorCode::kUnavailable, "server_id={} is not in the manager's cluster map", server_id);
  }
  // Such a server was started with an older program while the format rose. It is marked down.
  if (view_.get_format_version() > request.program_format_version()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the program of server_id={} does not support the site's format {}", server_id,
                      view_.get_format_version());
  }
  const auto previous = reports_.find(server_id);
  const bool is_continuation = previous != reports_.end() && previous->second.incarnation == request.incarnation();
  if (is_continuation ? request.serial() <= previous->second.serial : !request.has_configuration()) {
    return make_error(ErrorCode::kUnavailable, "heartbeat serial={} of server_id={} is out of order", request.serial(),
                      server_id);
  }
  ServerReport& report = reports_[server_id];
  if (is_continuation) {
    const double drained_bytes =
        compute_increase(report.drained_bytes, request.drained_bytes()) * get_code_efficiency(view_.get_settings());
    admission_.record_drained_bytes(drained_bytes, drained_bytes * compute_flash_allocation_ratio(report.load), now);
    if (!is_replica_full_) {
      admission_.record_replication_reads(
          compute_increase(report.replication_read_bytes, request.replication_read_bytes()), now);
    }
  }
  report.incarnation = request.incarnation();
  report.serial = request.serial();
  report.program_format_version = request.program_format_version();
  report.drained_bytes = request.drained_bytes();
  report.replication_read_bytes = request.replication_read_bytes();
  report.wall_unix_ns = request.has_wall_unix_ns() ? std::optional(request.wall_unix_ns()) : std::nullopt;
  report.receive_time = now;
  report.led_shard_count = request.led_shard_ids_size();
  if (request.has_configuration()) report.configuration = request.configuration();
  if (request.has_load()) {
    report.load = request.load();
    report.load.set_server_id(request.server_id());
    report.load_serial = ++load_serial_;
  }
  record_devices(request, report);
  for (const pb::ShardSummary& summary : request.shard_summaries()) record_shard_summary(summary, now);
  admission_.record_demands(server_id, request.demands(), now);
  write_rules_.record_heartbeat(request);

  HealthReport health_report{request.incarnation(), request.is_reconciled()};
  for (const std::uint32_t id : request.unreachable_server_ids())
    health_report.unreachable_servers.push_back(ServerId{id});
  health_.record_heartbeat(server_id, std::move(health_report), now);
  return {};
}

void SiteState::record_devices(const pb::SendHeartbeat::Request& request, ServerReport& report) {
  if (request.has_device_list()) {
    for (const pb::DeviceInfo& device : report.device_list.devices()) {
      if (std::ranges::count(request.device_list().devices(), device.device_id(), &pb::DeviceInfo::device_id) == 0) {
        device_statistics_.erase(DeviceId{device.device_id()});
      }
    }
    report.device_list = request.device_list();
  }
  for (const pb::DeviceCounters& counters : request.device_counters()) {
    device_statistics_[DeviceId{counters.device_id()}] = from_proto(counters);
  }
}

void SiteState::record_shard_summary(const pb::ShardSummary& summary, TimePoint now) {
  const auto [entry, is_first] = shard_summaries_.try_emplace(ShardId{summary.shard_id()}, summary);
  if (is_first) return;
  pb::ShardSummary& known = entry->second;
  const bool is_older = summary.published_bytes() < known.published_bytes() ||
                        summary.acknowledged_bytes() < known.acknowledged_bytes() ||
                        summary.damage_version() < known.damage_version();
  // A deposed leader can still report, and heartbeats can overtake the answers to a status request.
  if (is_older) return;
  admission_.record_published_bytes(compute_increase(known.published_bytes(), summary.published_bytes()), now);
  if (is_primary_site(view_.get_map().role())) {
    admission_.record_replicated_bytes(compute_increase(known.acknowledged_bytes(), summary.acknowledged_bytes()), now);
  }
  known = summary;
}

void SiteState::fill_response(const pb::SendHeartbeat::Request& request, pb::SendHeartbeat::Response& response,
                              TimePoint now) {
  if (update_ready_time_ <= now + kUpdateBurstDuration) add_updates(request, response, now);
  const bool is_relevant = request.has_load() || !request.demands().empty() || !request.shard_summaries().empty();
  if (!is_warmed_up_ ||
      (is_relevant && now - admission_update_time_ >= kAdmissionIntervalPerServer * view_.get_map().servers_size())) {
    update_admission(now);
  }
  if (is_warmed_up_) {
    *response.mutable_shares() = admission_.get_shares(ServerId{request.server_id()});
    write_rules_.record_sent_shares(ServerId{request.server_id()});
  }
}

void SiteState::add_updates(const pb::SendHeartbeat::Request& request, pb::SendHeartbeat::Response& response,
                            TimePoint now) {
  add_map(request.map_version(), response);
  if (request.map_version() == view_.get_map().version() && request.has_refusal_digest() &&
      request.refusal_digest() != view_.get_refusal_digest()) {
    *response.mutable_proposals()->mutable_refusals() = view_.get_map().proposals().refusals();
  }
  if (request.has_load_serial() && request.load_serial() < load_serial_) {
    for (const auto& [server_id, report] : reports_) {
      if (report.load_serial > request.load_serial()) *response.add_loads() = report.load;
    }
    response.set_load_serial(load_serial_);
  }
  const double bytes_per_second = health_.has_mass_silence() ? kCongestedUpdateBytesPerSecond : kUpdateBytesPerSecond;
  update_ready_time_ =
      std::max(update_ready_time_, now) + from_seconds(static_cast<double>(response.ByteSizeLong()) / bytes_per_second);
}

void SiteState::add_map(std::uint64_t known_version, pb::SendHeartbeat::Response& response) const {
  const pb::ClusterMap& map = view_.get_map();
  if (known_version >= map.version()) return;
  pb::ClusterMap& partial_map = *response.mutable_map();
  partial_map.set_version(map.version());
  partial_map.set_role(map.role());
  if (map.has_role_state()) *partial_map.mutable_role_state() = map.role_state();
  if (map.has_proposals()) *partial_map.mutable_proposals() = map.proposals();
  partial_map.set_has_lost_primary(map.has_lost_primary());
  partial_map.set_has_resumed_purges(map.has_resumed_purges());
  partial_map.set_configuration_digest(map.configuration_digest());
  partial_map.set_is_rebalancing_paused(map.is_rebalancing_paused());
  *partial_map.mutable_removed_servers() = map.removed_servers();
  *partial_map.mutable_settings() = map.settings();
  if (map.has_peer()) *partial_map.mutable_peer() = map.peer();
  for (const pb::ServerInfo& server : map.servers()) {
    const MapEntry& entry = map_entries_.at(ServerId{server.server_id()});
    if (entry.devices_version > known_version) {
      *partial_map.add_servers() = server;
    } else if (entry.version > known_version) {
      *partial_map.add_servers() = entry.server_without_devices;
      response.add_same_device_server_ids(server.server_id());
    }
  }
  response.set_is_map_partial(partial_map.servers_size() < map.servers_size());
}

void SiteState::update_health(TimePoint now) {
  track_map_changes(now);
  health_.update_states(now, view_.get_failure_timeout());
  for (const auto& [server_id, report] : reports_) {
    if (health_.is_silent(server_id, now, view_.get_failure_timeout())) admission_.record_demands(server_id, {}, now);
  }
  update_slow_servers(now);
}

void SiteState::update_slow_servers(TimePoint now) {
  const auto is_slow_flash = [](const pb::DeviceInfo& device) {
    return device.tier() == pb::TIER_FLASH && device.is_slow() && !device.is_failed();
  };
  std::vector<SlownessReport> reports;
  for (const auto& [server_id, report] : reports_) {
    if (health_.get_state(server_id) == pb::SERVER_STATE_DOWN) continue;
    reports.push_back({server_id, std::ranges::any_of(report.device_list.devices(), is_slow_flash)});
    for (const std::uint32_t id : report.load.slow_peer_ids()) reports.back().slow_peers.push_back(ServerId{id});
  }
  slow_servers_.update_servers(reports, now, view_.get_failure_timeout());
}

void SiteState::update_admission(TimePoint now) {
  const auto is_awaited = [&](const pb::ServerInfo& server) {
    const ServerId server_id{server.server_id()};
    return server.state() != pb::SERVER_STATE_DOWN && server_id != predecessor_id_ && !reports_.contains(server_id);
  };
  is_warmed_up_ = is_warmed_up_ || now - start_time_ >= kWarmUpFactor * view_.get_failure_timeout() ||
                  std::ranges::none_of(view_.get_map().servers(), is_awaited);
  if (!is_warmed_up_) return;
  admission_update_time_ = now;
  admission_.update_decisions(compute_usage(), view_.get_map(), now);
  write_rules_.record_refusals(admission_.get_refusals());
}

bool SiteState::are_write_rules_in_force(TimePoint now) {
  track_map_changes(now);
  return std::ranges::all_of(write_rules_.list_outdated_servers(), [&](ServerId server_id) {
    return health_.is_silent(server_id, now, view_.get_failure_timeout());
  });
}

SiteUsage SiteState::compute_usage() const {
  std::vector<TierSpace> flash_spaces;
  std::vector<TierSpace> capacity_spaces;
  std::size_t writable_server_count = 0;
  std::uint64_t disk_count = 0;
  for (const auto& [server_id, report] : reports_) {
    if (health_.get_state(server_id) == pb::SERVER_STATE_DOWN || view_.is_server_evacuating(server_id)) continue;
    flash_spaces.push_back(get_flash_space(report.load));
    capacity_spaces.push_back(get_capacity_space(report.load));
    if (has_chunk_devices(report.load)) ++writable_server_count;
    disk_count += std::ranges::count_if(report.device_list.devices(), [](const pb::DeviceInfo& device) {
      return device.tier() == pb::TIER_CAPACITY && !device.is_failed();
    });
  }
  const pb::SiteSettings& settings = view_.get_settings();
  SiteUsage usage{compute_site_usage(flash_spaces, view_), compute_site_usage(capacity_spaces, view_)};
  if (usage.capacity.size_bytes > 0) {
    // One round of moves can change the level of a server by this much, although no data is deleted.
    const auto moving_bytes = static_cast<double>(kMovesPerDestinationDisk * disk_count * settings.chunk_size_bytes());
    usage.capacity.hysteresis_level = moving_bytes * get_code_efficiency(settings) / usage.capacity.size_bytes;
  }
  usage.unreadable_backlog_bytes = unreadable_backlog_bytes_;
  const auto peer_report = usage.unreadable_backlog_bytes.extract(kDivergedBacklogName);
  bool has_diverged_dataset = false;
  std::uint64_t diverged_backlog_bytes = 0;
  usage.writable_server_count = writable_server_count;
  usage.has_too_many_full_state_directories = has_too_many_full_state_directories(view_);
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    if (beamline.quota_bytes() != 0) usage.quota_used_bytes[beamline.name()] = 0;
  }
  for (const auto& [shard_id, summary] : shard_summaries_) {
    usage.backlog_bytes += summary.backlog_bytes();
    has_diverged_dataset |= summary.diverged_dataset_count() > 0;
    diverged_backlog_bytes += summary.diverged_backlog_bytes();
    if (usage.quota_used_bytes.empty()) continue;
    for (const pb::BeamlineUsage& beamline : summary.beamlines()) {
      const auto found = usage.quota_used_bytes.find(beamline.name());
      if (found == usage.quota_used_bytes.end()) continue;
      found->second += beamline.size_bytes();
      usage.quota_draft_bytes[beamline.name()] += beamline.draft_bytes();
    }
  }
  // Leaders before format 6 do not set diverged_backlog_bytes, and a new leader may still be searching.
  if (peer_report && has_diverged_dataset) {
    diverged_backlog_bytes = std::max(diverged_backlog_bytes, peer_report.mapped());
  }
  // A diverged dataset counts with its replicated bytes too, and cannot grow.
  usage.backlog_bytes -= std::min(diverged_backlog_bytes, usage.backlog_bytes);
  return usage;
}

bool SiteState::is_entry_current(const pb::ServerInfo& server) const {
  const ServerId server_id{server.server_id()};
  // A new manager may have started from an older map than the stored one.
  if (!map_entries_.contains(server_id) || !health_.has_decided_state(server_id)) return true;
  if (server.state() != health_.get_state(server_id) || server.is_slow() != slow_servers_.is_slow(server_id))
    return false;
  const auto report = reports_.find(server_id);
  if (report == reports_.end()) return true;
  const auto& reported_devices = report->second.device_list.devices();
  return server.incarnation() == report->second.incarnation &&
         std::ranges::equal(server.devices(), reported_devices, [&](const auto& device, const auto& reported) {
           return is_same_device(device, reported, is_device_failed(server, reported));
         });
}

bool SiteState::is_device_failed(const pb::ServerInfo& server, const pb::DeviceInfo& reported_device) {
  if (reported_device.is_failed() || server.state() != pb::SERVER_STATE_DOWN) return reported_device.is_failed();
  return std::ranges::any_of(server.devices(), [&](const pb::DeviceInfo& device) {
    return device.device_id() == reported_device.device_id() && device.is_failed();
  });
}

bool SiteState::has_server_changes() const {
  return !std::ranges::all_of(view_.get_map().servers(), [&](const auto& server) { return is_entry_current(server); });
}

void SiteState::apply_server_changes(pb::ClusterMap& map) const {
  for (pb::ServerInfo& server : *map.mutable_servers()) {
    if (is_entry_current(server)) continue;
    server.set_state(health_.get_state(ServerId{server.server_id()}));
    server.set_is_slow(slow_servers_.is_slow(ServerId{server.server_id()}));
    const auto report = reports_.find(ServerId{server.server_id()});
    if (report == reports_.end()) continue;
    server.set_incarnation(report->second.incarnation);
    pb::DeviceList device_list = report->second.device_list;
    for (pb::DeviceInfo& device : *device_list.mutable_devices()) {
      device.set_is_failed(is_device_failed(server, device));
      device = make_map_device(std::move(device));
    }
    server.mutable_devices()->Swap(device_list.mutable_devices());
    // A device that has been absent since its server started has device_id=0, and may be one of the marked devices.
    if (std::ranges::count(server.devices(), 0, &pb::DeviceInfo::device_id) > 0) continue;
    const auto is_gone = [&](std::uint64_t device_id) {
      return std::ranges::count(server.devices(), device_id, &pb::DeviceInfo::device_id) == 0;
    };
    auto& evacuating_ids = *server.mutable_evacuating_device_ids();
    evacuating_ids.erase(std::remove_if(evacuating_ids.begin(), evacuating_ids.end(), is_gone), evacuating_ids.end());
  }
}

bool SiteState::can_raise_format(const pb::ClusterMap& map, TimePoint now) const {
  const auto supports_format = [&](const pb::ServerInfo& server) {
    const ServerId server_id{server.server_id()};
    const auto report = reports_.find(server_id);
    // A silent server may be returning to an older program.
    return report != reports_.end() && report->second.program_format_version >= kProgramFormatVersion &&
           report->second.incarnation == server.incarnation() && server.state() != pb::SERVER_STATE_DOWN &&
           !health_.is_silent(server_id, now, view_.get_failure_timeout());
  };
  return get_site_format_version(map) < kProgramFormatVersion && std::ranges::all_of(map.servers(), supports_format);
}

const pb::ClusterMap* SiteState::find_new_configuration() const {
  const pb::ClusterMap& map = view_.get_map();
  std::map<std::uint64_t, int> server_counts;
  for (const auto& [server_id, report] : reports_) {
    const std::uint64_t digest = report.configuration.configuration_digest();
    if (digest != map.configuration_digest() && 2 * ++server_counts[digest] > map.servers_size()) {
      return &report.configuration;
    }
  }
  return nullptr;
}

std::vector<std::string> SiteState::list_unrecorded_beamlines() const {
  const pb::SiteSettings& settings = view_.get_settings();
  if (settings.beamlines_size() >= kMaxRecordedBeamlineCount) return {};
  std::set<std::string_view> names;
  for (const auto& [shard_id, summary] : shard_summaries_) {
    for (const pb::BeamlineUsage& beamline : summary.beamlines()) names.insert(beamline.name());
  }
  names.erase("");
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) names.erase(beamline.name());
  return {names.begin(), names.end()};
}

}  // namespace paldera
