#pragma once

#include <functional>

#include "client/client.h"
#include "client/site_connection.h"

namespace paldera {

using MutationSender = std::function<Task<Result<pb::MutationResult>>(pb::Mutation)>;

// True if the mutation can remove, replace or truncate an entry for which it has no expected entry, or only one
// that accepts any version of a staged entry.
bool needs_guard(const pb::Mutation& mutation);

// A request can reach its shard long after its caller has given up, and a path may have a newer entry by then. So this
// looks up the entries that `mutation` would destroy, then calls `check_caller`, and then sends the mutation with them
// as its expected entries. It starts again if they have changed. Needs format 3.
Task<Result<pb::MutationResult>> send_guarded_mutation(SiteConnection& site, pb::Mutation mutation,
                                                       CallerCheck check_caller, MutationSender send_mutation);

}  // namespace paldera
