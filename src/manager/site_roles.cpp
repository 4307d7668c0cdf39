#include "manager/site_roles.h"

#include <algorithm>

#include "base/text_format.h"
#include "topology/map_entries.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

std::string format_role(pb::SiteRole role) { return format_enum_name(pb::SiteRole_Name(role), "SITE_ROLE_"); }

Error make_role_error(const pb::ClusterMap& map, std::string_view advice) {
  return make_error(ErrorCode::kConflict, "site {} has the role {}: {}", map.settings().site_name(),
                    format_role(map.role()), advice);
}

// Remembers the role that the configuration has until an operator updates it.
void change_role(pb::ClusterMap& map, pb::SiteRole role) {
  const pb::SiteRole old_configurable_role = get_configurable_role(map.role());
  pb::RoleState& state = *map.mutable_role_state();
  if (state.has_outdated_configured_role() && state.outdated_configured_role() == get_configurable_role(role)) {
    state.clear_outdated_configured_role();
  } else if (old_configurable_role != get_configurable_role(role)) {
    state.set_outdated_configured_role(old_configurable_role);
  }
  if (!is_primary_site(map.role()) || !is_primary_site(role)) state.clear_unreachable_primary_server_ids();
  state.clear_handover_id();
  state.clear_peer_takeover_token();
  map.set_role(role);
}

// The time orders the epochs even if this site never learned its peer's.
void start_epoch(pb::ClusterMap& map, std::int64_t unix_time_ns) {
  const auto time_epoch = static_cast<std::uint64_t>(std::max<std::int64_t>(unix_time_ns, 0));
  map.mutable_role_state()->set_epoch(std::max(map.role_state().epoch() + 1, time_epoch));
}

// The two sites have the same events, so nothing is missing from the datasets of an earlier primary, unless that has
// rejoined from an older copy. No site can tell, so suspended purges stay suspended.
void complete_role_change(pb::ClusterMap& map, pb::SiteRole role) {
  change_role(map, role);
  map.mutable_role_state()->clear_takeover_token();
  pb::DatasetOrigin& origin = *map.mutable_role_state()->mutable_dataset_origin();
  origin.set_serial(origin.serial() + 1);
  origin.set_is_peer(role == pb::SITE_ROLE_REPLICA);
  if (role == pb::SITE_ROLE_PRIMARY && are_purges_suspended(map)) return;
  map.clear_has_lost_primary();
  map.clear_has_resumed_purges();
}

bool can_be_fenced(const pb::ClusterMap& map, bool is_peer_promoted) {
  if (map.role() == pb::SITE_ROLE_REPLICA) return is_peer_promoted && map.role_state().takeover_token() != 0;
  return is_primary_site(map.role()) || map.role() == pb::SITE_ROLE_PROMOTED;
}

}  // namespace

pb::SiteRole get_configurable_role(pb::SiteRole role) {
  if (has_replica_site(role)) return pb::SITE_ROLE_PRIMARY;
  return role == pb::SITE_ROLE_PROMOTED ? pb::SITE_ROLE_REPLICA : role;
}

Status check_configured_role(const pb::ClusterMap& map, pb::SiteRole configured_role) {
  const pb::RoleState& state = map.role_state();
  const bool was_promoted_in_format_1 = map.has_lost_primary() && state.epoch() == 0;
  if (get_configurable_role(configured_role) == get_configurable_role(map.role()) ||
      map.role() == pb::SITE_ROLE_PROMOTED ||
      (map.role() == pb::SITE_ROLE_STANDALONE && configured_role == pb::SITE_ROLE_PRIMARY) ||
      (state.has_outdated_configured_role() && configured_role == state.outdated_configured_role()) ||
      was_promoted_in_format_1) {
    return {};
  }
  std::string advice = "only an empty site can start in that role";
  if (map.role() == pb::SITE_ROLE_FENCED) {
    advice = "to make it the replica, run `paldera admin rejoin` at this site";
  } else if (map.role() != pb::SITE_ROLE_STANDALONE && configured_role != pb::SITE_ROLE_STANDALONE) {
    const bool is_replica = map.role() == pb::SITE_ROLE_REPLICA;
    const std::string& own_name = map.settings().site_name();
    const std::string& peer_name = map.peer().site_name();
    advice = fmt::format("to swap the roles, run `paldera admin switch-roles {}` at site {}",
                         is_replica ? own_name : peer_name, is_replica ? peer_name : own_name);
    if (is_replica) advice += "; if that site is lost, run `paldera admin declare-primary-lost` at this site";
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the configuration has role=\"{}\", but site {} has the role {}; restore that setting: {}",
                    format_role(configured_role), map.settings().site_name(), format_role(map.role()), advice);
}

void apply_configured_role(pb::ClusterMap& map, const pb::ClusterMap& configured_map) {
  if (configured_map.role() != pb::SITE_ROLE_PRIMARY) return;
  if (map.role() != pb::SITE_ROLE_STANDALONE && map.role() != pb::SITE_ROLE_PROMOTED) return;
  // A configuration from before a handover names the lost primary as the peer.
  if (map.role_state().outdated_configured_role() == pb::SITE_ROLE_PRIMARY &&
      map.peer().SerializeAsString() == configured_map.peer().SerializeAsString()) {
    return;
  }
  change_role(map, pb::SITE_ROLE_PRIMARY);
  *map.mutable_peer() = configured_map.peer();
}

Status promote_site(pb::ClusterMap& map, std::int64_t unix_time_ns) {
  if (map.role() == pb::SITE_ROLE_PROMOTED) return {};
  if (map.role() != pb::SITE_ROLE_REPLICA) return make_role_error(map, "only a replica can be promoted");
  change_role(map, pb::SITE_ROLE_PROMOTED);
  start_epoch(map, unix_time_ns);
  map.set_has_lost_primary(true);
  map.set_has_resumed_purges(false);
  return {};
}

// A site that was promoted in format 1 has no epoch.
bool is_superseded_by_peer(const pb::ClusterMap& map, std::uint64_t peer_epoch, bool is_peer_promoted) {
  if (peer_epoch == 0) return is_primary_site(map.role());
  // A program of format 2 adopts the epoch of a promotion without giving up an accepted handover.
  const bool has_adopted_epoch = peer_epoch == map.role_state().epoch() && is_peer_promoted &&
                                 map.role() != pb::SITE_ROLE_PROMOTED && can_be_fenced(map, is_peer_promoted);
  return peer_epoch > map.role_state().epoch() || has_adopted_epoch;
}

void apply_peer_epoch(pb::ClusterMap& map, std::uint64_t peer_epoch, bool is_peer_promoted) {
  if (!is_superseded_by_peer(map, peer_epoch, is_peer_promoted)) return;
  if (can_be_fenced(map, is_peer_promoted)) {
    change_role(map, pb::SITE_ROLE_FENCED);
    map.mutable_role_state()->clear_takeover_token();
  }
  map.mutable_role_state()->set_epoch(std::max(map.role_state().epoch(), peer_epoch));
}

Status start_handover(pb::ClusterMap& map, bool is_rejoin, std::uint64_t new_handover_id) {
  if (map.role() == pb::SITE_ROLE_REPLICA) return {};
  if (is_rejoin && map.role() != pb::SITE_ROLE_FENCED) {
    return make_role_error(map, "only a former primary that the promoted site has fenced can rejoin");
  }
  if (!is_rejoin && !is_primary_site(map.role())) {
    return make_role_error(map, map.role() == pb::SITE_ROLE_STANDALONE
                                    ? "it has no peer site"
                                    : "run `paldera admin rejoin` at the site that was declared lost first");
  }
  if (map.role_state().handover_id() != 0) return {};
  if (!is_rejoin) change_role(map, pb::SITE_ROLE_SWITCHING);
  map.mutable_role_state()->set_handover_id(new_handover_id);
  return {};
}

Status cancel_handover(pb::ClusterMap& map) {
  if (!is_primary_site(map.role())) {
    return make_role_error(map, "a switch can be cancelled only at the primary, and only until it is the replica");
  }
  change_role(map, pb::SITE_ROLE_PRIMARY);
  return {};
}

Status check_handover(const pb::ClusterMap& map, std::uint64_t handover_id) {
  if (map.role() == pb::SITE_ROLE_REPLICA) return {};
  if (handover_id != 0 && map.role_state().handover_id() == handover_id) return {};
  return make_role_error(map, "the switch was cancelled, or the site was declared lost");
}

Status commit_handover(pb::ClusterMap& map, std::uint64_t handover_id, std::uint64_t takeover_token,
                       std::int64_t unix_time_ns) {
  RETURN_IF_ERROR(check_handover(map, handover_id));
  if (map.role() == pb::SITE_ROLE_REPLICA) return {};
  complete_role_change(map, pb::SITE_ROLE_REPLICA);
  start_epoch(map, unix_time_ns);
  map.mutable_role_state()->set_peer_takeover_token(takeover_token);
  return {};
}

Status accept_handover(pb::ClusterMap& map, bool is_rejoin, std::uint64_t new_takeover_token) {
  const bool accepts_writes = map.role() == pb::SITE_ROLE_PROMOTED || map.role() == pb::SITE_ROLE_PRIMARY;
  if (is_rejoin ? !accepts_writes : map.role() != pb::SITE_ROLE_REPLICA) {
    return make_role_error(map, is_rejoin ? "expected promoted or primary" : "expected replica");
  }
  if (map.role_state().takeover_token() == 0) map.mutable_role_state()->set_takeover_token(new_takeover_token);
  return {};
}

Status take_over_primary_role(pb::ClusterMap& map, std::uint64_t takeover_token, std::uint64_t role_epoch) {
  const pb::RoleState& state = map.role_state();
  if (role_epoch < state.epoch() && (map.role() == pb::SITE_ROLE_REPLICA || map.role() == pb::SITE_ROLE_FENCED)) {
    return make_role_error(map, "a later promotion or handover has superseded this one");
  }
  const bool is_expected = takeover_token != 0 && state.takeover_token() == takeover_token;
  if (!is_expected || map.role() == pb::SITE_ROLE_FENCED || map.role() == pb::SITE_ROLE_SWITCHING) {
    if (is_primary_site(map.role()) && state.epoch() >= role_epoch) return {};
    return make_role_error(map,
                           "it was emptied or rolled back after it accepted the switch; run `paldera admin "
                           "declare-primary-lost` at the former primary, which has every file");
  }
  complete_role_change(map, pb::SITE_ROLE_PRIMARY);
  map.mutable_role_state()->set_epoch(std::max(state.epoch(), role_epoch));
  return {};
}

void repeat_lost_takeover(pb::ClusterMap& map, const pb::ClusterMap& peer_map) {
  const pb::RoleState& peer_state = peer_map.role_state();
  if (map.role() != pb::SITE_ROLE_PROMOTED || peer_map.role() != pb::SITE_ROLE_REPLICA ||
      peer_state.epoch() <= map.role_state().epoch() || peer_state.peer_takeover_token() != 0) {
    return;
  }
  complete_role_change(map, pb::SITE_ROLE_PRIMARY);
  map.mutable_role_state()->set_epoch(peer_state.epoch());
}

}  // namespace paldera
