#pragma once

#include <functional>

#include "client/store_reader.h"
#include "proto/site_loss.pb.h"

namespace paldera {

using CopyCheck = std::function<Task<Result<pb::CheckDatasetCopy::Response>>(pb::CheckDatasetCopy::Request)>;

// How long a follower waits before it calls may_gain_events() again.
inline constexpr Duration kEndCheckInterval = 1s;

// For a follower at a replica site that has read all events of the ended `dataset`. It reports a removal as "not
// found", and the lack of `expected_event` as a replaced history, but only the primary can tell either from a backlog.
// Returns true if the follower must wait instead, as it also does while the primary is unreachable.
Task<bool> may_gain_events(StoreReader& reader, CopyCheck check_copy, pb::Dataset dataset,
                           pb::EventIdentity expected_event);

}  // namespace paldera
