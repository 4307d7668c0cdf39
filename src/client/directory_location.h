#pragma once

#include <optional>
#include <string>

#include "proto/namespace.pb.h"
#include "shardlog/shard_router.h"
#include "topology/cluster_view.h"

namespace paldera {

// The present path of a directory of an ordinary dataset, or unset if it was removed. Needs a write grant.
Task<Result<std::optional<std::string>>> fetch_directory_path(ShardRouter& router, const ClusterView& view,
                                                              std::string dataset_path, pb::EntryIdentity directory,
                                                              Deadline deadline);

}  // namespace paldera
