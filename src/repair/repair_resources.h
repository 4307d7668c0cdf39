#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "topology/failure_domains.h"

namespace paldera {

struct DeviceHealth {
  DeviceId device_id{};
  pb::Tier tier = pb::TIER_CAPACITY;
  bool is_failed = false;
  bool is_slow = false;
  bool has_space = true;  // For one more chunk.
};

struct ServerHealth {
  ServerId server_id{};
  pb::ServerState state = pb::SERVER_STATE_UP;
  TimePoint down_since;
  std::vector<DeviceHealth> devices;
  pb::ServerMode mode = pb::SERVER_MODE_ACTIVE;
};

// The repairs that use one device or server. A repair is limited only by those of the same or a lower margin, so
// urgent work never waits for a slot that less urgent work holds.
class RepairLoad {
 public:
  explicit RepairLoad(std::size_t priority_count) : cumulative_counts_(priority_count) {}

  // The repairs whose priority value is at most `priority`.
  int get_task_count(std::uint32_t priority) const { return cumulative_counts_[priority]; }
  void add_tasks(std::uint32_t priority, int task_count) {
    for (std::size_t index = priority; index < cumulative_counts_.size(); ++index) {
      cumulative_counts_[index] += task_count;
    }
  }

 private:
  std::vector<int> cumulative_counts_;
};

// The scheduler's table of servers and devices. Indexes are stable, so segments refer to devices by index.
class RepairResources {
 public:
  struct Device {
    DeviceHealth health;
    std::uint32_t server_index = 0;
    RepairLoad load;
    std::uint64_t read_bytes = 0;  // Assigned since the site was last fully protected.
    std::uint64_t written_bytes = 0;
    bool is_attached = false;  // The cluster map lists it, and not as failed.
  };
  struct Server {
    ServerId server_id{};
    pb::ServerState state = pb::SERVER_STATE_DOWN;
    pb::ServerMode mode = pb::SERVER_MODE_ACTIVE;
    TimePoint down_since;
    std::vector<std::uint32_t> writable_devices;  // Empty if the server cannot be a destination.
    RepairLoad load;
    TimePoint penalty_end;  // It failed a repair recently.
    DomainLocation location;
  };

  explicit RepairResources(std::size_t priority_count) : priority_count_(priority_count) {}

  // Returns true if a server changed its state or its ability to be a destination, or a device came or went.
  bool update_health(const std::vector<ServerHealth>& servers);
  // Returns true if they have changed.
  bool update_domains(const FailureDomains& domains);
  // Adds the device, and its server as down, if they are unknown.
  std::uint32_t get_device_index(ServerId server_id, DeviceId device_id, pb::Tier tier) {
    const auto position = device_indexes_.find({server_id, device_id});
    return position != device_indexes_.end() ? position->second : add_device(server_id, device_id, tier);
  }
  void reset_assigned_bytes();

  Device& get_device(std::uint32_t device_index) { return devices_[device_index]; }
  const Device& get_device(std::uint32_t device_index) const { return devices_[device_index]; }
  Server& get_device_server(std::uint32_t device_index) { return servers_[devices_[device_index].server_index]; }
  const Server& get_device_server(std::uint32_t device_index) const {
    return servers_[devices_[device_index].server_index];
  }
  const std::vector<Server>& get_servers() const { return servers_; }
  const FailureDomains& get_domains() const { return domains_; }
  std::size_t get_destination_count() const { return destination_count_; }

 private:
  using DeviceKey = std::pair<ServerId, DeviceId>;
  struct DeviceKeyHash {
    std::size_t operator()(const DeviceKey& key) const { return to_integer(key.second) + to_integer(key.first); }
  };

  std::uint32_t add_device(ServerId server_id, DeviceId device_id, pb::Tier tier);
  std::uint32_t get_server_index(ServerId server_id);

  std::size_t priority_count_;
  FailureDomains domains_;
  std::vector<Server> servers_;
  std::vector<Device> devices_;
  std::map<ServerId, std::uint32_t> server_indexes_;
  // Searched for every chunk of a listed segment.
  boost::unordered_flat_map<DeviceKey, std::uint32_t, DeviceKeyHash> device_indexes_;
  std::size_t destination_count_ = 0;
};

}  // namespace paldera
