#pragma once

#include <string>

#include "replication/dependency.h"

// The mode and owner of a dataset's root and of the directories above it are events of other datasets, which may be
// behind. An event that exposes an entry waits for those.
namespace paldera {

// Whether `event` may give a user a name or bytes to read.
bool may_expose_entry(const pb::Event& event);

// An event that this site lacks, and that gave the dataset's root or one of its ancestors the mode or owner that it has
// at the primary. Requires format 7 at both sites.
Task<Result<std::optional<Dependency>>> find_access_dependency(Client& local_client, Client& primary_client,
                                                               std::string dataset_path);

}  // namespace paldera
