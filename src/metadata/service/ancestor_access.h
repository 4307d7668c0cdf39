#pragma once

#include "metadata/service/shard_session.h"
#include "shardlog/shard_router.h"

// The modes and owners of datasets' roots, whose entries are in other datasets and usually in other shards.
namespace paldera::metadata {

// Unset if the site does not know the directory. `directory_id` is as in GetDirectoryAccess, or kRemovedDirectoryId.
Task<Result<std::optional<pb::DirectoryAccess>>> fetch_access(ShardSession& session, ShardRouter& router,
                                                              std::string path, std::uint64_t directory_id,
                                                              Deadline deadline);

// kNotFound if the site does not know the directory. A fenced site also answers from a discarded history.
Task<Result<pb::GetDirectoryAccess::Response>> serve_get_directory_access(ShardRouter& router, ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::GetDirectoryAccess::Request request);

// Resolves BLOCKER_ANCESTORS. `former_root_id` is the id that the root of the dataset `dataset_path` once had.
Task<Result<pb::OuterAncestors>> read_outer_ancestors(ShardSession& session, ShardRouter& router,
                                                      std::string dataset_path, std::uint64_t former_root_id,
                                                      Deadline deadline);

}  // namespace paldera::metadata
