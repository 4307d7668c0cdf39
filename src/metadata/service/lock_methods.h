#pragma once

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

Task<Result<pb::UpdateLocks::Response>> serve_update_locks(ShardSession& session, const CallContext& call,
                                                           pb::UpdateLocks::Request request);

// Removes the holders whose leases have ended. Call it every few seconds.
Task<Status> expire_lock_holders(ShardSession& session, Deadline deadline);

}  // namespace paldera::metadata
