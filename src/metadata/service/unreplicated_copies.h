#pragma once

#include <map>
#include <string>
#include <vector>

#include "metadata/service/shard_session.h"
#include "proto/remote_safety.pb.h"
#include "proto/site_loss.pb.h"
#include "shardlog/shard_router.h"

// Keeps the source of a move between datasets until the replica site has the target. Equal checksums only delay a
// purge here, so they need not prove equal bytes.
namespace paldera::metadata {

// Adds the answer for request.move_sources to `response`.
Task<Status> search_shard_for_copies(ShardSession& session, const CallContext& call,
                                     const pb::GetPendingEvents::Request& request,
                                     pb::GetPendingEvents::Response& response);

// Asks every shard of a primary site about `files`. Returns an unreplicated copy, by the index of each file that has
// one. `purged_path` is as in GetPendingEvents.
Task<Result<std::map<std::size_t, pb::MoveTarget>>> search_site_for_copies(const ClusterView& view, ShardRouter& router,
                                                                           const std::vector<pb::DeletedFile>& files,
                                                                           std::string purged_path, Deadline deadline);
// The paths of those copies. Only a primary has any, and a promoted site: before a rejoin, for files from its peer.
Task<Result<std::map<std::size_t, std::string>>> find_unreplicated_copies(const ClusterView& view, ShardRouter& router,
                                                                          const std::vector<pb::DeletedFile>& files,
                                                                          std::string purged_path, Deadline deadline);

}  // namespace paldera::metadata
