#include "replication/site_identity.h"

#include "base/log.h"
#include "manager/site_roles.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kExchangeTimeout = 10s;

void merge_peer_identity(pb::ClusterMap& map, const pb::ClusterMap& peer_map) {
  pb::RoleState& state = *map.mutable_role_state();
  // A server that has just started answers with its configuration.
  if (peer_map.version() == 0 || peer_map.settings().site_name() != map.peer().site_name()) return;
  if (get_site_format_version(peer_map) < 4) {
    state.clear_peer_instance_id();
  } else if (peer_map.role_state().instance_id() != 0) {
    state.set_peer_instance_id(peer_map.role_state().instance_id());
  }
  if (peer_map.peer().site_name() != map.settings().site_name()) return;
  if (peer_map.role() != pb::SITE_ROLE_REPLICA) {
    state.set_peer_retention_ns(peer_map.settings().retention_ns());
  } else if (is_primary_site(map.role())) {
    *state.mutable_unreachable_primary_server_ids() = peer_map.role_state().unreachable_primary_server_ids();
  }
  repeat_lost_takeover(map, peer_map);
}

Task<Status> exchange_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service) {
  Clock& clock = runtime.clock;
  if (view.get_map().role_state().instance_id() == 0) {
    const auto assign_id = [instance_id = runtime.random.generate_uint64() | 1](pb::ClusterMap& map) {
      if (map.role_state().instance_id() == 0) map.mutable_role_state()->set_instance_id(instance_id);
      return Status{};
    };
    CO_RETURN_IF_ERROR(co_await manager_service.change_map(assign_id, clock.get_deadline(kExchangeTimeout)));
  }
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  CO_ASSIGN_OR_RETURN(const auto peer, co_await peer_client->call_site<pb::GetClusterMap>({}));
  const pb::RoleState old_state = view.get_map().role_state();
  pb::ClusterMap merged_map = view.get_map();
  merge_peer_identity(merged_map, peer.map());
  if (merged_map.role_state().SerializeAsString() == old_state.SerializeAsString()) co_return Status{};
  const auto merge = [&](pb::ClusterMap& map) {
    merge_peer_identity(map, peer.map());
    return Status{};
  };
  CO_RETURN_IF_ERROR(co_await manager_service.change_map(merge, clock.get_deadline(kExchangeTimeout)));
  if (const std::uint64_t peer_id = view.get_map().role_state().peer_instance_id();
      peer_id != old_state.peer_instance_id()) {
    log_info("this site has peer_instance_id={:016x}", peer_id);
  }
  co_return Status{};
}

}  // namespace

std::string describe_peer_mismatch(const pb::ClusterMap& map, const pb::ClusterMap& peer_map) {
  const pb::SiteSettings& settings = map.settings();
  const pb::SiteSettings& peer_settings = peer_map.settings();
  if (peer_settings.site_name() != map.peer().site_name()) {
    return fmt::format("its name is '{}', not '{}'", peer_settings.site_name(), map.peer().site_name());
  }
  if (peer_map.peer().site_name() != settings.site_name()) {
    return fmt::format("its peer is '{}', not '{}'", peer_map.peer().site_name(), settings.site_name());
  }
  if (peer_settings.shard_count() != settings.shard_count()) {
    return fmt::format("it has shard_count={}, not {}", peer_settings.shard_count(), settings.shard_count());
  }
  if (is_primary_site(map.role()) ? peer_map.role() != pb::SITE_ROLE_REPLICA : !is_primary_site(peer_map.role())) {
    return fmt::format("it has the role {}, and this site {}", pb::SiteRole_Name(peer_map.role()),
                       pb::SiteRole_Name(map.role()));
  }
  return {};
}

Task<void> track_site_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service) {
  Clock& clock = runtime.clock;
  for (;; co_await clock.sleep_for(kPollInterval)) {
    if (view.get_map().role() == pb::SITE_ROLE_STANDALONE || view.get_format_version() < 4) continue;
    const Status status = co_await run_with_deadline(clock, clock.get_deadline(kExchangeTimeout),
                                                     exchange_identities(runtime, view, clients, manager_service));
    if (!status.is_ok()) log_debug("cannot identify the peer site: {}", status.get_error().message);
  }
}

}  // namespace paldera
