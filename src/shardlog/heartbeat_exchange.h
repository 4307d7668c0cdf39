#pragma once

#include <deque>
#include <map>
#include <set>

#include "shardlog/listener_prober.h"
#include "shardlog/replica.h"

namespace paldera::shardlog {

// Heartbeats between pairs of servers. One message covers every shard that the sender leads and that concerns the
// receiver; its reply reports the receiver's replicas and log chunks.
class HeartbeatExchange {
 public:
  // `replicas` is indexed by shard, and is empty while the replicas are not started.
  HeartbeatExchange(HostContext& host, std::deque<Replica>& replicas, const ListenerProber& listeners)
      : host_(host), replicas_(replicas), listeners_(listeners) {}

  // To every peer that has no heartbeat outstanding.
  void send_heartbeats();
  // Adds the replicas' statuses to `response`, whose chunks must have been read after `request` arrived.
  pb::ShardHeartbeat::Response process_heartbeat(const pb::ShardHeartbeat::Request& request,
                                                 pb::ShardHeartbeat::Response response);
  void stop_heartbeats() { tasks_.cancel_tasks(); }

 private:
  struct Link {
    bool is_outstanding = false;
    bool is_unanswered = false;
  };

  // The flash that one shard's log occupies on this server, as of its last heartbeat.
  struct LocalLog {
    std::uint64_t flash_bytes = 0;
    TimePoint heartbeat_time{};
  };

  void record_local_log(const pb::ShardHeartbeat::Shard& heartbeat);
  std::uint64_t sum_local_log_bytes();
  Task<void> exchange_heartbeat(ServerId server_id, pb::ShardHeartbeat::Request request);
  Task<void> watch_sender(ServerId server_id);

  HostContext& host_;
  std::deque<Replica>& replicas_;
  const ListenerProber& listeners_;
  std::map<ServerId, Link> links_;
  std::map<std::uint32_t, LocalLog> local_logs_;  // By shard.
  std::set<ServerId> watched_servers_;
  TaskGroup tasks_;
};

}  // namespace paldera::shardlog
