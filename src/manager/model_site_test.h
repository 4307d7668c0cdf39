#pragma once

// For tests: real ManagerServices in a simulated world, above a model of the devices, the shards and the WAN.

#include <deque>
#include <memory>
#include <vector>

#include "manager/manager_service.h"
#include "manager/site_record.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {

// Sizes and rates are user data of the whole site.
struct ModelOptions {
  pb::ClusterMap map = make_test_cluster_map(8);
  double flash_bytes = 2.4e9;
  double capacity_bytes = 1e13;
  double drain_rate = 28e6;
  double wan_rate = 25e6;  // Used if the site is a primary.
  int disk_count = 2;
  std::optional<HostCosts> host_costs;
};

// One server's devices, in raw bytes.
class ModelChunkStore final : public ChunkStore {
 public:
  std::optional<LocalChunk> find_chunk(ChunkId) const override { return std::nullopt; }
  std::vector<LocalChunk> list_chunks(ChunkId, std::size_t) const override { return {}; }
  Task<Status> seal_chunk(ChunkId, std::uint64_t) override { co_return Status{}; }
  Task<Status> delete_chunk(ChunkId) override { co_return Status{}; }
  Task<Status> mark_chunk_damaged(ChunkId) override { co_return Status{}; }
  void set_repair_margin(ChunkId, std::uint32_t) override {}
  Task<std::vector<ChunkId>> take_changed_chunks() override { co_return std::vector<ChunkId>{}; }
  std::uint64_t get_device_set_version() const override { return 0; }
  Task<Status> reconfigure_devices(ChunkStoreOptions) override { co_return Status{}; }
  std::uint64_t get_site_id() const override { return 0; }
  Status adopt_site_id(std::uint64_t) override { return {}; }
  std::vector<pb::DeviceInfo> get_devices() const override { return devices; }
  std::vector<DeviceStatistics> get_device_statistics() const override { return {statistics}; }
  TimePoint get_last_ingest_time() const override { return {}; }
  pb::ServerLoad get_load() const override { return load; }

  std::vector<pb::DeviceInfo> devices;
  DeviceStatistics statistics;
  pb::ServerLoad load;
  std::deque<std::uint64_t> undrained_chunk_sizes;
};

// Answers GetShardSummary from the model. Other requests find nothing.
class ModelShards final : public ShardRouter {
 public:
  Task<Result<Reply<Buffer>>> call_serialized(ShardId shard_id, MethodId method_id, std::string, Deadline) override {
    if (method_id != get_method_id<pb::GetShardSummary>()) co_return Error{ErrorCode::kNotFound, "no such entry"};
    if (to_integer(shard_id) < unavailable_shard_count) co_return Error{ErrorCode::kTimeout, "no leader"};
    pb::GetShardSummary::Response response;
    *response.mutable_summary() = summaries.at(to_integer(shard_id));
    co_return Reply<Buffer>{Buffer::copy_from(response.SerializeAsString()), {}};
  }

  std::vector<pb::ShardSummary> summaries;
  std::uint32_t unavailable_shard_count = 0;
};

class ModelSite {
 public:
  struct Server {
    ModelChunkStore chunk_store;
    bool is_reconciled = true;
    std::unique_ptr<ServerFixture> fixture;
    std::unique_ptr<ManagerService> service;
  };

  explicit ModelSite(ModelOptions model_options = {}) : options(std::move(model_options)) {
    if (options.host_costs) world.get_network().set_host_costs(*options.host_costs);
    for (std::uint32_t shard_id = 0; shard_id < options.map.settings().shard_count(); ++shard_id) {
      shards.summaries.emplace_back().set_shard_id(shard_id);
    }
    for (int index = 0; index < options.map.servers_size(); ++index) add_server();
    for (int index = 0; index < options.map.servers_size(); ++index) start_server(index, options.map);
    tasks_.spawn_task(run_replication());
    world.run_for(2s);
  }

  ~ModelSite() {
    tasks_.cancel_tasks();
    for (std::size_t index = 0; index < servers.size(); ++index) kill_server(index);
  }

  void add_server() {
    ModelChunkStore& store = servers.emplace_back().chunk_store;
    store.load.set_flash_total_bytes(static_cast<std::uint64_t>(to_server_bytes(options.flash_bytes)));
    store.load.set_capacity_total_bytes(static_cast<std::uint64_t>(to_server_bytes(options.capacity_bytes)));
    for (int index = 0; index < 2 + options.disk_count; ++index) {
      pb::DeviceInfo& device = store.devices.emplace_back();
      device.set_device_id(world.get_random().generate_uint64());
      device.set_tier(index < 2 ? pb::TIER_FLASH : pb::TIER_CAPACITY);
      device.set_size_bytes(16 * kTiB);
      device.set_path(fmt::format("/dev/disk/by-id/scsi-SSEAGATE_ST16000NM002G_ZL2{:016x}", device.device_id()));
    }
    store.statistics.device_id = DeviceId{store.devices.back().device_id()};
    tasks_.spawn_task(run_drain(store));
  }

  void start_server(std::size_t index, const pb::ClusterMap& configured_map) {
    kill_server(index);
    Server& server = servers.at(index);
    server.fixture = std::make_unique<ServerFixture>(world, etcd, configured_map, ServerId(index + 1));
    // A node follows its map with the addresses of its RPC client.
    const pb::ServerInfo& info = configured_map.servers(static_cast<int>(index));
    for (const Server& other : servers) {
      if (other.fixture) other.fixture->get_rpc_client().set_addresses(ServerId(index + 1), {info.address()});
    }
    ServerFixture& fixture = *server.fixture;
    server.service = ManagerService::create(
        {fixture.get_runtime(), fixture.get_server_id(), fixture.get_incarnation(), fixture.get_view(),
         fixture.get_key_ring(), fixture.get_rpc_server(), fixture.get_rpc_client(), fixture.get_coordinator()},
        server.chunk_store, shards);
    server.service->start_service({.get_shard_summaries = [this, index] { return list_led_shards(index); },
                                   .is_reconciled = [&server] { return server.is_reconciled; }});
  }

  void kill_server(std::size_t index) {
    Server& server = servers.at(index);
    if (!server.service) return;
    server.fixture->get_rpc_server().stop_serving();
    server.service->stop_service();
    server.service.reset();
    server.fixture.reset();
  }

  ServerFixture& get_fixture(std::size_t index) { return *servers.at(index).fixture; }
  const pb::ClusterMap& get_map(std::size_t index) { return get_fixture(index).get_view().get_map(); }
  SimulatedHost& get_host(std::size_t index) {
    return world.get_host(options.map.servers(static_cast<int>(index)).name());
  }
  std::int64_t get_term() { return etcd.entries["site/manager"].revision; }
  std::size_t get_manager_index() {
    return require_value(decode_site_record(etcd.entries["site/manager"])).manager().server_id() - 1;
  }

  template <typename Method>
  Result<typename Method::Response> call_server(std::size_t index, const typename Method::Request& request) {
    return world.run_task(get_fixture(index).get_rpc_client().call_method<Method>(ServerId(index + 1), request,
                                                                                  world.get_clock().get_deadline(10s)));
  }
  pb::SiteStatus get_status(std::size_t index = 0) {
    return require_value(call_server<pb::GetStatus>(index, {})).status();
  }

  // Writes one file through the gate of the shard's leader, at `transfer_rate` once admitted.
  Task<Status> write_file(std::string beamline_name, std::uint32_t shard_id, std::uint64_t size_bytes,
                          double transfer_rate) {
    constexpr std::uint64_t kRowBytes = 2'000'000;
    Clock& clock = world.get_clock();
    AdmissionGate& gate = servers[get_leader_index(shard_id)].service->get_admission_gate();
    for (std::uint64_t offset = 0; offset < size_bytes;) {
      const std::uint64_t remaining_bytes = size_bytes - offset;
      const auto granted = co_await gate.acquire_bytes(
          {beamline_name, std::min(remaining_bytes, kRowBytes), remaining_bytes, offset == 0}, clock.get_deadline(5s));
      if (granted.has_error(ErrorCode::kTimeout)) continue;
      CO_RETURN_IF_ERROR(granted);
      co_await clock.sleep_for(from_seconds(static_cast<double>(*granted) / transfer_rate));
      store_segment(*granted);
      offset += *granted;
    }
    publish_file(beamline_name, shard_id, size_bytes);
    co_return Status{};
  }

  void publish_file(const std::string& beamline_name, std::uint32_t shard_id, std::uint64_t size_bytes) {
    pb::ShardSummary& summary = shards.summaries.at(shard_id);
    summary.set_published_bytes(summary.published_bytes() + size_bytes);
    const auto found = std::ranges::find(*summary.mutable_beamlines(), beamline_name, &pb::BeamlineUsage::name);
    pb::BeamlineUsage& usage = found == summary.mutable_beamlines()->end() ? *summary.add_beamlines() : *found;
    usage.set_name(beamline_name);
    usage.set_size_bytes(usage.size_bytes() + size_bytes);
    if (options.map.role() != pb::SITE_ROLE_PRIMARY) return;
    summary.set_backlog_bytes(summary.backlog_bytes() + size_bytes);
    unreplicated_files_.emplace_back(shard_id, size_bytes);
    work_arrived_.notify_all();
  }

  // Of the fullest server.
  double get_max_flash_level() const {
    double level = 0;
    for (const Server& server : servers) {
      const pb::ServerLoad& load = server.chunk_store.load;
      level =
          std::max(level, static_cast<double>(load.flash_used_bytes()) / static_cast<double>(load.flash_total_bytes()));
    }
    return level;
  }

  ModelOptions options;  // The rates may be changed at any time; 0 stops the work.
  SimulatedWorld world;
  SimulatedEtcd etcd;
  ModelShards shards;
  std::deque<Server> servers;

 private:
  std::uint32_t get_chunk_count() const {
    return options.map.settings().data_chunk_count() + options.map.settings().parity_chunk_count();
  }
  double to_server_bytes(double site_bytes) const {
    return site_bytes * get_chunk_count() / options.map.settings().data_chunk_count() / options.map.servers_size();
  }
  std::size_t get_leader_index(std::uint32_t shard_id) const { return shard_id % options.map.servers_size(); }

  std::vector<pb::ShardSummary> list_led_shards(std::size_t index) const {
    std::vector<pb::ShardSummary> summaries;
    for (std::size_t shard_id = index; shard_id < shards.summaries.size(); shard_id += options.map.servers_size()) {
      summaries.push_back(shards.summaries[shard_id]);
    }
    return summaries;
  }

  void store_segment(std::uint64_t size_bytes) {
    std::vector<ModelChunkStore*> stores;
    for (Server& server : servers) stores.push_back(&server.chunk_store);
    world.get_random().shuffle_elements(stores);
    // Like placement, it avoids the fullest servers.
    const std::size_t candidate_count = std::min<std::size_t>(stores.size(), get_chunk_count() + 4);
    std::ranges::sort(std::span(stores).first(candidate_count), {},
                      [](const auto* store) { return store->load.flash_used_bytes(); });
    const std::uint64_t chunk_bytes = size_bytes / options.map.settings().data_chunk_count();
    for (ModelChunkStore* store : std::span(stores).first(get_chunk_count())) {
      store->undrained_chunk_sizes.push_back(chunk_bytes);
      store->load.set_flash_used_bytes(store->load.flash_used_bytes() + chunk_bytes);
      store->load.set_undrained_bytes(store->load.flash_used_bytes());
    }
    work_arrived_.notify_all();
  }

  Task<void> transfer_bytes(std::uint64_t size_bytes, const double& site_rate, double rate_factor) {
    while (site_rate == 0) co_await world.get_clock().sleep_for(100ms);
    co_await world.get_clock().sleep_for(from_seconds(static_cast<double>(size_bytes) / (site_rate * rate_factor)));
  }

  Task<void> run_drain(ModelChunkStore& store) {
    for (;;) {
      while (store.undrained_chunk_sizes.empty()) co_await work_arrived_.wait();
      const std::uint64_t size_bytes = store.undrained_chunk_sizes.front();
      co_await transfer_bytes(size_bytes, options.drain_rate, to_server_bytes(1));
      store.undrained_chunk_sizes.pop_front();
      store.statistics.drain_write_bytes += size_bytes;
      store.load.set_flash_used_bytes(store.load.flash_used_bytes() - size_bytes);
      store.load.set_undrained_bytes(store.load.flash_used_bytes());
      store.load.set_capacity_used_bytes(store.load.capacity_used_bytes() + size_bytes);
    }
  }

  Task<void> run_replication() {
    for (;;) {
      while (unreplicated_files_.empty()) co_await work_arrived_.wait();
      const auto [shard_id, size_bytes] = unreplicated_files_.front();
      co_await transfer_bytes(size_bytes, options.wan_rate, 1);
      unreplicated_files_.pop_front();
      pb::ShardSummary& summary = shards.summaries.at(shard_id);
      summary.set_backlog_bytes(summary.backlog_bytes() - size_bytes);
      summary.set_acknowledged_bytes(summary.acknowledged_bytes() + size_bytes);
    }
  }

  std::deque<std::pair<std::uint32_t, std::uint64_t>> unreplicated_files_;
  Condition work_arrived_;
  TaskGroup tasks_;
};

}  // namespace paldera
