#pragma once

#include "metadata/service/shard_session.h"
#include "proto/packed_segments.pb.h"

namespace paldera::metadata {

pb::ListPackedSegments::Response list_packed_segments(const KeyValueReader& state,
                                                      const pb::ListPackedSegments::Request& request);
Task<Result<pb::ListPackedSegments::Response>> serve_list_packed_segments(ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::ListPackedSegments::Request request);

}  // namespace paldera::metadata
