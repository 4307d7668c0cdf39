#pragma once

#include "metadata/service/shard_session.h"

// Finds the segments that exceed the limits of a host or rack. Nothing is stored: the limits follow the cluster map.
namespace paldera::metadata {

// Keeps session.crowding current for the whole leadership. It reads the segment table when the failure domains change,
// and repeatedly while a segment is crowded; never at a site without shared domains.
Task<void> count_crowded_segments(ShardSession& session);
// Call it for a segment that is new or has a chunk on another server.
void record_segment_crowding(ShardSession& session, const pb::Segment& segment);

Task<Result<pb::ListCrowdedSegments::Response>> serve_list_crowded_segments(ShardSession& session,
                                                                            const CallContext& call,
                                                                            pb::ListCrowdedSegments::Request request);

}  // namespace paldera::metadata
