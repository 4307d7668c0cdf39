#pragma once

#include <deque>
#include <set>

#include "shardlog/replica.h"

namespace paldera::shardlog {

// Finds a leader that sends heartbeats but receives no calls. It probes only a leader that a router searches for, so a
// healthy site sends no probe. journal/unreachable-leader.md has the measurements.
class ListenerProber {
 public:
  ListenerProber(HostContext& host, std::deque<Replica>& replicas) : host_(host), replicas_(replicas) {}

  // Does nothing while a probe of `leader_id` is outstanding, and for a tick after its start.
  void start_probe(ServerId leader_id);
  // The heartbeats of such a server do not show that its shards have a working leader.
  bool is_unreachable(ServerId server_id) const { return unreachable_servers_.contains(server_id); }
  void stop_probes() { tasks_.cancel_tasks(); }

 private:
  Task<void> probe_until_reachable(ServerId leader_id);
  bool follows_leader(ServerId leader_id) const;

  HostContext& host_;
  std::deque<Replica>& replicas_;
  std::set<ServerId> probed_servers_;
  std::set<ServerId> unreachable_servers_;
  TaskGroup tasks_;
};

}  // namespace paldera::shardlog
