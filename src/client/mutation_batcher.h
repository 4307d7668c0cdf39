#pragma once

#include <deque>
#include <map>

#include "client/site_connection.h"

namespace paldera {

// Sends mutations to their shards. Those that arrive while the shard's requests are in flight share the next request.
class MutationBatcher {
 public:
  explicit MutationBatcher(SiteConnection& site) : site_(site) {}

  // Gives the mutation a request id and retries it. An error means that the outcome is unknown or that the request was
  // refused; the outcome itself is the status inside the result. See also send_guarded_mutation().
  Task<Result<pb::MutationResult>> submit_mutation(pb::Mutation mutation, CallerCheck check_caller = {});
  // Submits the mutation in the background and ignores its outcome.
  void post_mutation(pb::Mutation mutation);

 private:
  struct QueuedMutation {
    std::string serialized_mutation;
    Deadline deadline;
    Promise<Result<pb::MutationResult>> result;
  };
  // The shard, and whether the queue has the publications of sealed drafts. Other mutations wait for those at the
  // leader, and so must share neither a request nor the limit of requests with them.
  using QueueKey = std::pair<std::uint32_t, bool>;
  struct ShardQueue {
    std::deque<QueuedMutation> mutations;
    int sender_count = 0;
    bool has_starting_sender = false;
  };

  Task<Result<pb::MutationResult>> send_with_retries(pb::Mutation mutation);
  void start_sender(QueueKey key);
  Task<void> run_sender(QueueKey key);
  Task<void> send_batch(std::uint32_t shard_id, std::vector<QueuedMutation> batch);

  SiteConnection& site_;
  std::map<QueueKey, ShardQueue> queues_;
  TaskGroup tasks_;
};

}  // namespace paldera
