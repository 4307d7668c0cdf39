#pragma once

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Commits the removal records of the segments that the shard removed in format 1, which kept none. They are the serial
// numbers that the segment table lacks, provided that the table has as many segments as the shard's counter says:
// otherwise it fails with kDataLoss. No segment may be removed meanwhile.
Task<Status> backfill_segment_removals(ShardSession& session, Deadline deadline);

}  // namespace paldera::metadata
