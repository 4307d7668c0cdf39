#pragma once

#include "metadata/service/shard_session.h"
#include "proto/site_loss.pb.h"

namespace paldera::metadata {

Task<Result<pb::ListDeletedFiles::Response>> serve_list_deleted_files(ShardSession& session, const CallContext& call,
                                                                      pb::ListDeletedFiles::Request request);

}  // namespace paldera::metadata
