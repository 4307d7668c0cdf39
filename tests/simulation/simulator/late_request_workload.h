#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/simulator/history_model.h"

namespace paldera {

// A gateway is cut off in the middle of a deletion or a rename. Its caller gives up and saves other bytes at the path,
// which the request must not destroy when it arrives.
class LateRequestWorkload {
 public:
  // `gateway` is the only client of the host `gateway_host_name`.
  LateRequestWorkload(SimulatedNetwork& network, Client& writer, Client& gateway, std::string gateway_host_name,
                      HistoryModel& model, std::uint64_t seed)
      : network_(network),
        writer_(writer),
        gateway_(gateway),
        gateway_host_name_(std::move(gateway_host_name)),
        model_(model),
        random_(seed) {}

  Task<void> run_operation();
  // A staging dataset never becomes remote-safe.
  Task<void> finish_dataset();

 private:
  // Returns the entry, if the new bytes are still at the path afterwards.
  Task<Result<pb::Entry>> rewrite_file(std::string path, std::unique_ptr<StagedFileWriter> open_file);

  SimulatedNetwork& network_;
  Client& writer_;
  Client& gateway_;
  std::string gateway_host_name_;
  HistoryModel& model_;
  SeededRandom random_;
  std::uint64_t operation_count_ = 0;
};

}  // namespace paldera
