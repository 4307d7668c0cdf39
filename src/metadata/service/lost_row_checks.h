#pragma once

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// True if `mutation` acknowledges the bytes of a file, and its dataset may have a lost segment. It reads no key.
bool needs_lost_row_check(ShardSession& session, const pb::Mutation& mutation);
// kDataLoss if the file would have an extent in a segment for which needs_restore() holds. Other errors are transient,
// as is that for servers that have only just gone down. A loss that is reported after the check equals one just after
// the commit.
Task<Status> check_lost_rows(const ShardSession& session, const CallContext& call, const pb::Mutation& mutation);

}  // namespace paldera::metadata
