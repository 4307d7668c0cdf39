#pragma once

#include <map>

#include "base/semaphore.h"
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
  // and the entry gets the mode and owner that it had. With `checks_reservation`, kConflict if a draft has reserved
  // the name of the entry or of a missing ancestor.
  Task<Status> ensure_dataset(ShardSession& session, const Principal& principal, std::string path, bool creates_entry,
                              Deadline deadline, bool checks_reservation, bool restores_file = false);
  // Precedes ensure_dataset() for the restore of `file_path`. Makes the missing entries of the removed dataset `path`
  // and of its ancestors with the mode and owner of the directories that held the file.
  Task<Status> restore_former_entries(ShardSession& session, const Principal& principal, std::string path,
                                      std::string file_path, Deadline deadline);
  // The sequence number of the parent's entry of the live dataset `path` if it is not the dataset's parent_sequence,
  // because a promotion or a reconciliation has replaced the entry. Otherwise 0.
  Task<Result<std::uint64_t>> find_replaced_entry(ShardSession& session, std::string path, Deadline deadline);
  // Removes the parent's entry of a dataset that has a tombstone. Has no effect otherwise.
  Task<Status> complete_removal(ShardSession& session, std::string path, Deadline deadline);
  // At a replica: kUnavailable unless the events that precede `event` in the parent and child dataset are published
  // within a failure timeout.
  Task<Status> wait_for_dependencies(ShardSession& session, std::string dataset_path, const pb::Event& event,
                                     Deadline deadline);
  // The time of the leader of the child dataset `path`; 0 if that has no record.
  Task<Result<std::int64_t>> read_child_time(ShardSession& session, std::string path, Deadline deadline);

 private:
  Task<Status> create_dataset(ShardSession& session, const Principal& principal, std::string path, bool creates_entry,
                              Deadline deadline, bool checks_reservation, bool restores_file);
  Task<Result<pb::Entry>> look_up_entry(ShardSession& session, std::string path, Deadline deadline);
  Task<Result<pb::Entry>> make_entry(ShardSession& session, const Principal& principal, std::string path,
                                     Deadline deadline, bool checks_reservation, bool restores_file,
                                     std::optional<pb::Attributes> access = std::nullopt);
  Task<Status> restore_entry(ShardSession& session, const Principal& principal, std::string path,
                             std::uint64_t directory_id, Deadline deadline);
  Task<Result<pb::MutationResult>> mutate_parent(ShardSession& session, std::string path, pb::Mutation mutation,
                                                 Deadline deadline);
  Task<Status> wait_for_sequence(ShardSession& session, std::string dataset_path, std::uint64_t sequence,
                                 Deadline deadline);

  ShardRouter& router_;
  // By the parent's shard and depth. A call to a parent can wait for one to the next ancestor, and all of them share
  // the memory for Mutate at the receiving server, which the first calls must therefore not fill.
  std::map<std::pair<std::uint32_t, std::size_t>, Semaphore> parent_call_limits_;
};

}  // namespace paldera::metadata
