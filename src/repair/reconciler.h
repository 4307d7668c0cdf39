#pragma once

#include <deque>

#include "repair/shard_reconciler.h"

namespace paldera {

// Keeps one server's data chunks in agreement with the segment tables. Each shard has its own task, so an unavailable
// shard delays no other shard's reports. Only a few full comparisons run at a time, because all servers of a site
// start theirs together.
class Reconciler {
 public:
  explicit Reconciler(ReconcilerContext context);

  // Compares one chunk with its segment soon.
  void add_changed_chunk(ChunkId chunk_id);
  bool is_reconciled() const;
  // Deletes those of the chunks that are quarantined and still unexplained, and returns their number.
  Task<Result<std::uint64_t>> release_quarantined_chunks(std::vector<ChunkId> chunk_ids);

 private:
  static constexpr std::uint64_t kMaxComparisonCount = 32;

  Task<void> start_shards();
  Task<void> forward_changed_chunks();
  Task<void> watch_devices();
  Task<void> watch_server_state();

  ReconcilerContext context_;
  Semaphore comparison_permits_{kMaxComparisonCount};
  std::deque<ShardReconciler> shards_;
  std::uint64_t device_set_version_;
  TaskGroup tasks_;
};

}  // namespace paldera
