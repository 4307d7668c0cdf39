#include "s3/gateway_client.h"

#include <set>

#include "base/path.h"
#include "client/remote_safety.h"
#include "io/base64.h"
#include "rpc/method.h"
#include "s3/digest.h"
#include "s3/feed_format.h"
#include "s3/gateway_file_reader.h"
#include "s3/protocol_extensions.h"
#include "s3/text_formats.h"
#include "topology/event_identity.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxMessageBytes = 4 * kMiB;
constexpr Duration kConnectTimeout = 3s;

http::Fields add_expected_event(http::Fields parameters, const pb::EventIdentity& event) {
  if (event.time_unix_ns() <= 0) return parameters;
  parameters.add_field(kExpectedSequenceParameter, std::to_string(event.sequence()));
  parameters.add_field(kExpectedTimeParameter, std::to_string(event.time_unix_ns()));
  return parameters;
}

class GatewayClientImpl final : public GatewayClient {
 public:
  explicit GatewayClientImpl(GatewayConnection connection) : connection_(std::move(connection)) {}

  Task<Status> load_settings(Deadline deadline) {
    CO_ASSIGN_OR_RETURN(settings_, co_await query_message<pb::SiteSettings>("/", {{kSettingsParameter, ""}}, deadline));
    co_return Status{};
  }

  const pb::SiteSettings& get_settings() const override { return settings_; }

  Task<Result<std::unique_ptr<FileReader>>> open_file(std::string path, RedirectPolicy policy) override {
    CO_ASSIGN_OR_RETURN(path, normalize_path(path));
    auto reader = co_await open_gateway_file(connection_,
                                             {.target = {path}, .follows_redirect = policy == RedirectPolicy::kFollow});
    if (!reader.has_error(ErrorCode::kNotFound)) co_return reader;
    // S3 does not tell a directory from a missing name.
    const Result<pb::Entry> entry = co_await look_up_entry(path);
    if (!entry.is_ok() || entry->type() != pb::ENTRY_TYPE_DIRECTORY) co_return reader;
    co_return make_error(ErrorCode::kIsDirectory, "{} is a directory", path);
  }

  Task<Result<std::unique_ptr<FileReader>>> open_file_by_id(std::string dataset_path, std::uint64_t file_id) override {
    return open_gateway_file(connection_, {.target = {dataset_path, {{kFileIdParameter, std::to_string(file_id)}}}});
  }

  Task<Result<pb::Entry>> look_up_entry(std::string path) override {
    return query_message<pb::Entry>(std::move(path), {{kEntryParameter, ""}}, connection_.get_operation_deadline());
  }

  Task<Result<pb::ListDirectory::Response>> list_directory(ListRequest request) override {
    http::Fields parameters{{kDirectoryParameter, ""},
                            {"start-after", request.start_after},
                            {"prefix", request.name_prefix},
                            {"limit", std::to_string(request.limit)}};
    if (request.computes_directory_safety) parameters.add_field("directory-safety", "");
    if (request.at_sequence) parameters.add_field("at-sequence", std::to_string(*request.at_sequence));
    if (request.at_unix_ns > 0) parameters.add_field("at-time-ns", std::to_string(request.at_unix_ns));
    return query_message<pb::ListDirectory::Response>(request.path, parameters, connection_.get_operation_deadline());
  }

  Task<Result<pb::ReadEvents::Response>> read_events(pb::ReadEvents::Request request) override {
    const http::Fields parameters{{kEventsParameter, ""},
                                  {"from", std::to_string(request.from_sequence())},
                                  {"limit", std::to_string(request.limit())}};
    return query_message<pb::ReadEvents::Response>(request.dataset_path(),
                                                   add_expected_event(parameters, request.expected_event()),
                                                   connection_.get_operation_deadline());
  }

  Task<Result<pb::CheckDatasetCopy::Response>> check_dataset_copy(pb::CheckDatasetCopy::Request request) override {
    http::Fields parameters{{kCopyCheckParameter, ""}, {"wait-ns", std::to_string(request.wait_ns())}};
    if (request.skips_primary()) parameters.add_field("skips-primary", "");
    return query_message<pb::CheckDatasetCopy::Response>(request.dataset_path(), parameters,
                                                         connection_.get_operation_deadline());
  }

  Task<Result<pb::DatasetState>> resume_dataset(std::string dataset_path, pb::EventIdentity expected_event,
                                                std::uint64_t from_sequence, EventVisitor visitor) override {
    Status visit_status;
    const auto visit_event = [&](pb::Event event) -> Task<Status> {
      from_sequence = event.sequence() + 1;
      advance_expected_event(expected_event, get_event_identity(event));
      co_return visit_status = co_await visitor(std::move(event));
    };
    while (true) {
      const Result<std::string> state = co_await read_stream(
          {dataset_path,
           add_expected_event({{kFeedParameter, ""}, {"from", std::to_string(from_sequence)}}, expected_event)},
          kNoDeadline, visit_event);
      CO_RETURN_IF_ERROR(visit_status);
      if (state.is_ok() && *state == "finished") co_return pb::DATASET_STATE_FINISHED;
      if (state.is_ok() && *state == "aborted") co_return pb::DATASET_STATE_ABORTED;
      if (state.is_ok()) co_return make_error(ErrorCode::kNotFound, "dataset {} was {}", dataset_path, *state);
      if (!is_transient(state.get_error().code)) co_return state.get_error();
      co_await connection_.prepare_retry(kNoDeadline);
    }
  }

  Task<Status> wait_until_remote_safe(std::string path, Deadline deadline) override {
    std::set<AwaitedEvent> unconfirmed_events;
    CO_RETURN_IF_ERROR(
        co_await repeat_wait({std::move(path), {{kAwaitedEventsParameter, ""}}}, deadline, unconfirmed_events));
    // A repeated wait for the path does not cover the events that a rollback has removed since.
    for (const AwaitedEvent& event : std::exchange(unconfirmed_events, {})) {
      const http::Fields parameters{{kExpectedSequenceParameter, std::to_string(event.sequence)},
                                    {kExpectedTimeParameter, std::to_string(event.time_unix_ns)}};
      CO_RETURN_IF_ERROR(co_await repeat_wait({event.dataset_path, parameters}, deadline, unconfirmed_events));
    }
    co_return Status{};
  }

  Task<Result<pb::Entry>> put_file(std::string path, Buffer data) override {
    const std::string crc = encode_base64(compute_digest(Algorithm::kCrc32c, data.as_string_view()));
    CO_ASSIGN_OR_RETURN(GatewayResponse response,
                        co_await connection_.send_request({"PUT", {path}, {{"x-amz-checksum-crc32c", crc}}, data},
                                                          connection_.get_operation_deadline()));
    const http::Fields& fields = response.header.fields;
    const EntityTag tag = parse_entity_tag(fields.get_value("etag")).value_or(EntityTag{});
    pb::Entry entry;
    entry.set_path(std::move(path));
    entry.set_sequence(http::parse_unsigned(fields.get_value(kSequenceField)).value_or(0));
    entry.set_size(tag.size);
    entry.set_checksum(tag.checksum);
    entry.set_is_remote_safe(fields.get_value("x-amz-replication-status") == "COMPLETED");
    connection_.release_response(std::move(response));
    co_return entry;
  }

 private:
  template <typename Message>
  Task<Result<Message>> query_message(std::string path, http::Fields parameters, Deadline deadline) {
    CO_ASSIGN_OR_RETURN(path, normalize_path(path));
    for (std::optional<Deadline> resumption_deadline;;) {
      CO_ASSIGN_OR_RETURN(
          GatewayResponse response,
          co_await connection_.send_request({.target = {path, parameters}}, resumption_deadline.value_or(deadline)));
      if (response.header.fields.get_value("content-type") != kMessageContentType) {
        co_return make_error(ErrorCode::kInvalidArgument, "{} is not a Paldera gateway", response.authority);
      }
      const Result<std::string> body = co_await response.connection->read_whole_body(kMaxMessageBytes);
      connection_.release_response(std::move(response));
      if (body.is_ok()) co_return parse_message<Message>(Buffer::copy_from(*body));
      if (!is_transient(body.get_error().code) ||
          !co_await connection_.prepare_resumption(body.get_error(), resumption_deadline)) {
        co_return body.get_error();
      }
    }
  }

  // Adds the events that only interrupted requests have awaited to `unconfirmed_events`.
  Task<Status> repeat_wait(http::Target target, Deadline deadline, std::set<AwaitedEvent>& unconfirmed_events) {
    target.parameters.add_field(kRemoteSafeParameter, "");
    while (true) {
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
          deadline - std::min(deadline, connection_.get_clock().get_time()));
      http::Target attempt = target;
      attempt.parameters.add_field("timeout-ms", std::to_string(timeout.count()));
      std::set<AwaitedEvent> awaited_events;
      const Result<std::string> state = co_await read_stream(std::move(attempt), deadline, nullptr, &awaited_events);
      if (state.is_ok() ? *state == "remote_safe" : !is_transient(state.get_error().code)) {
        for (const AwaitedEvent& event : awaited_events) unconfirmed_events.erase(event);
        co_return to_status(state);
      }
      unconfirmed_events.merge(awaited_events);
      if (!co_await connection_.prepare_retry(deadline)) {
        co_return make_error(ErrorCode::kTimeout, "{} was not remote-safe at the deadline", target.path);
      }
    }
  }

  // Cancels `read` at `deadline`, but not within kMinQueryTimeout. A working gateway sends heartbeats more often.
  template <typename Value>
  Task<Result<Value>> limit_read_duration(Task<Result<Value>> read, Deadline deadline) {
    if (deadline == kNoDeadline) return read;
    Clock& clock = connection_.get_clock();
    return run_with_deadline(clock, std::max(deadline, clock.get_deadline(kMinQueryTimeout)), std::move(read));
  }

  // Returns the state of the stream's end message.
  Task<Result<std::string>> read_stream(http::Target target, Deadline deadline, EventVisitor visitor,
                                        std::set<AwaitedEvent>* awaited_events = nullptr) {
    const GatewayRequest request{
        .target = std::move(target), .fields = {{kEntryField, "1"}}, .extends_deadline = false};
    CO_ASSIGN_OR_RETURN(const GatewayResponse response,
                        co_await limit_read_duration(connection_.send_request(request, deadline), deadline));
    for (FeedParser parser; !response.connection->is_body_complete();) {
      CO_ASSIGN_OR_RETURN(const Buffer piece, co_await limit_read_duration(response.connection->read_body(), deadline));
      CO_ASSIGN_OR_RETURN(std::vector<FeedMessage> messages, parser.parse_bytes(piece.as_string_view()));
      for (FeedMessage& message : messages) {
        if (message.error) co_return *message.error;
        if (message.end_state) co_return *message.end_state;
        if (message.awaited_event && awaited_events != nullptr)
          awaited_events->insert(*std::move(message.awaited_event));
        if (message.event && visitor) CO_RETURN_IF_ERROR(co_await visitor(*std::move(message.event)));
      }
    }
    co_return Error{ErrorCode::kUnavailable, "the event stream has no end message"};
  }

  GatewayConnection connection_;
  pb::SiteSettings settings_;
};

}  // namespace

Task<Result<std::unique_ptr<GatewayClient>>> GatewayClient::connect(EventLoop& loop, GatewayClientOptions options) {
  CO_ASSIGN_OR_RETURN(GatewayConnection connection, GatewayConnection::create(loop, options));
  const Duration timeout = kConnectTimeout + (options.endpoints.size() - 1) * options.connect_options.timeout;
  auto client = std::make_unique<GatewayClientImpl>(std::move(connection));
  CO_RETURN_IF_ERROR(co_await client->load_settings(loop.get_runtime().clock.get_deadline(timeout)));
  co_return std::move(client);
}

}  // namespace paldera::s3
