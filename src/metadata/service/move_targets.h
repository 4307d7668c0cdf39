#pragma once

#include <map>
#include <string>
#include <vector>

#include "proto/site_loss.pb.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera::metadata {

// At a site that has lost its primary: the deleted files whose move_target has not arrived with its bytes. Returns the
// target's path by the index in `files`. The path is empty if the primary could not be searched for a target.
Task<Result<std::map<std::size_t, std::string>>> find_missing_move_targets(const ClusterView& view, ShardRouter& router,
                                                                           const std::vector<pb::DeletedFile>& files,
                                                                           Deadline deadline);

}  // namespace paldera::metadata
