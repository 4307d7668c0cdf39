#include "shardlog/site_fixture_test.h"

#include <fmt/format.h>

#include <algorithm>

#include "shardlog/replica_store.h"
#include "shardlog/shard_layout.h"
#include "shardlog/shard_record.h"
#include "support/matchers.h"

namespace paldera::shardlog {

namespace {

// Its request is "<shard> <command>", and an empty command is a read.
constexpr MethodId kTestMethodId = 1;

std::string read_stored_count(const KeyValueReader& state) { return state.get_value("count").value_or("0"); }

Task<Result<std::string>> read_leader_count(std::shared_ptr<ShardLeader> leader, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await leader->confirm_leadership(deadline));
  const std::string count = read_stored_count(leader->get_state());
  if (!leader->is_active()) co_return Error{ErrorCode::kNotLeader, "the store has failed"};
  co_return count;
}

std::map<std::string, std::string> read_state(const KeyValueReader& store, ShardId shard_id) {
  std::map<std::string, std::string> state;
  ShardKeyReader(store, KeyType::kState, shard_id).scan_from("", [&](std::string_view key, std::string_view value) {
    return state.emplace(key, value).second;
  });
  return state;
}

}  // namespace

// Registers the methods of a chunk store. While `drops_seals` is set, requests that seal a log chunk are lost.
class SealFilter final : public RpcServer {
 public:
  SealFilter(RpcServer& server, const bool& drops_seals) : server_(server), drops_seals_(drops_seals) {}

  Status start_listener(const std::string& address, const TlsMaterial& tls, BytePacer* user_pacer) override {
    return server_.start_listener(address, tls, user_pacer);
  }
  void stop_serving() override { server_.stop_serving(); }
  void set_revocations_current(bool are_current) override { server_.set_revocations_current(are_current); }
  std::map<std::string, std::uint64_t> get_call_counts() const override { return server_.get_call_counts(); }

  void register_serialized(MethodId method_id, std::string name, Access access, SerializedHandler handler) override {
    if (method_id == get_method_id<pb::FenceChunk>()) {
      handler = [&drops_seals = drops_seals_, handler](CallContext& call, Buffer bytes) -> Task<Result<std::string>> {
        CO_ASSIGN_OR_RETURN(const auto request, parse_message<pb::FenceChunk::Request>(bytes));
        if (drops_seals && request.seals()) co_return Error{ErrorCode::kUnavailable, "the seal was dropped"};
        co_return co_await handler(call, std::move(bytes));
      };
    }
    server_.register_serialized(method_id, std::move(name), access, std::move(handler));
  }

 private:
  RpcServer& server_;
  const bool& drops_seals_;
};

struct SiteFixture::Server {
  ~Server() { fixture.get_rpc_server().stop_serving(); }

  ServerFixture fixture;
  std::optional<SealFilter> seal_filter;
  std::unique_ptr<ChunkStore> chunk_store;
  std::unique_ptr<ShardHost> host;
  bool runs_replicas = false;
};

// A process that knows only the cluster map. It counts the router's queries.
struct SiteFixture::Client final : RpcClient {
  Client(SiteFixture& owner, Runtime runtime)
      : site(owner),
        view(owner.map_),
        rpc_client(RpcClient::create(runtime, {derive_credentials(kTestClusterSecret, kAdminAccessKey)})),
        router(ShardRouter::create(runtime, *this, view)) {
    for (const pb::ServerInfo& server : view.get_map().servers()) {
      set_addresses(ServerId{server.server_id()}, {server.address()});
    }
  }

  void set_ca_certificate(std::string /*ca_certificate*/) override {}
  void set_addresses(ServerId server_id, std::vector<std::string> addresses) override {
    rpc_client->set_addresses(server_id, std::move(addresses));
  }
  Task<Result<Reply<Buffer>>> call_serialized(ServerId server_id, MethodId method_id, std::string request,
                                              CallOptions call_options) override {
    if (method_id == get_method_id<pb::FindShardLeaders>()) ++site.leader_query_count;
    return rpc_client->call_serialized(server_id, method_id, std::move(request), std::move(call_options));
  }

  SiteFixture& site;
  ClusterView view;
  std::unique_ptr<RpcClient> rpc_client;
  std::unique_ptr<ShardRouter> router;
};

SiteFixture::SiteFixture(SiteOptions site_options)
    : options(site_options),
      world(options.seed),
      map_(make_test_cluster_map(options.server_count, 3, options.parity_chunk_count)) {
  map_.mutable_settings()->set_shard_count(options.shard_count);
  map_.mutable_settings()->set_repair_grace_ns(options.repair_grace.count());
  for (int server = 1; server <= map_.servers_size(); ++server) replace_flash(server);
  client_ = std::make_unique<Client>(*this, world.get_host("client").get_runtime());
}

SiteFixture::~SiteFixture() = default;

std::string SiteFixture::get_host_name(int server) {
  return server == kEtcd ? "etcd" : fmt::format("primary-{}", server);
}

void SiteFixture::start_server(int server, bool starts_replicas) {
  if (!is_running(server)) {
    servers_[server].reset(new Server{{world, etcd, map_, ServerId(server)}});
    Server& created = *servers_[server];
    ServerFixture& fixture = created.fixture;
    created.seal_filter.emplace(fixture.get_rpc_server(), drops_seals);
    created.chunk_store = require_value(world.run_task(
        ChunkStore::open(fixture.get_runtime(), fixture.get_server_id(), fixture.get_view(), fixture.get_key_ring(),
                         *created.seal_filter, get_host(server).get_devices(), {.flash_paths = {"flash"}})));
    created.host = ShardHost::create({fixture.get_runtime(), fixture.get_server_id(), fixture.get_view(),
                                      fixture.get_rpc_server(), fixture.get_rpc_client(), fixture.get_coordinator()},
                                     *created.chunk_store, get_host(server).get_store(), *this);
    fixture.get_rpc_server().register_serialized(
        kTestMethodId, "Test", Access::kAnyKey, [&](CallContext& call, const Buffer& bytes) {
          return serve_request(*created.host, std::string(bytes.as_string_view()), call.deadline);
        });
  }
  if (starts_replicas && !std::exchange(servers_[server]->runs_replicas, true))
    servers_[server]->host->start_replicas();
}

void SiteFixture::start_all_servers() {
  for (const bool starts_replicas : {false, true}) {
    for (int server = 1; server <= map_.servers_size(); ++server) start_server(server, starts_replicas);
  }
}

void SiteFixture::start_site() {
  start_all_servers();
  for (int shard = 0; shard < static_cast<int>(options.shard_count); ++shard) {
    EXPECT_TRUE(is_ok(world.run_task(read_count(shard))));
  }
  world.run_for(250ms);
}

void SiteFixture::crash_server(int server, bool loses_power) {
  servers_.erase(server);
  set_paused(server, false);
  if (loses_power) get_host(server).lose_power();
}

void SiteFixture::set_blocked(int source, int destination, bool is_blocked) {
  world.get_network().set_blocked(get_host_name(source), get_host_name(destination), is_blocked);
}

void SiteFixture::partition_servers(const std::vector<int>& first_side, const std::vector<int>& second_side) {
  for (const int first : first_side) {
    for (const int second : second_side) {
      set_blocked(first, second);
      set_blocked(second, first);
    }
  }
}

void SiteFixture::heal_site() {
  world.get_network().heal_partitions();
  etcd.has_quorum = true;
  etcd.timeout_probability = 0;
  for (int server = 1; server <= map_.servers_size(); ++server) {
    set_paused(server, false);
    if (get_flash(server).is_dead) replace_flash(server);
  }
  start_all_servers();
}

ShardHost& SiteFixture::get_shard_host(int server) { return *servers_.at(server)->host; }

std::vector<LocalChunk> SiteFixture::list_log_chunks(int server) {
  return servers_.at(server)->chunk_store->list_chunks({}, SIZE_MAX);
}

pb::ShardLogRecord SiteFixture::get_record(int shard) {
  const auto found = etcd.entries.find(get_shard_key(ShardId(shard)));
  if (found == etcd.entries.end()) return make_initial_record(ClusterView(map_), ShardId(shard));
  return require_value(parse_record(found->second.value));
}

Result<std::shared_ptr<ShardLeader>> SiteFixture::find_leader(int server, int shard) {
  if (!is_running(server)) return make_error(ErrorCode::kUnavailable, "server {} is not running", server);
  return servers_[server]->host->find_leader(ShardId(shard));
}

bool SiteFixture::wait_for_leader(int server, Duration timeout) {
  return world.run_until([&] { return find_leader(server).is_ok(); }, timeout);
}

std::string SiteFixture::apply_command(ShardId shard_id, std::string_view command, ShardTransaction& transaction) {
  const std::string id(command.substr(0, command.find(' ')));
  if (const auto previous = transaction.get_value(id)) return previous->substr(0, previous->find(' '));
  const std::uint64_t number = std::stoull(read_stored_count(transaction)) + 1;
  transaction.put_value("count", std::to_string(number));
  transaction.put_value(id, fmt::format("{}{}", number, command.substr(id.size())));
  if (const auto [entry, is_new] = histories_[shard_id].applied_ids.emplace(number, id); entry->second != id) {
    report_violation(fmt::format("shard {} applied both {} and {} as command {}", shard_id, entry->second, id, number));
  }
  return std::to_string(number);
}

std::string SiteFixture::make_command(std::size_t padding_bytes) {
  return fmt::format("id{:08} {}", next_command_id_++, std::string(padding_bytes, 'x'));
}

Task<Result<std::string>> SiteFixture::serve_request(ShardHost& host, std::string request, Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto leader, host.find_leader(ShardId(std::stoi(request))));
  const std::string command = request.substr(request.find(' ') + 1);
  if (command.empty()) co_return co_await read_leader_count(leader, deadline);
  co_return co_await leader->submit_command(command, CommandPriority::kIngest, deadline);
}

Task<Result<std::string>> SiteFixture::call_router(int shard, std::string command, Duration timeout) {
  CO_ASSIGN_OR_RETURN(
      const Reply<Buffer> reply,
      co_await client_->router->call_serialized(ShardId(shard), kTestMethodId, fmt::format("{} {}", shard, command),
                                                world.get_clock().get_deadline(timeout)));
  co_return std::string(reply.message.as_string_view());
}

Task<Result<std::uint64_t>> SiteFixture::check_operation(ShardId shard_id, bool is_write,
                                                         Task<Result<std::string>> operation) {
  History& history = histories_[shard_id];
  const std::uint64_t min_count = history.acknowledged_count + (is_write ? 1 : 0);
  CO_ASSIGN_OR_RETURN(const std::string outcome, co_await operation);
  const std::uint64_t count = std::stoull(outcome);
  if (count < min_count) {
    report_violation(fmt::format("a {} of shard {} returned count {}, expected at least {}",
                                 is_write ? "write" : "read", shard_id, count, min_count));
  }
  history.acknowledged_count = std::max(history.acknowledged_count, count);
  co_return count;
}

Task<Result<std::uint64_t>> SiteFixture::submit_command(int shard, Duration timeout, std::size_t padding_bytes) {
  return check_operation(ShardId(shard), true, call_router(shard, make_command(padding_bytes), timeout));
}

Task<Result<std::uint64_t>> SiteFixture::read_count(int shard, Duration timeout) {
  return check_operation(ShardId(shard), false, call_router(shard, "", timeout));
}

Task<Result<std::uint64_t>> SiteFixture::submit_command(std::shared_ptr<ShardLeader> leader, Duration timeout,
                                                        CommandPriority priority) {
  const Deadline deadline = world.get_clock().get_deadline(timeout);
  co_return co_await check_operation(leader->get_shard_id(), true,
                                     leader->submit_command(make_command(0), priority, deadline));
}

Task<Result<std::uint64_t>> SiteFixture::read_count(std::shared_ptr<ShardLeader> leader, Duration timeout) {
  return check_operation(leader->get_shard_id(), false,
                         read_leader_count(leader, world.get_clock().get_deadline(timeout)));
}

void SiteFixture::start_operation(Task<Result<std::uint64_t>> operation) {
  client_tasks_.spawn_task([task = std::move(operation)]() mutable -> Task<void> { (void)co_await task; });
}

void SiteFixture::start_load(int clients_per_shard, Duration think_time, std::size_t padding_bytes) {
  for (int index = 0; index < clients_per_shard * static_cast<int>(options.shard_count); ++index) {
    client_tasks_.spawn_task([=, this]() -> Task<void> {
      const int shard = index / clients_per_shard;
      Clock& clock = world.get_clock();
      while (true) {
        const TimePoint start_time = clock.get_time();
        const bool is_read = world.get_random().generate_below(4) == 0;
        (void)co_await (is_read ? read_count(shard) : submit_command(shard, 10s, padding_bytes));
        longest_latency_ = std::max(longest_latency_, clock.get_time() - start_time);
        co_await clock.sleep_for(Duration(world.get_random().generate_below(2 * think_time.count())));
      }
    });
  }
}

void SiteFixture::report_violation(std::string description) {
  if (violation_.empty()) violation_ = std::move(description);
}

std::string SiteFixture::find_divergence(int shard) {
  const auto shard_id = static_cast<ShardId>(shard);
  const pb::ShardLogRecord record = get_record(shard);
  const std::vector<ServerId> home_servers = get_home_servers(ClusterView(map_), shard_id);
  const auto leader = static_cast<int>(home_servers[0]);
  if (get_replicas(record) != home_servers || record.chain_size() != 1 || !find_leader(leader, shard).is_ok()) {
    return fmt::format("shard {} has the record {}", shard, record.ShortDebugString());
  }
  const auto leader_state = read_state(get_host(leader).get_store(), shard_id);
  for (int server = 1; server <= map_.servers_size(); ++server) {
    const auto state = read_state(get_host(server).get_store(), shard_id);
    if (has_replica(record, ServerId(server)) ? state != leader_state : !state.empty()) {
      return fmt::format("server {} has {} keys of shard {}, and its leader {}", server, state.size(), shard,
                         leader_state.size());
    }
    for (const LocalChunk& chunk : list_log_chunks(server)) {
      if (get_segment_shard(chunk.chunk_id.segment_id) == shard_id && is_chunk_garbage(record, chunk.chunk_id)) {
        return fmt::format("server {} keeps the garbage chunk {}", server, chunk.chunk_id);
      }
    }
  }
  return "";
}

std::string SiteFixture::verify_site(Duration timeout) {
  stop_load();
  const Deadline deadline = world.get_clock().get_deadline(timeout);
  for (int shard = 0; shard < static_cast<int>(options.shard_count) && violation_.empty(); ++shard) {
    const Result<std::uint64_t> count = world.run_task(submit_command(shard, timeout));
    if (!count.is_ok()) report_violation(count.get_error().message);
    for (std::string divergence; violation_.empty() && !(divergence = find_divergence(shard)).empty();) {
      if (world.get_clock().get_time() > deadline) report_violation(divergence);
      world.run_for(500ms);
    }
  }
  return violation_;
}

}  // namespace paldera::shardlog
