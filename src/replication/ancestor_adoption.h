#pragma once

#include <string>

#include "client/client.h"

// The mode and owner of a dataset's root and of the directories above it are events of other datasets, which may be
// behind. Waiting for those events would also wait for the files that precede them, so the replica site takes the mode
// and owner from the primary ahead of them.
namespace paldera {

// Whether `event` may give a user a name or bytes to read.
bool may_expose_entry(const pb::Event& event);

// Afterwards the root of the dataset and its ancestors have, at this site, a mode and owner that they had at the
// primary during the call or later. Requires format 7 at both sites.
Task<Status> adopt_ancestor_access(Client& local_client, Client& primary_client, std::string dataset_path);

}  // namespace paldera
