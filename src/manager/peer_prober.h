#pragma once

#include <map>
#include <vector>

#include "io/runtime.h"
#include "manager/election.h"
#include "topology/cluster_view.h"

namespace paldera {

// Finds servers that this server cannot reach although the manager receives their heartbeats. Each round probes one
// random server and the servers that failed their last probe.
class PeerProber {
 public:
  PeerProber(Runtime runtime, ServerId server_id, ClusterView& view, Election& election)
      : runtime_(runtime), server_id_(server_id), view_(view), election_(election) {}

  Task<void> run_probe_loop();
  // The servers whose present incarnation has failed several probes in a row.
  std::vector<ServerId> list_unreachable_servers() const;

 private:
  struct Suspect {
    std::uint64_t incarnation = 0;
    int failure_count = 0;
  };

  Task<void> probe_peer(ServerId server_id);

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  Election& election_;
  std::map<ServerId, Suspect> suspects_;
};

}  // namespace paldera
