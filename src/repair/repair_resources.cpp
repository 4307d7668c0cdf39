#include "repair/repair_resources.h"

#include <algorithm>
#include <utility>

namespace paldera {

bool RepairResources::update_health(const std::vector<ServerHealth>& servers) {
  bool has_changed = false;
  std::vector<bool> was_attached;
  was_attached.reserve(devices_.size());
  for (Device& device : devices_) was_attached.push_back(std::exchange(device.is_attached, false));
  for (Server& server : servers_) {
    if (std::ranges::find(servers, server.server_id, &ServerHealth::server_id) != servers.end()) continue;
    // It was removed from the site.
    has_changed |= std::exchange(server.state, pb::SERVER_STATE_DOWN) != pb::SERVER_STATE_DOWN;
    server.mode = pb::SERVER_MODE_EVACUATING;
    server.writable_devices.clear();
  }
  for (const ServerHealth& health : servers) {
    std::vector<std::uint32_t> writable_devices;
    for (const DeviceHealth& device : health.devices) {
      const std::uint32_t device_index = get_device_index(health.server_id, device.device_id, device.tier);
      devices_[device_index].health = device;
      devices_[device_index].is_attached = !device.is_failed;
      if (device.tier == pb::TIER_CAPACITY && !device.is_failed && device.has_space &&
          health.state != pb::SERVER_STATE_DOWN) {
        writable_devices.push_back(device_index);
      }
    }
    Server& server = servers_[get_server_index(health.server_id)];
    const bool has_new_state = server.state != health.state || server.down_since == TimePoint{};
    if (has_new_state) server.down_since = std::max(health.down_since, TimePoint{1ns});
    has_changed |= has_new_state || server.writable_devices.empty() != writable_devices.empty();
    has_changed |= std::exchange(server.mode, health.mode) != health.mode;
    server.state = health.state;
    server.writable_devices = std::move(writable_devices);
  }
  has_changed |= !std::ranges::equal(was_attached, devices_, {}, {}, &Device::is_attached);
  destination_count_ =
      std::ranges::count_if(servers_, [](const Server& server) { return !server.writable_devices.empty(); });
  return has_changed;
}

bool RepairResources::update_domains(const FailureDomains& domains) {
  if (domains == domains_) return false;
  domains_ = domains;
  for (Server& server : servers_) server.location = domains_.get_location(server.server_id);
  return true;
}

std::uint32_t RepairResources::add_device(ServerId server_id, DeviceId device_id, pb::Tier tier) {
  devices_.push_back({.health = {.device_id = device_id, .tier = tier},
                      .server_index = get_server_index(server_id),
                      .load = RepairLoad(priority_count_)});
  return device_indexes_[{server_id, device_id}] = devices_.size() - 1;
}

void RepairResources::reset_assigned_bytes() {
  for (Device& device : devices_) device.read_bytes = device.written_bytes = 0;
}

std::uint32_t RepairResources::get_server_index(ServerId server_id) {
  const auto [position, is_new] = server_indexes_.try_emplace(server_id, servers_.size());
  if (is_new)
    servers_.push_back(
        {.server_id = server_id, .load = RepairLoad(priority_count_), .location = domains_.get_location(server_id)});
  return position->second;
}

}  // namespace paldera
