#include "client/dataset_copy.h"
#include "s3/feed_tail.h"
#include "s3/operations.h"
#include "s3/protocol_extensions.h"

namespace paldera::s3 {
namespace {

constexpr std::uint64_t kMaxItemCount = 1000;

template <typename Message>
Task<Status> send_message(Call& call, Task<Result<Message>> query) {
  CO_ASSIGN_OR_RETURN(const Message message, co_await query);
  if constexpr (requires { message.entries(); }) co_await call.session->pace_items(message.entries_size());
  if constexpr (requires { message.events(); }) co_await call.session->pace_items(message.events_size());
  co_return co_await call.exchange.send_response({200, {{"Content-Type", kMessageContentType}}},
                                                 message.SerializeAsString());
}

}  // namespace

// The cluster map of a client omits the beamlines on which its key has no grant.
Task<Status> query_settings(Call& call) {
  return send_message(call, [](Client& client) -> Task<Result<pb::SiteSettings>> {
    co_return client.get_settings();
  }(call.get_client()));
}

Task<Status> query_entry(Call& call) { return send_message(call, call.get_client().look_up_entry(call.get_path())); }

Task<Status> query_copy_check(Call& call) {
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(call.get_path());
  CO_ASSIGN_OR_RETURN(const std::uint64_t wait_ns, call.parse_number("wait-ns", 0));
  request.set_wait_ns(wait_ns);
  request.set_skips_primary(call.get_parameters().has_field("skips-primary"));
  co_return co_await send_message(call, check_dataset_copy(call.get_client(), std::move(request)));
}

Task<Status> query_directory(Call& call) {
  const http::Fields& parameters = call.get_parameters();
  CO_ASSIGN_OR_RETURN(const std::uint64_t limit, call.parse_number("limit", kMaxItemCount));
  ListRequest request{.path = call.get_path(),
                      .start_after = std::string(parameters.get_value("start-after")),
                      .name_prefix = std::string(parameters.get_value("prefix")),
                      .limit = static_cast<std::uint32_t>(std::min(limit, kMaxItemCount))};
  request.computes_directory_safety = parameters.has_field("directory-safety");
  if (parameters.has_field("at-sequence")) {
    CO_ASSIGN_OR_RETURN(request.at_sequence, call.parse_number("at-sequence", 0));
    CO_ASSIGN_OR_RETURN(const std::uint64_t time_unix_ns, call.parse_number("at-time-ns", 0));
    request.at_unix_ns = static_cast<std::int64_t>(time_unix_ns);
  }
  co_return co_await send_message(call, call.get_client().list_directory(std::move(request)));
}

Task<Status> query_events(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t from_sequence, call.parse_number("from", 1));
  CO_ASSIGN_OR_RETURN(const std::uint64_t limit, call.parse_number("limit", kMaxItemCount));
  pb::ReadEvents::Request request;
  request.set_dataset_path(call.get_path());
  request.set_from_sequence(from_sequence);
  CO_ASSIGN_OR_RETURN(*request.mutable_expected_event(), parse_expected_event(call));
  request.set_limit(static_cast<std::uint32_t>(std::min(limit, kMaxItemCount)));
  co_return co_await send_message(call, call.get_client().read_events(std::move(request)));
}

}  // namespace paldera::s3
