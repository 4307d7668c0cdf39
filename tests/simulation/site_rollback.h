#pragma once

#include <functional>

#include "simulation/simulated_cluster.h"

// Rolling a whole site back to an older copy of its directories, and the operator's answer to that.
namespace paldera {

// Kills the site's servers, copies their devices, stores and etcd, and starts them. Returns a function that kills them,
// puts the copy back and starts them. Neither waits until the site is ready.
std::function<void()> snapshot_site(SimulatedWorld& world, SimulatedSite& site);

// As `paldera admin reconcile /`.
Task<Status> reconcile_site(Client& north_client);

}  // namespace paldera
