// The faults of FaultInjector that aim at one shard's leader and log, at the moments when they are most exposed.
#include "base/log.h"
#include "shardlog/shard_record.h"
#include "shardlog/store_layout.h"
#include "simulation/fault_injector.h"

namespace paldera {
namespace {

constexpr Duration kTriggerTimeout = 3s;
constexpr Duration kTriggerPollInterval = 200us;

SimulatedServer& get_leader(SimulatedSite& site, const pb::ShardLogRecord& record) {
  return site.get_server(ServerId{record.leader_id()});
}

std::vector<pb::LogChunk> get_open_chunks(const pb::ShardLogRecord& record) {
  if (record.chain().empty()) return {};
  return {record.chain().rbegin()->chunks().begin(), record.chain().rbegin()->chunks().end()};
}

}  // namespace

ShardId FaultInjector::choose_shard(const SimulatedSite& site) {
  return ShardId{
      static_cast<std::uint32_t>(random_.generate_below(site.get_configured_map().settings().shard_count()))};
}

Task<void> FaultInjector::wait_for_trigger(std::function<bool()> is_triggered) {
  for (const Deadline deadline = clock_.get_deadline(kTriggerTimeout);
       !is_triggered() && clock_.get_time() < deadline;) {
    co_await clock_.sleep_for(kTriggerPollInterval);
  }
  co_await clock_.sleep_for(Duration(random_.generate_below(Duration(10us).count() << random_.generate_below(10))));
}

Task<void> FaultInjector::wait_for_flash_write(SimulatedServer& server) {
  return wait_for_trigger([&server] {
    return !server.get_flash(0).unsynced_blocks.empty() || !server.get_flash(1).unsynced_blocks.empty();
  });
}

Task<void> FaultInjector::wait_for_record_change(SimulatedSite& site, ShardId shard_id) {
  const CoordinatorEntry& entry = site.get_etcd().entries.at(shardlog::get_shard_key(shard_id));
  return wait_for_trigger([&entry, revision = entry.revision] { return entry.revision != revision; });
}

// The leader, and each server with a chunk of the open log segment with the given probability.
Task<void> FaultInjector::cut_log_power(SimulatedSite& site, pb::ShardLogRecord record, double probability) {
  TaskGroup outages;
  outages.spawn_task(cut_server_power({site, get_leader(site, record)}));
  for (const pb::LogChunk& chunk : get_open_chunks(record)) {
    if (chunk.server_id() == record.leader_id() || random_.generate_fraction() >= probability) continue;
    outages.spawn_task(cut_server_power({site, site.get_server(ServerId{chunk.server_id()})}));
  }
  co_await outages.join_tasks();
}

Task<void> FaultInjector::crash_during_commit(Target target) {
  const ShardId shard_id = choose_shard(target.site);
  co_await wait_for_flash_write(get_leader(target.site, target.site.get_shard_record(shard_id)));
  co_await cut_log_power(target.site, target.site.get_shard_record(shard_id), 1);
}

// One log chunk loses its most recent acknowledged entries, and the other copies restart.
Task<void> FaultInjector::roll_back_log(Target target) {
  const pb::ShardLogRecord record = target.site.get_shard_record(choose_shard(target.site));
  const std::vector<pb::LogChunk> chunks = get_open_chunks(record);
  if (chunks.empty()) co_return;
  const pb::LogChunk& chunk = chunks[random_.generate_below(chunks.size())];
  SimulatedServer& server = target.site.get_server(ServerId{chunk.server_id()});
  if (server.get_node() == nullptr) co_return;
  for (const pb::DeviceInfo& device : server.get_node()->get_chunk_store().get_devices()) {
    if (device.device_id() != chunk.device_id()) continue;
    SimulatedDevices& devices = server.get_host().get_devices();
    SimulatedMedium::Contents old_contents = devices.get_medium(device.path()).contents;
    co_await clock_.sleep_for(Duration(random_.generate_below(Duration(1s).count())));
    log_warning("FAULT rolling back {} of {}", device.path(), server.get_host().get_name());
    server.cut_power();
    devices.get_medium(device.path()).contents = std::move(old_contents);
    TaskGroup outages;
    outages.spawn_task(cut_log_power(target.site, record, 1));
    co_await clock_.sleep_for(100ms);
    server.start_process();
    co_await outages.join_tasks();
    co_return;
  }
}

// Some log chunks fall behind, and then the leader fails together with some of the others.
Task<void> FaultInjector::split_log(Target target) {
  const pb::ShardLogRecord record = target.site.get_shard_record(choose_shard(target.site));
  SimulatedServer& leader = get_leader(target.site, record);
  std::vector<std::string> blocked_hosts;
  for (const pb::LogChunk& chunk : get_open_chunks(record)) {
    if (random_.generate_below(3) != 0) continue;
    blocked_hosts.push_back(target.site.get_server(ServerId{chunk.server_id()}).get_host().get_name());
    network_.set_blocked(leader.get_host().get_name(), blocked_hosts.back(), true);
  }
  co_await clock_.sleep_for(Duration(random_.generate_below(Duration(400ms).count())));
  co_await cut_log_power(target.site, record, random_.generate_fraction());
  for (const std::string& host_name : blocked_hosts)
    network_.set_blocked(leader.get_host().get_name(), host_name, false);
}

// The leader keeps its clients and most of its log, while another replica suspects it and takes over.
Task<void> FaultInjector::force_competing_takeover(Target target) {
  const pb::ShardLogRecord record = target.site.get_shard_record(choose_shard(target.site));
  SimulatedServer& leader = get_leader(target.site, record);
  const std::string& leader_name = leader.get_host().get_name();
  std::vector<std::string> blocked_hosts{target.site.get_etcd_host_name()};
  for (const std::uint32_t replica_id : record.replica_ids()) {
    if (random_.generate_below(4) != 0)
      blocked_hosts.push_back(target.site.get_server(ServerId{replica_id}).get_host().get_name());
  }
  for (const bool is_blocked : {true, false}) {
    for (const std::string& host_name : blocked_hosts) {
      network_.set_blocked(leader_name, host_name, is_blocked);
      network_.set_blocked(host_name, leader_name, is_blocked);
    }
    if (is_blocked) co_await wait_for_fault_end();
  }
}

// Stops the leader, and then each of the next candidates at a random step of its takeover.
Task<void> FaultInjector::interrupt_takeovers(Target target) {
  const ShardId shard_id = choose_shard(target.site);
  TaskGroup faults;
  for (std::uint64_t count = 2 + random_.generate_below(3); count > 0; --count) {
    const pb::ShardLogRecord record = target.site.get_shard_record(shard_id);
    const Target leader{target.site, get_leader(target.site, record)};
    log_warning("FAULT stopping {} in epoch {} of shard {}", leader.server.get_host().get_name(), record.epoch(),
                shard_id);
    const std::uint64_t choice = random_.generate_below(4);
    faults.spawn_task(choice == 0   ? pause_server(leader)
                      : choice == 1 ? isolate_server(leader)
                                    : cut_log_power(target.site, record, choice == 2 ? 0 : 0.5));
    for (std::uint64_t change = 1 + random_.generate_below(2); change > 0; --change) {
      co_await wait_for_record_change(target.site, shard_id);
    }
  }
  co_await faults.join_tasks();
}

std::pair<SimulatedStore&, std::vector<std::string>> FaultInjector::choose_stored_keys(Target target) {
  const ShardId shard_id = choose_shard(target.site);
  SimulatedServer& server =
      random_.generate_below(4) == 0 ? target.server : get_leader(target.site, target.site.get_shard_record(shard_id));
  SimulatedStore& store = server.get_host().get_store();
  const std::string prefix =
      random_.generate_below(4) == 0 ? "" : shardlog::make_store_key(shardlog::KeyType::kState, shard_id);
  std::vector<std::string> keys;
  for (const auto& [key, value] : store.get_contents()) {
    if (key.starts_with(prefix)) keys.push_back(key);
  }
  keys.erase(keys.begin(), keys.begin() + static_cast<std::ptrdiff_t>(random_.generate_below(keys.size())));
  keys.resize(std::min(keys.size(), 1 + random_.generate_below(2 << random_.generate_below(10))));
  log_warning("FAULT damaging {} keys in the store of {}", keys.size(), server.get_host().get_name());
  return {store, keys};
}

Task<void> FaultInjector::drop_store_range(Target target) {
  const auto [store, keys] = choose_stored_keys(target);
  if (keys.empty()) co_return;
  if (random_.generate_below(2) == 0) {
    store.hide_range_from_scans(keys.front(), keys.back() + '\0');
  } else {
    store.drop_range(keys.front(), keys.back() + '\0');
  }
}

Task<void> FaultInjector::alter_store_value(Target target) {
  const auto [store, keys] = choose_stored_keys(target);
  for (const std::string& key : keys) store.flip_value_bit(key, random_.generate_uint64());
  co_return;
}

}  // namespace paldera
