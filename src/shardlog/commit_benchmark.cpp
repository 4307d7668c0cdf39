// Commits per second of one shard, on m+1 = 5 servers that each have a thread, a TCP listener, a flash file and a
// RocksDB store under $TMPDIR. Only etcd, which is not on the path of a commit, is replaced by a map in memory.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <latch>
#include <mutex>
#include <thread>

#include "io/file_device.h"
#include "io/rocksdb_store.h"
#include "shardlog/shard_host.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

constexpr std::uint32_t kServerCount = 5;
constexpr std::size_t kCommandBytes = 300;
constexpr Duration kRunTime = 3s;

class MemoryCoordinator final : public Coordinator {
 public:
  Task<Result<CoordinatorEntry>> get_entry(std::string /*key*/, Deadline /*deadline*/) override {
    co_return read_entry();
  }
  Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string /*prefix*/, Deadline /*deadline*/) override {
    co_return std::vector{read_entry()};
  }
  Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision, std::string value,
                                              Deadline /*deadline*/) override {
    const std::lock_guard lock(mutex_);
    if (entry_.revision != expected_revision) co_return Error{ErrorCode::kConflict, "the revision differs"};
    entry_ = {std::move(key), std::move(value), expected_revision + 1};
    co_return entry_.revision;
  }

 private:
  CoordinatorEntry read_entry() {
    const std::lock_guard lock(mutex_);
    return entry_;
  }

  std::mutex mutex_;
  CoordinatorEntry entry_;  // There is one shard.
};

// Stores each command under its first bytes.
class PutStateMachine final : public StateMachine {
 public:
  std::string apply_command(ShardId /*shard_id*/, std::string_view command, ShardTransaction& transaction) override {
    transaction.put_value(command.substr(0, 16), std::string(command));
    return {};
  }
};

struct Site {
  std::filesystem::path directory;
  pb::ClusterMap map;
  MemoryCoordinator coordinator;
  std::latch listening{kServerCount};
  std::atomic<bool> is_finished = false;
  std::int64_t client_count = 0;
  std::vector<Duration> latencies;
};

Task<void> submit_commands(Site& site, Clock& clock, std::shared_ptr<ShardLeader> leader) {
  const Deadline end_time = clock.get_deadline(kRunTime);
  std::uint64_t command_count = 0;
  TaskGroup clients;
  for (std::int64_t index = 0; index < site.client_count; ++index) {
    clients.spawn_task([&]() -> Task<void> {
      for (TimePoint start_time; (start_time = clock.get_time()) < end_time;) {
        std::string command = fmt::format("{:016}", command_count++);
        command.resize(kCommandBytes);
        CHECK((co_await leader->submit_command(std::move(command), CommandPriority::kIngest, end_time + 10s)).is_ok());
        site.latencies.push_back(clock.get_time() - start_time);
      }
    });
  }
  co_await clients.join_tasks();
  site.is_finished = true;
}

Task<void> run_server(Site& site, EventLoop& loop, ServerId server_id) {
  const Runtime runtime = loop.get_runtime();
  ClusterView view(site.map);
  KeyRing key_ring(runtime.clock, std::string(kTestClusterSecret), view.get_settings().site_name());
  const auto rpc_client = RpcClient::create(runtime, {key_ring.get_credentials(kServerAccessKey)});
  for (const pb::ServerInfo& server : site.map.servers()) {
    rpc_client->set_addresses(ServerId{server.server_id()}, {server.address()});
  }
  const auto rpc_server = RpcServer::create(runtime, server_id, key_ring);

  const std::filesystem::path flash_path = site.directory / fmt::format("flash-{}", server_id);
  std::ofstream(flash_path).close();
  std::filesystem::resize_file(flash_path, kGiB);
  const auto devices = *create_file_device_provider(loop);
  const auto chunk_store = *co_await ChunkStore::open(runtime, server_id, view, key_ring, *rpc_server, *devices,
                                                      {.flash_paths = {flash_path}});
  const auto store = *open_rocksdb_store(loop, site.directory / fmt::format("store-{}", server_id), 256 * kMiB);
  PutStateMachine state_machine;
  const auto host = ShardHost::create({runtime, server_id, view, *rpc_server, *rpc_client, site.coordinator},
                                      *chunk_store, *store, state_machine);
  host->add_leader_task([&](auto leader) { return submit_commands(site, runtime.clock, std::move(leader)); });
  CHECK(rpc_server->start_listener(view.find_server(server_id)->address(), {}).is_ok());
  site.listening.arrive_and_wait();
  host->start_replicas();
  while (!site.is_finished) co_await runtime.clock.sleep_for(1ms);
  rpc_server->stop_serving();
}

void benchmark_commits(benchmark::State& state) {
  Site site{.directory = std::filesystem::temp_directory_path() / fmt::format("paldera-commits-{}", getpid()),
            .map = make_test_cluster_map(kServerCount, 1, kServerCount - 1),
            .client_count = state.range(0)};
  site.map.mutable_settings()->set_shard_count(1);
  site.map.mutable_settings()->set_chunk_size_bytes(256 * kMiB);
  for (pb::ServerInfo& server : *site.map.mutable_servers()) {
    server.set_address(fmt::format("127.0.0.1:{}", 9100 + server.server_id()));
  }
  std::filesystem::create_directory(site.directory);
  for ([[maybe_unused]] const auto iteration : state) {
    std::vector<std::jthread> threads;
    for (std::uint32_t server_id = 1; server_id <= kServerCount; ++server_id) {
      threads.emplace_back([&site, server_id] {
        const auto loop = EventLoop::create();
        loop->run_task(run_server(site, *loop, ServerId{server_id}));
      });
    }
  }
  std::filesystem::remove_all(site.directory);
  std::ranges::sort(site.latencies);
  const std::size_t count = site.latencies.size();
  state.counters["commits/s"] = static_cast<double>(count) / to_seconds(kRunTime);
  state.counters["p50_ms"] = 1e3 * to_seconds(site.latencies[count / 2]);
  state.counters["p99_ms"] = 1e3 * to_seconds(site.latencies[count * 99 / 100]);
  state.counters["max_ms"] = 1e3 * to_seconds(site.latencies.back());
}

BENCHMARK(benchmark_commits)->ArgName("clients")->Arg(1)->Arg(64)->Arg(1024)->Iterations(1)->UseRealTime();

}  // namespace
}  // namespace paldera

BENCHMARK_MAIN();
