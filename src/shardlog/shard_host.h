#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "chunkstore/chunk_store.h"
#include "io/coordinator.h"
#include "io/loop_channel.h"
#include "io/runtime.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "shardlog/command_limits.h"
#include "shardlog/state_machine.h"
#include "topology/cluster_view.h"

namespace paldera {

// Log pressure delays kIngest commands. kUserMaintenance commands get a further quarter of the limit, so that users'
// deletions continue and cannot fill the devices with the log. Trimming needs neither kind.
enum class CommandPriority { kIngest, kMaintenance, kUserMaintenance };

// One server's leadership of one shard. It lasts across the leader's own changes of log segment, and ends permanently
// when another server may have committed. From then on its operations fail with kNotLeader.
class ShardLeader {
 public:
  virtual ~ShardLeader() = default;

  virtual ShardId get_shard_id() const = 0;
  virtual bool is_active() const = 0;

  // Commits the command, applies it here and returns its outcome. Commands commit in the order in which their tasks
  // started, each at most once. After an error or a cancellation the command may still commit.
  virtual Task<Result<std::string>> submit_command(std::string command, CommandPriority priority,
                                                   Deadline deadline) = 0;
  // The read check. After it succeeds, get_state() includes everything acknowledged by any leader before the call.
  virtual Task<Status> confirm_leadership(Deadline deadline) = 0;
  // The committed and applied state. It changes only while the caller is suspended. What was read may be used in an
  // answer only if is_active() holds after the read: a failure of the local store ends the leadership.
  virtual const KeyValueReader& get_state() const = 0;
  // The peers of this server that do not answer its heartbeats or stall its logs. Empty once the leadership has ended.
  virtual std::set<ServerId> list_suspected_peers() const = 0;
  // The replicas that have reported a complete state to this leader. A new leader waits briefly for their reports.
  virtual Task<std::vector<ServerId>> list_complete_replicas() = 0;
};

struct StoreHealth {
  // Damaged stores and diverged replicas that this process has found.
  std::uint64_t damage_count = 0;
  // Damaged stores whose replacement is not complete.
  std::size_t set_aside_store_count = 0;
  // The store has failed, and so has the last attempt to reopen or replace it.
  bool has_failed_recovery = false;
};

// The shard replicas of one server: it follows, takes over, trims, re-seeds and replaces lost replicas and log chunks.
class ShardHost {
 public:
  // All of them outlive the service, and belong to its loop.
  struct Dependencies {
    Runtime runtime;
    ServerId server_id;
    ClusterView& view;
    RpcServer& rpc_server;
    RpcClient& rpc_client;
    Coordinator& coordinator;
  };

  // The first server to find a shard's key missing in the coordinator creates the shard. If `chunk_store` belongs to
  // another loop, `chunk_store_channel` leads there, and that loop must be waiting for this call.
  static std::unique_ptr<ShardHost> create(Dependencies dependencies, ChunkStore& chunk_store, KeyValueStore& store,
                                           StateMachine& state_machine, LoopChannel chunk_store_channel = {});
  virtual ~ShardHost() = default;

  // Runs `function` from the start of each leadership, and cancels its task at the end. Call it before
  // start_replicas().
  virtual void add_leader_task(std::function<Task<void>(std::shared_ptr<ShardLeader>)> function) = 0;
  virtual void start_replicas() = 0;
  // Ends every leadership and cancels all tasks. Call it before destroying what the leader tasks use.
  virtual void stop_replicas() = 0;

  // kNotLeader unless this server leads the shard.
  virtual Result<std::shared_ptr<ShardLeader>> find_leader(ShardId shard_id) = 0;
  virtual std::vector<std::shared_ptr<ShardLeader>> list_leaders() = 0;
  virtual StoreHealth get_store_health() const = 0;
  // The peers that answer this server's heartbeats much later than its other peers do.
  virtual std::vector<ServerId> list_slow_peers() const = 0;
};

}  // namespace paldera
