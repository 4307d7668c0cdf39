#pragma once

#include "io/clock.h"
#include "manager/map_store.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// Advances one beamline that has a pending_dataset_depth, if there is any. Such a beamline cannot be created, and each
// step first waits until every shard has the current depths:
// 1. If the beamline exists, it keeps the default depth. Otherwise the pending depth becomes its dataset_depth.
// 2. The pending depth is cleared, which admits writes.
Task<Status> advance_pending_depth(const ClusterView& view, ShardRouter& router, MapStore& map_store,
                                   Deadline deadline);

// Fails if `configured` gives a dataset_depth to a beamline that exists, but that the map does not list because it has
// no files. check_fixed_settings() covers the listed ones.
Task<Status> check_new_depths(const ClusterView& view, ShardRouter& router, pb::SiteSettings configured,
                              Deadline deadline);

}  // namespace paldera
