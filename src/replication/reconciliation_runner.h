#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/task_group.h"
#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

// Runs the reconciliations of one shard in the background, one at a time, for callers that poll.
class ReconciliationRunner {
 public:
  using Request = pb::ReconcileDataset::Request;
  using Progress = pb::ReconcileDataset::Response;
  using Function = std::function<Task<Status>(Request request, Progress& progress)>;

  explicit ReconciliationRunner(Function reconcile_dataset) : reconcile_dataset_(std::move(reconcile_dataset)) {}

  // Starts the reconciliation of the dataset unless it is running, and returns its progress or, once, its outcome.
  // kUnavailable while another dataset is being reconciled.
  Result<Progress> poll_reconciliation(const Request& request);

 private:
  struct Reconciliation {
    Request request;
    Progress progress;
    Status status;
  };

  Function reconcile_dataset_;
  std::optional<Reconciliation> reconciliation_;
  TaskGroup tasks_;
};

}  // namespace paldera
