#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

// What each site's cluster map records about the peer, so that a replaced or restored site is recognized.
//
// - instance_id is random for each creation of a site. peer_instance_id is that of the site which last answered at the
//   configured peer addresses. Another site of the same name can neither compare nor acknowledge.
// - The primary raises contact_serial after each change of its manager, and periodically, but only in contact with the
//   replica, which copies it. A former primary with a lower value than the promoted site's is an older copy.
namespace paldera {

// Sets the fields by which the peer recognizes the site of `local_client`.
template <typename Message>
void identify_site(const Client& local_client, Message& message) {
  message.set_site_name(local_client.get_settings().site_name());
  message.set_instance_id(local_client.get_view().get_map().role_state().instance_id());
}

inline bool is_older_copy(const pb::ClusterMap& fenced_map, const pb::ClusterMap& promoted_map) {
  return fenced_map.role_state().contact_serial() < promoted_map.role_state().contact_serial();
}

// Runs on the manager until it is cancelled.
Task<void> track_site_identities(Runtime runtime, const ClusterView& view, SiteClients& clients,
                                 ManagerService& manager_service);

}  // namespace paldera
