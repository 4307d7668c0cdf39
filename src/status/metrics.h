#pragma once

#include <string>

#include "chunkstore/chunk_store.h"
#include "proto/admin.pb.h"
#include "rpc/rpc_server.h"
#include "status/process_usage.h"
#include "topology/cluster_view.h"

namespace paldera {

// The Prometheus text format of the site's totals and of this server's own devices, so that the number of series grows
// linearly with the site. `status` is null if the manager did not answer. docs/monitoring.md lists the metrics.
std::string format_metrics(const pb::SiteStatus* status, const pb::SiteSettings& settings,
                           const ChunkStore& chunk_store);
// What this server's process uses. It needs no other server.
std::string format_process_metrics(ClusterView& view, RpcServer& rpc_server, const ProcessUsage& usage);

}  // namespace paldera
