#pragma once

#include <string>
#include <vector>

#include "client/client.h"
#include "proto/remote_safety.pb.h"

namespace paldera {

// How long a wait lets the site take to answer, also if its deadline is earlier.
inline constexpr Duration kMinQueryTimeout = 10s;

using PendingTargets = google::protobuf::RepeatedPtrField<pb::PendingEvents::Target>;

// Whether the replica site has acknowledged the entry, also if it is not in contact now.
inline bool is_entry_acknowledged(const pb::Entry& entry) {
  return entry.is_remote_safe() || entry.is_acknowledged_without_lease();
}

// What keeps each of the normalized `paths` from being remote-safe now. A client of a replica site asks the primary.
Task<Result<std::vector<pb::PendingEvents>>> fetch_pending_events(Client& client, std::vector<std::string> paths,
                                                                  PendingTargets reached_targets = {});

// The same from the client's own site. kInvalidArgument for valid paths if a shard does not have the primary role.
Task<Result<std::vector<pb::PendingEvents>>> fetch_pending_events_from_shards(Client& client,
                                                                              std::vector<std::string> paths,
                                                                              PendingTargets reached_targets);

// The answers of a client that need more than one entry. All of them come from fetch_pending_events().
class RemoteSafety {
 public:
  explicit RemoteSafety(Client& client) : client_(client) {}

  // The implementation of Client::wait_until_remote_safe().
  Task<Status> wait_for_path(std::string path, Deadline deadline);
  // Waits until the event is acknowledged. kConflict if the history of its dataset was replaced.
  Task<Status> wait_for_target(pb::PendingEvents::Target target, Deadline deadline);
  // Sets is_remote_safe or is_acknowledged_without_lease of the directories for which that is known.
  Task<void> mark_directories(pb::ListDirectory::Response& page);

 private:
  Task<Result<pb::PendingEvents>> fetch_path_state(std::string path, Deadline deadline,
                                                   PendingTargets reached_targets = {});
  Task<Result<pb::Entry>> wait_for_entry(std::string path, Deadline deadline);
  // Bounds a query. Even a deadline that has passed leaves time to find that a path is already remote-safe.
  template <typename T>
  Task<Result<T>> run_query(Task<Result<T>> query, std::string path, Deadline deadline);

  Client& client_;
  TimePoint next_marking_time_ = TimePoint::min();  // After a failure, listings are not delayed again at once.
};

}  // namespace paldera
