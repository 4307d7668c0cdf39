#pragma once

#include <string>

#include "replication/dependency.h"

// The mode and owner of a dataset's root and of the directories above it are events of other datasets, which may be
// behind. An event that exposes an entry waits for those.
namespace paldera {

// Asks the leader of the dataset `leader_dataset_path`.
Task<Result<pb::GetDirectoryAccess::Response>> fetch_directory_access(Client& client,
                                                                      std::string_view leader_dataset_path,
                                                                      pb::GetDirectoryAccess::Request request);

// Whether `event` may give a user a name or bytes to read.
bool may_expose_entry(const pb::Event& event);

// The changes of access that one dataset waits for. It outlives an attempt, so later changes do not extend the wait.
struct AccessWait {
  pb::Event last_event;  // The sequence number and digest of the dataset's last event before the changes were read.
  std::vector<Dependency> dependencies;
};

struct AccessVerdict {
  std::uint64_t permitted_sequence = 0;  // The events up to this one may be published.
  std::optional<Dependency> dependency;  // Unset if that is all of them.
};

// Decides for the events up to `last_event`, which the primary had before this call, and updates `wait`. They may be
// published once this site has the last events that have restricted the dataset's root and its ancestors at the
// primary, or changed their owners. Requires format 7 at both sites.
Task<Result<AccessVerdict>> check_ancestor_access(Client& local_client, Client& primary_client,
                                                  std::string dataset_path, pb::Event last_event,
                                                  std::optional<AccessWait>& wait);

}  // namespace paldera
