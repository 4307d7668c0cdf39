#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"
#include "proto/monitoring.pb.h"

namespace paldera {

// A shorter time without durable progress is not reported as a stall.
inline constexpr Duration kMinReportedStall = 1s;

// By beamline name.
using WriterActivities = std::map<std::string, pb::WriterActivity>;

void record_close_latency(pb::WriterActivity& activity, Duration latency);
// The upper bound of the histogram's bucket, which is at most 19% above the true value. Nothing without closes.
std::optional<double> compute_close_p99_seconds(const pb::WriterActivity& activity);
// `source` may come from any client: excess buckets and stalls that are not finite are ignored.
void merge_activity(pb::WriterActivity& target, const pb::WriterActivity& source);

}  // namespace paldera
