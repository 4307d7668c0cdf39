#pragma once

#include "metadata/service/shard_session.h"

// The methods of segments.proto for repair and administration.
namespace paldera::metadata {

pb::ShardSummary read_shard_summary(ShardSession& session);

Task<Result<pb::GetSegments::Response>> serve_get_segments(ShardSession& session, const CallContext& call,
                                                           pb::GetSegments::Request request);
Task<Result<pb::ListSegments::Response>> serve_list_segments(ShardSession& session, const CallContext& call,
                                                             pb::ListSegments::Request request);
Task<Result<pb::ListServerSegments::Response>> serve_list_server_segments(ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::ListServerSegments::Request request);
Task<Result<pb::ReportChunks::Response>> serve_report_chunks(ShardSession& session, const CallContext& call,
                                                             pb::ReportChunks::Request request);
Task<Result<pb::BeginRepair::Response>> serve_begin_repair(ShardSession& session, const CallContext& call,
                                                           pb::BeginRepair::Request request);
Task<Result<pb::CommitRepair::Response>> serve_commit_repair(ShardSession& session, const CallContext& call,
                                                             pb::CommitRepair::Request request);
Task<Result<pb::AbortRepair::Response>> serve_abort_repair(ShardSession& session, const CallContext& call,
                                                           pb::AbortRepair::Request request);
Task<Result<pb::ListSegmentFiles::Response>> serve_list_segment_files(ShardSession& session, const CallContext& call,
                                                                      pb::ListSegmentFiles::Request request);
Task<Result<pb::GetShardSummary::Response>> serve_get_shard_summary(ShardSession& session, const CallContext& call,
                                                                    pb::GetShardSummary::Request request);

}  // namespace paldera::metadata
