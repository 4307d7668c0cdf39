#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/simulator/history_model.h"

namespace paldera {

// Changes some datasets, rolls one of the two sites back to before that, changes them again, and reconciles. Checks
// that North never serves a name's earlier bytes once it can reach the primary, and that both sites end with the same
// files, among them every file of either history that was not deleted. The cluster must have no fault.
void run_rollback_phase(SimulatedCluster& cluster, HistoryModel& model, Random& random);

}  // namespace paldera
