#pragma once

#include <string_view>

#include "base/result.h"
#include "proto/namespace.pb.h"

// A sequence number or file id that is kept across calls is valid only together with the time of its event.
namespace paldera {

inline pb::EventIdentity make_event_identity(std::uint64_t sequence, std::int64_t time_unix_ns) {
  pb::EventIdentity identity;
  identity.set_sequence(sequence);
  identity.set_time_unix_ns(time_unix_ns);
  return identity;
}

inline Error make_replaced_history_error(std::string_view dataset_path) {
  return make_error(ErrorCode::kConflict,
                    "a rejoin, a reconciliation or a rollback has replaced the history of dataset '{}' during this "
                    "operation; start it again",
                    dataset_path);
}

// For a follower that has reached the end of `dataset`. A replica site accepts an `expected` event that it lacks.
inline Status check_ended_history(const pb::Dataset& dataset, const pb::EventIdentity& expected) {
  if (dataset.last_sequence() >= expected.sequence()) return {};
  return make_replaced_history_error(dataset.path());
}

}  // namespace paldera
