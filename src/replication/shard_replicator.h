#pragma once

#include <deque>
#include <map>
#include <string>

#include "replication/dataset_replicator.h"
#include "replication/history_comparer.h"

namespace paldera {

// Finds the datasets of one shard of the primary that have unacknowledged events, and replicates a bounded number of
// them at a time, in rotation. A dataset that waits for another one holds no slot, because that one may need it.
class ShardReplicator {
 public:
  ShardReplicator(ReplicationResources resources, ShardId shard_id, HistoryComparer& comparer);

  // Runs until it is cancelled.
  Task<void> replicate_shard();
  // Gives the dataset the next free slot, which it keeps until it has fetched event `sequence`.
  void expedite_dataset(const std::string& dataset_path, std::uint64_t sequence);

 private:
  Task<void> wait_for_empty_queue();
  Task<Result<pb::ListDatasets::Response>> list_backlog(bool may_wait);
  void start_queued_datasets();
  Task<void> run_dataset(std::string dataset_path);
  // Returns the dependency, if any, at which the attempt ended.
  Task<Result<std::optional<Dependency>>> attempt_replication(std::string dataset_path);
  // Ends at the first file that the primary still cannot read.
  Task<Status> copy_missing_files(std::string dataset_path, std::vector<std::uint64_t> file_ids);
  // Returns whether the dependency was satisfied within a timeout.
  Task<bool> wait_for_dependency(Dependency dependency);
  // Returns whether the next attempt for `dataset_path` ignores `dependency`.
  Task<bool> try_waive_dependency(std::string dataset_path, Dependency dependency);
  void release_slot();

  ReplicationResources resources_;
  Clock& clock_;
  ShardId shard_id_;
  HistoryComparer& comparer_;
  // The queued, active and suspended datasets, each with the last of its events that another dataset waits for.
  std::map<std::string, std::uint64_t> awaited_sequences_;
  std::map<std::string, Checksum> waived_digests_;                     // By dataset, until an attempt succeeds.
  std::map<std::string, std::optional<AccessWait>> access_waits_;      // By dataset.
  std::map<std::string, std::optional<WideningWait>> widening_waits_;  // By dataset.
  std::deque<std::string> queued_paths_;
  std::size_t active_count_ = 0;
  std::size_t suspended_count_ = 0;
  std::uint64_t ended_count_ = 0;
  std::string cursor_;
  std::uint64_t leadership_id_ = 0;
  DependencyWatcher watcher_;
  MoveTargetFinder move_target_finder_{resources_.local_client, resources_.peer_client};
  Condition queue_emptied_;
  Condition poll_ended_;
  TaskGroup dataset_tasks_;
};

}  // namespace paldera
