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
  // At the leader, other mutations wait for the publications of sealed drafts, and deletions are paced. So the kinds
  // must share neither a request nor the limit of requests.
  enum class QueueKind : std::uint8_t { kOther, kSealedDraft, kDeletion };
  using QueueKey = std::pair<std::uint32_t, QueueKind>;  // With the shard.
  struct ShardQueue {
    std::deque<QueuedMutation> mutations;
    int sender_count = 0;
    bool has_starting_sender = false;
  };

  static QueueKind get_queue_kind(const pb::Mutation& mutation);
  Task<Result<pb::MutationResult>> send_with_retries(pb::Mutation mutation);
  void start_sender(QueueKey key);
  Task<void> run_sender(QueueKey key);
  Task<void> send_batch(std::uint32_t shard_id, std::vector<QueuedMutation> batch);

  SiteConnection& site_;
  std::map<QueueKey, ShardQueue> queues_;
  TaskGroup tasks_;
};

}  // namespace paldera
