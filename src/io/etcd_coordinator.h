#pragma once

#include <deque>
#include <memory>

#include "io/coordinator.h"
#include "io/etcd_agreement.h"

namespace paldera {

// Every value, revision and outcome of a swap is confirmed by EtcdAgreement. The token of a stored value lets a
// compare-and-swap that was sent to several members recognize its own write.
class EtcdCoordinator final : public Coordinator {
 public:
  EtcdCoordinator(EtcdClient& client, Runtime runtime);

  EtcdAgreement& get_agreement() { return agreement_; }

  Task<Result<CoordinatorEntry>> get_entry(std::string key, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string prefix, Deadline deadline) override;
  Task<Result<std::vector<CoordinatorEntry>>> list_changed_entries(std::string prefix, std::int64_t known_revision,
                                                                   Deadline deadline) override;
  Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision, std::string value,
                                              Deadline deadline) override;

 private:
  struct ReadBatch;
  struct Swap;
  using Swaps = std::vector<std::shared_ptr<Swap>>;

  Task<void> send_read_batches();
  Task<void> send_swap_batches();
  Swaps take_swap_batch();
  Task<void> send_swaps(Swaps swaps);
  Task<Status> execute_swaps(const Swaps& swaps);
  Task<Result<std::int64_t>> find_own_write(const Swap& swap);

  EtcdClient& client_;
  EtcdAgreement agreement_{client_};
  Runtime runtime_;
  // Concurrent calls of get_entry() share one request, which is sent after all of them began.
  std::deque<std::shared_ptr<ReadBatch>> unsent_batches_;
  Condition batch_added_;
  // Concurrent calls of compare_and_swap() share one transaction, in which each has its own comparison. A failed server
  // makes its neighbours change the keys of all their shards at once, and etcd's cost is mostly per request.
  std::deque<std::weak_ptr<Swap>> unsent_swaps_;
  Condition swap_added_;
  Condition swaps_replied_;
  TaskGroup tasks_;
};

}  // namespace paldera
