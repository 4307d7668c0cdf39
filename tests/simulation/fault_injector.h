#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "proto/shardlog.pb.h"
#include "simulation/simulated_cluster.h"

namespace paldera {

// Injects random faults into a simulated cluster and undoes each after a random time. Faults that only delay are
// unlimited. Faults that destroy data stay within promise 1: two devices for each site.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, std::vector<std::string> client_host_names, std::uint64_t seed);

  // Injects `fault_count` faults at random times, `mean_interval` apart, and returns when all are undone.
  Task<void> inject_faults(std::size_t fault_count, Duration mean_interval);

  const std::map<std::string, std::size_t>& get_fault_counts() const { return fault_counts_; }

 private:
  struct Target {
    SimulatedSite& site;
    SimulatedServer& server;
  };
  struct FaultKind {
    std::string_view name;
    std::uint32_t weight;
    bool destroys_data;
    Task<void> (FaultInjector::*inject)(Target);
  };

  static const std::vector<FaultKind>& get_fault_kinds();
  const FaultKind& choose_fault_kind(const SimulatedSite& site);
  Task<void> wait_for_fault_end();
  const std::string& choose_device_path(SimulatedServer& server);
  Task<void> stop_and_restart(Target target, std::function<void()> change_while_stopped);

  Task<void> kill_server(Target target);
  Task<void> cut_server_power(Target target);
  Task<void> cut_rack_power(Target target);
  Task<void> cut_site_power(Target target);
  Task<void> pause_server(Target target);
  Task<void> pause_loop(Target target);
  Task<void> saturate_loop(Target target);
  Task<void> pause_client(Target target);
  Task<void> isolate_server(Target target);
  Task<void> cut_one_way(Target target);
  Task<void> partition_site(Target target);
  Task<void> reset_connections(Target target);
  Task<void> duplicate_frames(Target target);
  Task<void> lose_etcd_quorum(Target target);
  Task<void> drop_etcd_replies(Target target);
  Task<void> cut_wan(Target target);
  Task<void> skew_clock(Target target);
  Task<void> slow_down_device(Target target);
  Task<void> fill_device(Target target);
  Task<void> replace_device(Target target);
  Task<void> detach_device(Target target);
  Task<void> roll_back_device(Target target);
  Task<void> flip_bits(Target target);
  Task<void> fail_store(Target target);
  Task<void> roll_back_store(Target target);
  Task<void> congest_network(Target target);

  // In medium_faults.cpp.
  using DeviceVisitor = std::function<void(SimulatedDevices& devices, const std::string& path)>;
  void for_each_device(const DeviceVisitor& visit_device, const SimulatedSite* only_site = nullptr);
  SimulatedMedium& choose_medium(SimulatedServer& server);
  void replace_unidentifiable_devices();
  Task<void> break_redundant_sector(Target target);
  Task<void> break_written_sectors(Target target);
  Task<void> make_sector_unwritable(Target target);
  Task<void> attach_foreign_device(Target target);
  Task<void> fill_file_system(Target target);

  // In shard_faults.cpp.
  ShardId choose_shard(const SimulatedSite& site);
  // Returns a short random time after the condition holds, or after a timeout.
  Task<void> wait_for_trigger(std::function<bool()> is_triggered);
  Task<void> wait_for_flash_write(SimulatedServer& server);
  Task<void> wait_for_record_change(SimulatedSite& site, ShardId shard_id);
  Task<void> cut_log_power(SimulatedSite& site, pb::ShardLogRecord record, double probability);
  Task<void> crash_during_commit(Target target);
  Task<void> roll_back_log(Target target);
  Task<void> split_log(Target target);
  Task<void> force_competing_takeover(Target target);
  Task<void> interrupt_takeovers(Target target);
  // Mostly the store of a leader. Returns it with some adjacent keys, which are mostly of that shard's state.
  std::pair<SimulatedStore&, std::vector<std::string>> choose_stored_keys(Target target);
  Task<void> drop_store_range(Target target);
  Task<void> alter_store_value(Target target);

  SimulatedCluster& cluster_;
  SimulatedNetwork& network_;
  Clock& clock_;
  std::vector<std::string> client_host_names_;
  SeededRandom random_;
  Duration device_latency_;  // Varies by seed, so that devices are faster than the network in some runs only.
  std::map<std::string, int> damage_counts_;  // By site name.
  std::map<std::string, std::size_t> fault_counts_;
};

}  // namespace paldera
