#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "proto/shardlog.pb.h"
#include "shardlog/shard_host.h"
#include "shardlog/shard_router.h"
#include "support/server_fixture.h"

namespace paldera::shardlog {

struct SiteOptions {
  std::uint64_t seed = 1;
  std::uint32_t server_count = 8;
  std::uint32_t parity_chunk_count = 3;
  std::uint32_t shard_count = 1;  // One shard has its home on servers 1 to m+1, and is led by server 1.
  std::uint64_t flash_bytes = 16 * kMiB;
  Duration repair_grace = 60s;
};

// A simulated site of shard hosts on real chunk stores. Its state machine numbers the commands of each shard, and every
// application, acknowledgement and read is checked against all earlier ones.
class SiteFixture final : private StateMachine {
 public:
  explicit SiteFixture(SiteOptions options);
  ~SiteFixture() override;

  // A server whose replicas do not run still serves its log chunks.
  void start_server(int server, bool starts_replicas = true);
  // Starts the servers that are not running, and the replicas of those that are.
  void start_all_servers();
  // Starts all servers, and waits until every shard has a leader and its followers know the chain.
  void start_site();
  void crash_server(int server, bool loses_power = false);
  bool is_running(int server) const { return servers_.contains(server); }
  void set_paused(int server, bool is_paused) { get_host(server).get_clock().set_paused(is_paused); }
  // One direction. kEtcd is a valid destination.
  void set_blocked(int source, int destination, bool is_blocked = true);
  void block_listener(int server) { world.get_network().block_listeners(get_host_name(server)); }
  void partition_servers(const std::vector<int>& first_side, const std::vector<int>& second_side);
  // Ends partitions, pauses and the faults of etcd, replaces dead devices and starts all servers.
  void heal_site();

  SimulatedHost& get_host(int server) { return world.get_host(get_host_name(server)); }
  SimulatedMedium& get_flash(int server) { return get_host(server).get_devices().get_medium("flash"); }
  void replace_flash(int server) { get_host(server).get_devices().create_medium("flash", options.flash_bytes); }
  ShardHost& get_shard_host(int server);
  std::vector<LocalChunk> list_log_chunks(int server);
  pb::ShardLogRecord get_record(int shard = 0);
  Result<std::shared_ptr<ShardLeader>> find_leader(int server, int shard = 0);
  bool wait_for_leader(int server, Duration timeout = 10s);

  // Through the router. Each returns the shard's command count as of the operation.
  Task<Result<std::uint64_t>> submit_command(int shard, Duration timeout = 10s, std::size_t padding_bytes = 0);
  Task<Result<std::uint64_t>> read_count(int shard, Duration timeout = 10s);
  // The same, at a server that believes that it leads.
  Task<Result<std::uint64_t>> submit_command(std::shared_ptr<ShardLeader> leader, Duration timeout = 10s,
                                             CommandPriority priority = CommandPriority::kIngest);
  Task<Result<std::uint64_t>> read_count(std::shared_ptr<ShardLeader> leader, Duration timeout = 10s);
  void start_operation(Task<Result<std::uint64_t>> operation);
  // Starts clients that submit commands and read in a loop, until stop_load().
  void start_load(int clients_per_shard, Duration think_time, std::size_t padding_bytes = 0);
  void stop_load() { client_tasks_.cancel_tasks(); }
  // The longest operation of the load since the last call.
  Duration take_longest_latency() { return std::exchange(longest_latency_, {}); }
  std::uint64_t get_acknowledged_count(int shard) { return histories_[ShardId(shard)].acknowledged_count; }

  // Waits until every shard is on its home servers with equal replicas, one log segment and no garbage chunks. Returns
  // the first violation of safety or convergence, or an empty string.
  std::string verify_site(Duration timeout = 60s);
  const std::string& get_violation() const { return violation_; }

  static constexpr int kEtcd = 0;
  const SiteOptions options;
  SimulatedWorld world;
  SimulatedEtcd etcd;
  // A leader does not wait for its seals, so the protocol must also be safe without them.
  bool drops_seals = false;
  // Calls of FindShardLeaders by the router.
  std::uint64_t leader_query_count = 0;

 private:
  struct Server;
  struct Client;
  struct History {
    std::map<std::uint64_t, std::string> applied_ids;  // By command number, over all replicas.
    std::uint64_t acknowledged_count = 0;              // The highest number that a client has seen.
  };

  static std::string get_host_name(int server);
  std::string apply_command(ShardId shard_id, std::string_view command, ShardTransaction& transaction) override;
  std::string make_command(std::size_t padding_bytes);
  Task<Result<std::string>> serve_request(ShardHost& host, std::string request, Deadline deadline);
  Task<Result<std::string>> call_router(int shard, std::string command, Duration timeout);
  Task<Result<std::uint64_t>> check_operation(ShardId shard_id, bool is_write, Task<Result<std::string>> operation);
  void report_violation(std::string description);
  std::string find_divergence(int shard);

  pb::ClusterMap map_;
  std::map<ShardId, History> histories_;
  std::string violation_;
  std::uint64_t next_command_id_ = 0;
  Duration longest_latency_{};
  std::map<int, std::unique_ptr<Server>> servers_;
  std::unique_ptr<Client> client_;
  TaskGroup client_tasks_;
};

}  // namespace paldera::shardlog
