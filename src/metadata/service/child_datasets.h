#pragma once

#include "metadata/service/shard_session.h"
#include "shardlog/shard_router.h"

namespace paldera::metadata {

// Whether a former child of the removed dataset `record` still has its history, and thus perhaps a restorable file.
// A restore needs the mode and owner of the child's root, which a trim of `record` would erase.
Task<Result<bool>> has_untrimmed_child(ShardSession& session, ShardRouter& router, pb::DatasetRecord record,
                                       Duration call_timeout);

}  // namespace paldera::metadata
