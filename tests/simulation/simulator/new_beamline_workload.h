#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/simulator/history_model.h"

namespace paldera {

// An operator adds a beamline with its own dataset_depth, while one server receives the shard logs and no cluster map.
// A client then makes changes whose outcome depends on the depth. The audit of the replicas shows a divergence.
class NewBeamlineWorkload {
 public:
  NewBeamlineWorkload(SimulatedCluster& cluster, Client& client, HistoryModel& model, std::uint64_t seed)
      : network_(cluster.get_world().get_network()),
        site_(cluster.get_primary()),
        client_(client),
        model_(model),
        random_(seed) {}

  Task<void> run_operation();

 private:
  Task<void> configure_beamline(std::string name, std::string skipped_host_name);
  Task<bool> wait_for_depth(std::string name);
  Task<Status> rename_directory(std::string dataset_path);

  SimulatedNetwork& network_;
  SimulatedSite& site_;
  Client& client_;
  HistoryModel& model_;
  SeededRandom random_;
  std::uint64_t beamline_count_ = 0;
};

}  // namespace paldera
