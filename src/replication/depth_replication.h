#pragma once

#include "manager/manager_service.h"
#include "replication/site_clients.h"

// A replica site gives each beamline the dataset_depth that it has at the primary, whatever its own configuration says,
// unless that would hide entries.
namespace paldera {

// Runs on the manager of a replica site until it is cancelled.
Task<void> replicate_dataset_depths(Clock& clock, const ClusterView& view, SiteClients& clients,
                                    ManagerService& manager_service);

// Returns once the beamline of `dataset_path` has the primary's depth in `view` and for both clients.
Task<Status> wait_for_primary_depth(const ClusterView& view, Client& local_client, Client& peer_client,
                                    std::string dataset_path);

// Runs on the manager until it is cancelled. A site that accepts writes adopts the depth of each beamline that only
// its peer has, because it was rolled back or promoted without it.
Task<void> adopt_depths_of_lost_beamlines(Clock& clock, const ClusterView& view, SiteClients& clients,
                                          ManagerService& manager_service);
// Returns once a merge of `dataset_path` cannot create a beamline at the peer whose depth that has yet to adopt.
Task<Status> wait_for_offered_depths(Client& local_client, Client& peer_client, std::string dataset_path);

}  // namespace paldera
