#pragma once

#include "metadata/service/shard_session.h"
#include "proto/purged_files.pb.h"

namespace paldera::metadata {

Task<Result<pb::FindPurgedReusableFiles::Response>> serve_find_purged_reusable_files(
    ShardSession& session, const CallContext& call, pb::FindPurgedReusableFiles::Request request);

}  // namespace paldera::metadata
