#pragma once

#include <cstdint>

#include "base/result.h"
#include "proto/topology.pb.h"

// The changes of a site's role, as changes of its cluster map. Each can be repeated. A refusal is kConflict.
namespace paldera {

// The value of `role` in the configuration that describes a site in this role.
pb::SiteRole get_configurable_role(pb::SiteRole role);
// kInvalidArgument, with the command that changes the role, if the configuration asks for a role that the site lacks.
Status check_configured_role(const pb::ClusterMap& map, pb::SiteRole configured_role);
// Makes a site without a replica a primary, if its configuration has been changed to say so.
void apply_configured_role(pb::ClusterMap& map, const pb::ClusterMap& configured_map);

Status promote_site(pb::ClusterMap& map, std::int64_t unix_time_ns);
// True if apply_peer_epoch() changes the map.
bool is_superseded_by_peer(const pb::ClusterMap& map, std::uint64_t peer_epoch, bool is_peer_promoted = false);
// The peer accepts writes in `peer_epoch`. If that is later than this site's epoch, this site must not.
// A promoted peer has abandoned any handover that this site has accepted, and this site must rejoin it.
void apply_peer_epoch(pb::ClusterMap& map, std::uint64_t peer_epoch, bool is_peer_promoted = false);

// The steps of a handover at the site that becomes the replica. `new_handover_id` must be random and not 0.
Status start_handover(pb::ClusterMap& map, bool is_rejoin, std::uint64_t new_handover_id);
Status cancel_handover(pb::ClusterMap& map);
// Fails unless the handover is still in progress, or the site is a replica.
Status check_handover(const pb::ClusterMap& map, std::uint64_t handover_id);
// Cannot be undone. Requires that the peer, after it returned `takeover_token`, had every event of this site.
Status commit_handover(pb::ClusterMap& map, std::uint64_t handover_id, std::uint64_t takeover_token,
                       std::int64_t unix_time_ns);

// Its steps at the site that becomes the primary. `new_takeover_token` must be random and not 0.
Status accept_handover(pb::ClusterMap& map, bool is_rejoin, std::uint64_t new_takeover_token);
Status take_over_primary_role(pb::ClusterMap& map, std::uint64_t takeover_token, std::uint64_t role_epoch);
// A promoted site whose peer has completed a later handover to it was restored from an older copy. It takes the primary
// role again, so that the peer compares their histories. No effect otherwise.
void repeat_lost_takeover(pb::ClusterMap& map, const pb::ClusterMap& peer_map);

}  // namespace paldera
