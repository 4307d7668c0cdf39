#pragma once

#include <charconv>
#include <string>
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

// A trimmed event has another time at each site, so its identity has none.
inline pb::EventIdentity get_event_identity(const pb::Event& event) {
  return make_event_identity(event.sequence(), event.type() == pb::EVENT_TYPE_TRIMMED ? 0 : event.time_unix_ns());
}

// "SEQUENCE-TIME", after which a follower resumes.
inline std::string format_event_id(const pb::EventIdentity& identity) {
  return fmt::format("{}-{}", identity.sequence(), identity.time_unix_ns());
}

inline Result<pb::EventIdentity> parse_event_id(std::string_view text) {
  const auto parse_number = [](std::string_view digits) -> std::int64_t {
    std::int64_t value = -1;
    const char* const end = std::to_address(digits.end());
    return std::from_chars(std::to_address(digits.begin()), end, value).ptr == end ? value : -1;
  };
  const std::size_t separator = text.find('-');
  const std::int64_t sequence = parse_number(text.substr(0, separator));
  const std::int64_t time_unix_ns = separator == std::string_view::npos ? -1 : parse_number(text.substr(separator + 1));
  if (sequence < 0 || time_unix_ns < 0) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not an event id, which has the form SEQUENCE-TIME", text);
  }
  return make_event_identity(sequence, time_unix_ns);
}

// A follower that reads events before `expected` keeps it, because a replica site may not have checked it yet.
inline void advance_expected_event(pb::EventIdentity& expected, const pb::EventIdentity& last_read) {
  if (last_read.sequence() >= expected.sequence()) expected = last_read;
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
