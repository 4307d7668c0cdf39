#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "proto/namespace.pb.h"
#include "proto/remote_safety.pb.h"

// The server-sent events of the feed. Each has one line of JSON as its data. docs/s3.md lists the fields.
namespace paldera::s3 {

std::string format_event_message(const pb::Event& event, std::string_view dataset_path, bool is_remote_safe);
// `primary_last_sequence` is unset while a replica site cannot reach the primary.
std::string format_heartbeat_message(const pb::Dataset& dataset, std::uint64_t next_sequence,
                                     std::optional<std::uint64_t> primary_last_sequence);
std::string format_awaited_message(const pb::PendingEvents::Target& event);
// `state` is "finished", "aborted" or "removed" for a feed, and "remote_safe" or "timeout" for a wait.
std::string format_end_message(std::string_view state);
std::string format_error_message(const Error& error);

struct AwaitedEvent {
  auto operator<=>(const AwaitedEvent&) const = default;

  std::string dataset_path;
  std::uint64_t sequence = 0;
  std::int64_t time_unix_ns = 0;
};

// A heartbeat has none of the fields.
struct FeedMessage {
  std::optional<pb::Event> event;
  std::optional<AwaitedEvent> awaited_event;
  std::optional<std::string> end_state;
  std::optional<Error> error;
};

class FeedParser {
 public:
  // Returns the messages that `bytes` completes.
  Result<std::vector<FeedMessage>> parse_bytes(std::string_view bytes);

 private:
  std::string line_;
  std::string message_name_;
};

}  // namespace paldera::s3
