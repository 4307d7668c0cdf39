#pragma once

#include <optional>
#include <string>

#include "base/semaphore.h"
#include "client/client.h"

namespace paldera {

// Compares the datasets of one shard at the two sites, for the shard's leader at the replica, and records the results.
//
// A site that was emptied or rolled back shows nothing of it, but all of its leaders are new. So the shard is compared
// whenever its leader at either site has changed. For each dataset:
// - If the replica's history is a prefix of the primary's, the primary withdraws the acknowledgement of other events.
//   The replica binds no name for readers until it has the events after which the primary has bound a name again.
// - Otherwise both sites mark the dataset as diverged.
class HistoryComparer {
 public:
  HistoryComparer(Client& local_client, Client& primary_client, ShardId shard_id)
      : local_client_(local_client), primary_client_(primary_client), shard_id_(shard_id) {}

  Task<Status> compare_shard();
  // Requires a successful compare_shard(). Repeats it after each request, until it succeeds, and reports each to the
  // primary. Ends only if the primary has another peer.
  Task<Error> run_requested_comparisons();
  void request_comparison();
  void observe_primary_leadership(std::uint64_t leadership_id);
  // Observes the present one, if the primary answers.
  Task<void> poll_primary_leadership();
  bool has_reached_primary() const { return has_reached_primary_; }

  // Discards the replica's history of the diverged dataset `local`, which then replicates from its first event.
  // The files up to `common_sequence` are not copied again.
  // With `replacement_sequence`, it replicates from the end of its replacement, which must have that event.
  Task<Status> discard_local_history(pb::Dataset local, std::uint64_t common_sequence,
                                     std::optional<std::uint64_t> replacement_sequence);

 private:
  // Returns the start_after of the next page, which is empty at the end.
  Task<Result<std::string>> compare_page(std::string start_after);
  // Lists at most one dataset.
  Task<Result<pb::ListDatasets::Response>> call_primary_leader(std::uint64_t compared_leadership_id);
  Task<Status> report_comparison();
  Task<Status> compare_dataset(std::string dataset_path);
  Task<Status> update_mark(Client& client, std::string dataset_path, pb::Mutation::MarkHistory mark);

  Client& local_client_;
  Client& primary_client_;
  ShardId shard_id_;
  std::uint64_t primary_leadership_id_ = 0;
  bool has_reached_primary_ = false;
  bool is_requested_ = false;
  Condition requested_;
  Semaphore mutex_{1};  // A mark must not be based on a history that has been discarded since.
};

}  // namespace paldera
