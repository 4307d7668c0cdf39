#pragma once

#include "metadata/service/shard_session.h"
#include "proto/loss_backfill.pb.h"

namespace paldera::metadata {

Task<Result<pb::BackfillLostFiles::Response>> serve_backfill_lost_files(ShardSession& session, const CallContext& call,
                                                                        pb::BackfillLostFiles::Request request);

}  // namespace paldera::metadata
