#include "simulation/fault_injector.h"

#include <cmath>

#include "base/log.h"
#include "simulation/rack_faults.h"

namespace paldera {
namespace {

constexpr int kMaxDamagedDevicesPerSite = 2;
constexpr double kShortestFaultSeconds = 0.01;
constexpr double kLongestFaultSeconds = 20;

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, std::vector<std::string> client_host_names, std::uint64_t seed)
    : cluster_(cluster),
      network_(cluster.get_world().get_network()),
      clock_(cluster.get_world().get_clock()),
      client_host_names_(std::move(client_host_names)),
      random_(seed),
      device_latency_(100us * (1 << random_.generate_below(6))) {
  for (const auto& site : cluster.get_sites()) {
    for (std::size_t index = 0; index < site->get_server_count(); ++index) {
      SimulatedServer& server = site->get_server(index);
      for (const std::string& path : server.get_options().chunk_store.flash_paths) {
        server.get_host().get_devices().get_medium(path).latency = device_latency_;
      }
    }
  }
}

const std::vector<FaultInjector::FaultKind>& FaultInjector::get_fault_kinds() {
  static const std::vector<FaultKind> kinds{
      {"kill_server", 4, false, &FaultInjector::kill_server},
      {"cut_server_power", 8, false, &FaultInjector::cut_server_power},
      {"cut_rack_power", 24, false, &FaultInjector::cut_rack_power},
      {"cut_site_power", 4, false, &FaultInjector::cut_site_power},
      {"pause_server", 6, false, &FaultInjector::pause_server},
      {"pause_loop", 4, false, &FaultInjector::pause_loop},
      {"saturate_loop", 3, false, &FaultInjector::saturate_loop},
      {"pause_client", 2, false, &FaultInjector::pause_client},
      {"isolate_server", 4, false, &FaultInjector::isolate_server},
      {"cut_one_way", 4, false, &FaultInjector::cut_one_way},
      {"partition_site", 3, false, &FaultInjector::partition_site},
      {"reset_connections", 3, false, &FaultInjector::reset_connections},
      {"duplicate_frames", 2, false, &FaultInjector::duplicate_frames},
      {"lose_etcd_quorum", 2, false, &FaultInjector::lose_etcd_quorum},
      {"drop_etcd_replies", 3, false, &FaultInjector::drop_etcd_replies},
      {"cut_wan", 3, false, &FaultInjector::cut_wan},
      {"skew_clock", 1, false, &FaultInjector::skew_clock},
      {"slow_down_device", 2, false, &FaultInjector::slow_down_device},
      {"congest_network", 4, false, &FaultInjector::congest_network},
      {"crash_during_commit", 6, false, &FaultInjector::crash_during_commit},
      {"split_log", 6, false, &FaultInjector::split_log},
      {"force_competing_takeover", 6, false, &FaultInjector::force_competing_takeover},
      {"interrupt_takeovers", 10, false, &FaultInjector::interrupt_takeovers},
      {"break_redundant_sector", 4, false, &FaultInjector::break_redundant_sector},
      {"fill_file_system", 2, false, &FaultInjector::fill_file_system},
      {"fill_device", 2, false, &FaultInjector::fill_device},
      {"break_written_sectors", 4, true, &FaultInjector::break_written_sectors},
      {"make_sector_unwritable", 2, true, &FaultInjector::make_sector_unwritable},
      {"roll_back_log", 8, true, &FaultInjector::roll_back_log},
      {"replace_device", 5, true, &FaultInjector::replace_device},
      {"attach_foreign_device", 2, true, &FaultInjector::attach_foreign_device},
      {"detach_device", 3, true, &FaultInjector::detach_device},
      {"roll_back_device", 6, true, &FaultInjector::roll_back_device},
      {"flip_bits", 4, true, &FaultInjector::flip_bits},
      {"fail_store", 2, true, &FaultInjector::fail_store},
      {"roll_back_store", 3, true, &FaultInjector::roll_back_store},
      {"drop_store_range", 6, true, &FaultInjector::drop_store_range},
      {"alter_store_value", 4, true, &FaultInjector::alter_store_value},
  };
  return kinds;
}

Task<void> FaultInjector::inject_faults(std::size_t fault_count, Duration mean_interval) {
  TaskGroup faults;
  for (std::size_t index = 0; index < fault_count; ++index) {
    // Cubing makes near-simultaneous faults common; the mean of the factor is 1.
    co_await clock_.sleep_for(from_seconds(4 * std::pow(random_.generate_fraction(), 3) * to_seconds(mean_interval)));
    const auto& sites = cluster_.get_sites();
    SimulatedSite& site = *sites[random_.generate_below(3) == 0 ? sites.size() - 1 : 0];
    SimulatedServer& server = site.get_server(random_.generate_below(site.get_server_count()));
    const FaultKind& kind = choose_fault_kind(site);
    if (kind.destroys_data) ++damage_counts_[site.get_name()];
    ++fault_counts_[std::string(kind.name)];
    log_warning("FAULT {} at {}", kind.name, server.get_host().get_name());
    faults.spawn_task((this->*kind.inject)({site, server}));
  }
  co_await faults.join_tasks();
  replace_unidentifiable_devices();
  log_warning("FAULT all undone");
}

const FaultInjector::FaultKind& FaultInjector::choose_fault_kind(const SimulatedSite& site) {
  std::vector<const FaultKind*> weighted_kinds;
  for (const FaultKind& kind : get_fault_kinds()) {
    if (kind.destroys_data && damage_counts_[site.get_name()] >= kMaxDamagedDevicesPerSite) continue;
    if (kind.inject == &FaultInjector::cut_rack_power && site.get_configured_map().settings().racks().empty()) continue;
    weighted_kinds.insert(weighted_kinds.end(), kind.weight, &kind);
  }
  return *weighted_kinds[random_.generate_below(weighted_kinds.size())];
}

Task<void> FaultInjector::wait_for_fault_end() {
  return clock_.sleep_for(from_seconds(kShortestFaultSeconds * std::pow(kLongestFaultSeconds / kShortestFaultSeconds,
                                                                        std::sqrt(random_.generate_fraction()))));
}

const std::string& FaultInjector::choose_device_path(SimulatedServer& server) {
  const ChunkStoreOptions& options = server.get_options().chunk_store;
  const auto& paths = random_.generate_below(3) == 0 ? options.capacity_paths : options.flash_paths;
  return paths[random_.generate_below(paths.size())];
}

Task<void> FaultInjector::stop_and_restart(Target target, std::function<void()> change_while_stopped) {
  target.server.cut_power();
  change_while_stopped();
  co_await wait_for_fault_end();
  target.server.start_process();
}

Task<void> FaultInjector::kill_server(Target target) {
  target.server.kill_process();
  co_await wait_for_fault_end();
  target.server.start_process();
}

// The peers see silence instead of closed connections.
Task<void> FaultInjector::cut_server_power(Target target) {
  const std::string& host_name = target.server.get_host().get_name();
  network_.set_isolated(host_name, true);
  co_await stop_and_restart(target, [&] { network_.reset_connections(host_name); });
  network_.set_isolated(host_name, false);
}

Task<void> FaultInjector::cut_rack_power(Target target) {
  co_await wait_for_flash_write(target.server);
  TaskGroup outages;
  for (SimulatedServer* server : list_rack_servers(target.site, target.server.get_id())) {
    outages.spawn_task(cut_server_power({target.site, *server}));
  }
  co_await outages.join_tasks();
}

Task<void> FaultInjector::cut_site_power(Target target) {
  co_await wait_for_flash_write(target.server);
  TaskGroup outages;
  for (std::size_t index = 0; index < target.site.get_server_count(); ++index) {
    outages.spawn_task(cut_server_power({target.site, target.site.get_server(index)}));
  }
  co_await outages.join_tasks();
}

Task<void> FaultInjector::pause_server(Target target) {
  target.server.set_paused(true);
  co_await wait_for_fault_end();
  target.server.set_paused(false);
}

Task<void> FaultInjector::pause_loop(Target target) {
  auto& loops = target.server.get_host().get_loops();
  HostClock& loop_clock = loops[random_.generate_below(loops.size())].get_clock();
  loop_clock.pause_own_loop();
  co_await wait_for_fault_end();
  loop_clock.set_paused(false);
}

// The loop runs in short bursts and reports that it is busy, so drain and repair yield.
Task<void> FaultInjector::saturate_loop(Target target) {
  auto& loops = target.server.get_host().get_loops();
  HostClock& loop_clock = loops[random_.generate_below(loops.size())].get_clock();
  loop_clock.set_busy_fraction(1);
  TaskGroup bursts;
  bursts.spawn_task([&]() -> Task<void> {
    for (bool is_paused = true;; is_paused = !is_paused) {
      loop_clock.set_paused(is_paused);
      co_await clock_.sleep_for(is_paused ? 20ms : 1ms);
    }
  });
  co_await wait_for_fault_end();
  loop_clock.set_paused(false);
  loop_clock.set_busy_fraction(0);
}

Task<void> FaultInjector::pause_client(Target /*target*/) {
  const std::string& host_name = client_host_names_[random_.generate_below(client_host_names_.size())];
  HostClock& host_clock = cluster_.get_world().get_host(host_name).get_clock();
  host_clock.set_paused(true);
  co_await wait_for_fault_end();
  host_clock.set_paused(false);
}

Task<void> FaultInjector::isolate_server(Target target) {
  network_.set_isolated(target.server.get_host().get_name(), true);
  co_await wait_for_fault_end();
  network_.set_isolated(target.server.get_host().get_name(), false);
}

// Blocks one direction between the server and a random share of the hosts that it talks to.
Task<void> FaultInjector::cut_one_way(Target target) {
  std::vector<std::string> peers = client_host_names_;
  peers.push_back(target.site.get_etcd_host_name());
  for (const pb::ServerInfo& server : target.site.get_configured_map().servers()) peers.push_back(server.name());
  random_.shuffle_elements(peers);
  peers.resize(1 + random_.generate_below(peers.size()));
  const bool is_outgoing = random_.generate_below(2) == 0;
  const std::string& host_name = target.server.get_host().get_name();
  for (const bool is_blocked : {true, false}) {
    for (const std::string& peer : peers) {
      network_.set_blocked(is_outgoing ? host_name : peer, is_outgoing ? peer : host_name, is_blocked);
    }
    if (is_blocked) co_await wait_for_fault_end();
  }
}

// Both sides keep their clients and etcd, so both try to take over.
Task<void> FaultInjector::partition_site(Target target) {
  std::array<std::vector<std::string>, 2> sides;
  for (const pb::ServerInfo& server : target.site.get_configured_map().servers()) {
    sides.at(random_.generate_below(2)).push_back(server.name());
  }
  for (const bool is_blocked : {true, false}) {
    for (const std::string& left : sides[0]) {
      for (const std::string& right : sides[1]) {
        network_.set_blocked(left, right, is_blocked);
        network_.set_blocked(right, left, is_blocked);
      }
    }
    if (is_blocked) co_await wait_for_fault_end();
  }
}

Task<void> FaultInjector::reset_connections(Target target) {
  for (std::uint64_t count = 1 + random_.generate_below(10); count > 0; --count) {
    network_.reset_connections(target.server.get_host().get_name());
    co_await clock_.sleep_for(Duration(random_.generate_below(Duration(200ms).count())));
  }
}

// Delays near the failure timeout make servers suspect healthy peers.
Task<void> FaultInjector::congest_network(Target /*target*/) {
  network_.set_latency(SimulatedNetwork::kDefaultLatency, from_seconds(0.01 + 0.6 * random_.generate_fraction()));
  co_await wait_for_fault_end();
  network_.set_latency(SimulatedNetwork::kDefaultLatency, SimulatedNetwork::kDefaultJitter);
}

Task<void> FaultInjector::duplicate_frames(Target /*target*/) {
  network_.set_duplicate_probability(0.02);
  co_await wait_for_fault_end();
  network_.set_duplicate_probability(0);
}

Task<void> FaultInjector::lose_etcd_quorum(Target target) {
  target.site.get_etcd().has_quorum = false;
  co_await wait_for_fault_end();
  target.site.get_etcd().has_quorum = true;
}

// Together with a restart, so that there are changes whose outcome is unknown.
Task<void> FaultInjector::drop_etcd_replies(Target target) {
  target.site.get_etcd().timeout_probability = 0.4;
  co_await kill_server(target);
  co_await wait_for_fault_end();
  target.site.get_etcd().timeout_probability = 0;
}

Task<void> FaultInjector::cut_wan(Target /*target*/) {
  const std::uint64_t link_mask = 1 + random_.generate_below(3);
  for (const bool is_cut : {true, false}) {
    for (std::size_t link_index = 0; link_index < 2; ++link_index) {
      if ((link_mask >> link_index & 1) != 0) cluster_.set_link_cut(link_index, is_cut);
    }
    if (is_cut) co_await wait_for_fault_end();
  }
}

Task<void> FaultInjector::skew_clock(Target target) {
  target.server.get_host().get_clock().set_wall_clock_offset(from_seconds(1200 * (random_.generate_fraction() - 0.5)));
  co_await wait_for_fault_end();
  target.server.get_host().get_clock().set_wall_clock_offset({});
}

Task<void> FaultInjector::slow_down_device(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  devices.get_medium(path).latency = from_seconds(0.005 + random_.generate_fraction());
  co_await wait_for_fault_end();
  devices.get_medium(path).latency = device_latency_;
}

Task<void> FaultInjector::fill_device(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  devices.get_medium(path).is_full = true;
  co_await wait_for_fault_end();
  devices.get_medium(path).is_full = false;
}

Task<void> FaultInjector::replace_device(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  devices.get_medium(path).is_dead = true;
  co_await wait_for_fault_end();
  devices.create_medium(path, devices.get_medium(path).size_bytes);
}

Task<void> FaultInjector::detach_device(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  devices.get_medium(path).is_dead = true;
  co_await wait_for_fault_end();
  devices.get_medium(path).is_dead = false;
}

Task<void> FaultInjector::roll_back_device(Target target) {
  SimulatedDevices& devices = target.server.get_host().get_devices();
  const std::string& path = choose_device_path(target.server);
  SimulatedMedium::Contents old_contents = devices.get_medium(path).contents;
  co_await wait_for_fault_end();
  log_warning("FAULT rolling back {} of {}", path, target.server.get_host().get_name());
  co_await stop_and_restart(target, [&] { devices.get_medium(path).contents = std::move(old_contents); });
}

Task<void> FaultInjector::flip_bits(Target target) {
  SimulatedMedium& medium = choose_medium(target.server);
  for (std::uint64_t count = 1 + random_.generate_below(20); count > 0; --count) medium.flip_random_bit(random_);
  co_await wait_for_fault_end();
  replace_unidentifiable_devices();
}

Task<void> FaultInjector::fail_store(Target target) {
  target.server.get_host().get_store().fail_store();
  co_return;
}

Task<void> FaultInjector::roll_back_store(Target target) {
  SimulatedStore& store = target.server.get_host().get_store();
  SimulatedStore::Contents old_contents = store.get_contents();
  if (random_.generate_below(2) == 0) old_contents.clear();
  co_await wait_for_fault_end();
  log_warning("FAULT rolling back the store of {}", target.server.get_host().get_name());
  co_await stop_and_restart(target, [&] { store.replace_contents(std::move(old_contents)); });
}

}  // namespace paldera
