#pragma once

#include "client/client.h"
#include "proto/handover.pb.h"

namespace paldera {

// Runs `function` for all shards concurrently, and returns the first error.
Task<Status> run_for_each_shard(const Client& client, std::function<Task<Status>(std::uint32_t shard_id)> function);

// Returns when every shard of the site applies its later commands with the role of a map of at least `map_version`.
Task<Status> commit_role_at_shards(Client& client, std::uint64_t map_version);

// For a site that is read-only in its map of `map_version`. Returns the datasets of which the peer lacks an event or
// may come to lack one. For the others, the peer records this site's acknowledgement, so it starts without a backlog.
Task<Result<pb::AdvanceHandover::Response>> find_handover_blockers(Client& local_client, Client& peer_client,
                                                                   std::uint64_t map_version, bool is_rejoin);

// Fails if a switch of roles would discard what the primary knows about the loss of an earlier primary, or cannot end.
Task<Status> check_switch_preconditions(Client& local_client, pb::ClusterMap map);

// kConflict if the replica with `peer_settings`, once it is the primary, would purge what `settings` still retain.
Status check_peer_retention(const pb::SiteSettings& settings, const pb::SiteSettings& peer_settings);

// kConflict if this site has missing files, and the format of `peer_map` would ignore their list.
Task<Status> check_peer_accepts_missing_files(Client& local_client, pb::ClusterMap peer_map);

// Fails if the rejoin would make the promoted site call the files absent that neither site has. The fenced site of
// `map` may be an older copy, and no site can tell.
Task<Status> check_rejoin_preconditions(Client& peer_client, pb::ClusterMap map);

// True from the commit of a handover at this site until the peer has taken over.
inline bool is_takeover_pending(const pb::ClusterMap& map) { return map.role_state().peer_takeover_token() != 0; }

// Visits the datasets of one shard whose histories a rejoin has discarded, and that still lack events which both sites
// had, with the last of those. Until they have them, the peer's acknowledgements do not describe this site.
Task<Status> visit_missing_common_events(
    Client& local_client, Client& peer_client, std::uint32_t shard_id,
    std::function<void(const std::string& dataset_path, std::uint64_t sequence)> visitor);
// kUnavailable while any shard has such a dataset.
Task<Status> check_common_events(Client& local_client, Client& peer_client);

}  // namespace paldera
