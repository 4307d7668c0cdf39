#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/semaphore.h"
#include "shardlog/bucket_cache.h"
#include "shardlog/local_chunks.h"
#include "shardlog/peer_monitor.h"
#include "shardlog/seed_queue.h"
#include "shardlog/shard_host.h"
#include "shardlog/shard_layout.h"
#include "topology/coordinator_timeout.h"

namespace paldera::shardlog {

// A request for work that is remembered until the worker takes it.
class Trigger {
 public:
  void request_work() {
    is_requested_ = true;
    condition_.notify_all();
  }
  // Returns false if there was no request by `deadline`.
  Task<bool> wait_for_request(Clock& clock, Deadline deadline) {
    if (!is_requested_) co_await clock.wait_for_notification(condition_, deadline);
    co_return std::exchange(is_requested_, false);
  }

 private:
  bool is_requested_ = false;
  Condition condition_;
};

// What the replicas of one server share.
struct HostContext {
  static constexpr std::uint64_t kMaxConcurrentSeedCount = 4;
  static constexpr int kStalledFlushTimeout = 40;  // In failure timeouts.

  Duration get_failure_timeout() const { return view.get_failure_timeout(); }
  Duration get_etcd_timeout() const { return etcd_timeout.get_timeout(get_failure_timeout()); }
  // m+1: the number of replicas of a shard, and of chunks of a log segment.
  std::size_t get_copy_count() const { return view.get_settings().parity_chunk_count() + 1; }
  bool has_working_store() const { return !is_store_recovering && store.get_status().is_ok(); }
  // A store whose flush hangs still answers from memory, but does not count as a replica.
  bool is_flush_stalled() const {
    return flush_start_time && clock.get_time() - *flush_start_time > kStalledFlushTimeout * get_failure_timeout();
  }

  Runtime runtime;
  ServerId server_id;
  ClusterView& view;
  RpcClient& rpc_client;  // Knows every server of the site, this one included.
  Coordinator& coordinator;
  LocalChunks local_chunks;
  KeyValueStore& store;
  StateMachine& state_machine;
  Clock& clock = runtime.clock;
  PeerMonitor peers{clock, view};
  BucketCache bucket_cache{store.get_user_cache_bytes()};
  LogLimits log_limits;
  // Whether all logs on a server are below its budget. No entry if its last heartbeat reply did not say.
  std::map<ServerId, bool> has_log_budget;
  std::vector<std::function<Task<void>(std::shared_ptr<ShardLeader>)>> leader_functions;
  Trigger heartbeat_trigger;
  Trigger flush_trigger;
  SeedQueue seed_queue{kMaxConcurrentSeedCount};
  Semaphore follower_mutex{1};
  CoordinatorTimeout etcd_timeout{0.25};
  Semaphore optional_read_permits{2};  // For reads of etcd that no takeover depends on.
  bool is_store_recovering = false;
  std::uint64_t damage_count = 0;
  std::optional<TimePoint> flush_start_time;  // Of the flush in progress.
};

}  // namespace paldera::shardlog
