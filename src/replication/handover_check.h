#pragma once

#include "client/client.h"
#include "proto/handover.pb.h"

namespace paldera {

// Returns when every shard of the site applies its later commands with the role of a map of at least `map_version`.
Task<Status> commit_role_at_shards(Client& client, std::uint64_t map_version);

// For a site that is read-only in its map of `map_version`. Returns the datasets of which the peer lacks an event or
// may come to lack one. For the others, the peer records this site's acknowledgement, so it starts without a backlog.
Task<Result<pb::AdvanceHandover::Response>> find_handover_blockers(Client& local_client, Client& peer_client,
                                                                   std::uint64_t map_version, bool is_rejoin);

// Fails if a switch of roles would discard what the primary knows about the loss of an earlier primary, or cannot end.
Task<Status> check_switch_preconditions(Client& local_client, pb::ClusterMap map);

}  // namespace paldera
