// The part of SiteState that answers status requests.
#include "manager/admission/tier_levels.h"
#include "manager/device_counters.h"
#include "manager/site_state.h"

namespace paldera {

void SiteState::fill_status(pb::SiteStatus& status, bool includes_devices, TimePoint now) const {
  const pb::ClusterMap& map = view_.get_map();
  status.set_site_name(map.settings().site_name());
  status.set_role(map.role());
  status.set_map_version(map.version());
  status.set_backlog_limit_bytes(get_backlog_limit(map));
  fill_server_status(status, includes_devices, now);
  fill_shard_status(status);
  admission_.fill_status(status, now);
}

void SiteState::fill_server_status(pb::SiteStatus& status, bool includes_devices, TimePoint now) const {
  TierSpace flash_space;
  TierSpace capacity_space;
  double drained_bytes = 0;
  for (const pb::ServerInfo& info : view_.get_map().servers()) {
    const ServerId server_id{info.server_id()};
    const auto found = reports_.find(server_id);
    const ServerReport* report = found == reports_.end() ? nullptr : &found->second;
    pb::ServerStatus& server = *status.add_servers();
    server.set_server_id(info.server_id());
    server.set_name(info.name());
    server.set_mode(info.mode());
    server.set_is_slow(info.is_slow());
    server.set_maintenance_end_unix_ns(info.maintenance_end_unix_ns());
    const Duration down_duration = health_.get_down_duration(server_id, now);
    // The map lags behind the health only while the coordinator is unavailable.
    server.set_state(down_duration > view_.get_failure_timeout() ? pb::SERVER_STATE_DOWN : info.state());
    server.set_down_seconds(to_seconds(down_duration));
    for (const pb::DeviceInfo& device : report != nullptr ? report->device_list.devices() : info.devices()) {
      const bool is_failed = is_device_failed(info, device);
      server.set_failed_device_count(server.failed_device_count() + (is_failed ? 1 : 0));
      status.set_slow_device_count(status.slow_device_count() + (device.is_slow() ? 1 : 0));
      if (!includes_devices) continue;
      pb::DeviceStatus& device_status = *server.add_devices();
      *device_status.mutable_info() = device;
      device_status.mutable_info()->set_is_failed(is_failed);
      device_status.set_is_evacuating(view_.is_device_evacuating(server_id, DeviceId{device.device_id()}));
      const auto statistics = device_statistics_.find(DeviceId{device.device_id()});
      if (statistics != device_statistics_.end()) *device_status.mutable_counters() = to_proto(statistics->second);
    }
    status.set_failed_device_count(status.failed_device_count() + server.failed_device_count());
    if (report == nullptr || server.state() == pb::SERVER_STATE_DOWN) continue;

    status.set_servers_up(status.servers_up() + 1);
    if (info.state() == pb::SERVER_STATE_RECONCILING) status.set_servers_reconciling(status.servers_reconciling() + 1);
    *server.mutable_load() = report->load;
    if (report->wall_unix_ns) {
      const Duration offset =
          Duration(*report->wall_unix_ns - status.measured_unix_ns()) + (now - report->receive_time);
      server.set_clock_offset_seconds(to_seconds(offset));
    }
    server.set_led_shard_count(report->led_shard_count);
    flash_space.used_bytes += report->load.flash_used_bytes();
    flash_space.total_bytes += report->load.flash_total_bytes();
    capacity_space.used_bytes += report->load.capacity_used_bytes();
    capacity_space.total_bytes += report->load.capacity_total_bytes();
    drained_bytes += static_cast<double>(report->drained_bytes) * get_code_efficiency(view_.get_settings());
  }
  status.set_servers_total(status.servers_size());
  status.set_drained_bytes(static_cast<std::uint64_t>(drained_bytes));
  if (flash_space.total_bytes != 0) status.set_flash_used_fraction(std::min(1.0, flash_space.get_level()));
  if (capacity_space.total_bytes != 0) status.set_capacity_used_fraction(std::min(1.0, capacity_space.get_level()));
}

void SiteState::fill_shard_status(pb::SiteStatus& status) const {
  const pb::SiteSettings& settings = view_.get_settings();
  status.set_shards_total(settings.shard_count());
  std::map<std::string, pb::BeamlineStatus> beamlines;
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    if (beamline.pending_dataset_depth() == 0) beamlines[beamline.name()].set_quota_bytes(beamline.quota_bytes());
  }
  for (const auto& [shard_id, summary] : shard_summaries_) {
    status.set_undrained_bytes(status.undrained_bytes() + summary.undrained_bytes());
    status.set_dead_bytes(status.dead_bytes() + summary.dead_bytes());
    status.set_staged_bytes(status.staged_bytes() + summary.staged_bytes());
    status.set_staged_file_count(status.staged_file_count() + summary.staged_file_count());
    if (const std::int64_t unix_ns = summary.oldest_staged_unix_ns();
        unix_ns != 0 && (status.oldest_staged_unix_ns() == 0 || unix_ns < status.oldest_staged_unix_ns())) {
      status.set_oldest_staged_unix_ns(unix_ns);
    }
    status.set_relocated_bytes(status.relocated_bytes() + summary.relocated_bytes());
    status.set_backlog_bytes(status.backlog_bytes() + summary.backlog_bytes());
    status.set_backlog_event_count(status.backlog_event_count() + summary.backlog_event_count());
    for (const pb::BeamlineUsage& usage : summary.beamlines()) {
      pb::BeamlineStatus& beamline = beamlines[usage.name()];
      beamline.set_size_bytes(beamline.size_bytes() + usage.size_bytes());
      beamline.set_file_count(beamline.file_count() + usage.file_count());
    }
  }
  beamlines.erase("");
  for (auto& [name, beamline] : beamlines) {
    beamline.set_name(name);
    beamline.set_weight(get_beamline_weight(settings, name));
    beamline.set_guaranteed_bytes_per_second(get_guaranteed_rate(settings, name));
    beamline.set_is_over_quota(beamline.quota_bytes() != 0 && beamline.size_bytes() >= beamline.quota_bytes());
    *status.add_beamlines() = std::move(beamline);
  }
}

}  // namespace paldera
