#pragma once

#include <functional>

#include "base/result.h"
#include "proto/packed_segments.pb.h"

namespace paldera {

// Omits the repair generations of attempts that have ended.
void add_packed_segment(pb::PackedSegments& packed, const pb::Segment& segment);

// `visitor` must not keep its argument. Fails, before any visit, if the arrays do not have `chunk_count` chunks for
// each segment.
Status visit_packed_segments(const pb::PackedSegments& packed, int chunk_count,
                             const std::function<void(const pb::Segment&)>& visitor);

}  // namespace paldera
