#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

// What each site's cluster map records about the peer, so that a replaced site is recognized.
//
// instance_id is random for each creation of a site. peer_instance_id is that of the site which last answered at the
// configured peer addresses. Another site of the same name can neither compare nor acknowledge.
namespace paldera {

// Sets the fields by which the peer recognizes the site of `local_client`.
template <typename Message>
void identify_site(const Client& local_client, Message& message) {
  message.set_site_name(local_client.get_settings().site_name());
  message.set_instance_id(local_client.get_view().get_map().role_state().instance_id());
}

// Why the site of `peer_map`, which answers at the peer addresses of the primary or replica of `map`, cannot replicate
// with it. Empty if it can.
std::string describe_peer_mismatch(const pb::ClusterMap& map, const pb::ClusterMap& peer_map);

// Runs on the manager until it is cancelled.
Task<void> track_site_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service);

}  // namespace paldera
