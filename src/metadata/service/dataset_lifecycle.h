#pragma once

#include "metadata/service/shard_session.h"
#include "shardlog/shard_router.h"

namespace paldera::metadata {

// The steps that involve a dataset's parent or child, and therefore usually another shard (I8, I13).
class DatasetLifecycle {
 public:
  explicit DatasetLifecycle(ShardRouter& router) : router_(router) {}

  ShardRouter& get_router() const { return router_; }
  // Gives the dataset a live record, on behalf of `principal`. Unless `creates_entry` is set, its parent must already
  // have its entry. With `restores_file`, no staging prefix applies, because a staging dataset refuses restores,
  // and the entry gets the mode and owner that it had.
  Task<Status> ensure_dataset(ShardSession& session, const Principal& principal, std::string path, bool creates_entry,
                              Deadline deadline, bool restores_file = false);
  // Removes the parent's entry of a dataset that has a tombstone. Has no effect otherwise.
  Task<Status> complete_removal(ShardSession& session, std::string path, Deadline deadline);
  // At a replica: kUnavailable unless the events that precede `event` in the parent and child dataset are published
  // within a failure timeout.
  Task<Status> wait_for_dependencies(ShardSession& session, std::string dataset_path, const pb::Event& event,
                                     Deadline deadline);

 private:
  Task<Status> create_dataset(ShardSession& session, const Principal& principal, std::string path, bool creates_entry,
                              Deadline deadline, bool restores_file);
  Task<Result<pb::Entry>> look_up_entry(ShardSession& session, std::string path, Deadline deadline);
  Task<Result<pb::Entry>> make_entry(ShardSession& session, const Principal& principal, std::string path,
                                     Deadline deadline, bool restores_file);
  Task<Result<pb::MutationResult>> mutate_parent(ShardSession& session, std::string path, pb::Mutation mutation,
                                                 Deadline deadline);
  Task<Status> wait_for_sequence(ShardSession& session, std::string dataset_path, std::uint64_t sequence,
                                 Deadline deadline);

  ShardRouter& router_;
};

}  // namespace paldera::metadata
