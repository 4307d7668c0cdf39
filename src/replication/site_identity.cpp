#include "replication/site_identity.h"

#include "base/log.h"
#include "manager/site_roles.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kExchangeTimeout = 10s;
constexpr Duration kSerialInterval = 10min;

void merge_peer_identity(pb::ClusterMap& map, const pb::ClusterMap& peer_map, bool is_serial_due) {
  pb::RoleState& state = *map.mutable_role_state();
  // A server that has just started answers with its configuration.
  if (peer_map.version() == 0 || peer_map.settings().site_name() != map.peer().site_name()) return;
  if (get_site_format_version(peer_map) < 4) {
    state.clear_peer_instance_id();
  } else if (peer_map.role_state().instance_id() != 0) {
    state.set_peer_instance_id(peer_map.role_state().instance_id());
  }
  if (peer_map.peer().site_name() != map.settings().site_name()) return;
  repeat_lost_takeover(map, peer_map);
  const std::uint64_t peer_serial = peer_map.role_state().contact_serial();
  if (map.role() == pb::SITE_ROLE_REPLICA && is_primary_site(peer_map.role())) {
    state.set_contact_serial(std::max(state.contact_serial(), peer_serial));
  } else if (is_primary_site(map.role()) && peer_map.role() == pb::SITE_ROLE_REPLICA &&
             peer_serial + (is_serial_due ? 1 : 0) > state.contact_serial()) {
    state.set_contact_serial(peer_serial + 1);
  }
}

Task<Status> exchange_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service, TimePoint& serial_time) {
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
  const bool is_serial_due = clock.get_time() >= serial_time;
  const pb::RoleState old_state = view.get_map().role_state();
  pb::ClusterMap merged_map = view.get_map();
  merge_peer_identity(merged_map, peer.map(), is_serial_due);
  if (merged_map.role_state().SerializeAsString() == old_state.SerializeAsString()) co_return Status{};
  const auto merge = [&](pb::ClusterMap& map) {
    merge_peer_identity(map, peer.map(), is_serial_due);
    return Status{};
  };
  CO_RETURN_IF_ERROR(co_await manager_service.change_map(merge, clock.get_deadline(kExchangeTimeout)));
  const pb::RoleState& state = view.get_map().role_state();
  if (state.contact_serial() != old_state.contact_serial()) serial_time = clock.get_deadline(kSerialInterval);
  log_info("this site has peer_instance_id={:016x} and contact_serial={}", state.peer_instance_id(),
           state.contact_serial());
  co_return Status{};
}

}  // namespace

Task<void> track_site_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service) {
  Clock& clock = runtime.clock;
  for (TimePoint serial_time = clock.get_time();; co_await clock.sleep_for(kPollInterval)) {
    if (view.get_map().role() == pb::SITE_ROLE_STANDALONE || view.get_format_version() < 4) continue;
    const Status status =
        co_await run_with_deadline(clock, clock.get_deadline(kExchangeTimeout),
                                   exchange_identities(runtime, view, clients, manager_service, serial_time));
    if (!status.is_ok()) log_debug("cannot identify the peer site: {}", status.get_error().message);
  }
}

}  // namespace paldera
