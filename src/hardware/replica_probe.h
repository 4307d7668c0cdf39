#pragma once

#include "hardware/change_policy.h"
#include "io/clock.h"
#include "io/coordinator.h"
#include "rpc/rpc_client.h"
#include "topology/cluster_view.h"

namespace paldera {

// Asks every replica of every shard for its state. Unlike a leader's report, the answers cannot precede a restart, and
// servers of every version give them. A replica that is down or does not answer is incomplete.
Task<Result<std::vector<IncompleteShard>>> find_incomplete_shards(Clock& clock, const ClusterView& view,
                                                                  RpcClient& rpc_client, Coordinator& coordinator,
                                                                  Deadline deadline);

}  // namespace paldera
