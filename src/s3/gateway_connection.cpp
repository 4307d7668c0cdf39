#include "s3/gateway_connection.h"

#include "base/semaphore.h"
#include "s3/errors.h"
#include "s3/protocol_extensions.h"
#include "s3/signature.h"

namespace paldera::s3 {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSlowDownDelay = 1s;
constexpr std::size_t kMaxIdleConnectionCount = 64;
// Without this limit, the handshakes of waiting requests would keep a busy gateway from answering any request.
constexpr std::uint64_t kMaxHandshakeCount = 4;
constexpr std::size_t kMaxErrorBodyBytes = 64 * kKiB;

Error parse_error(const http::Response& response, std::string_view authority) {
  const std::optional<std::uint64_t> code = http::parse_unsigned(response.fields.get_value(kErrorCodeField));
  const Result<std::string> message = http::decode_percent(response.fields.get_value(kErrorMessageField));
  if (code == static_cast<std::uint64_t>(kRequestOutdated) && message.is_ok())
    return {ErrorCode::kUnavailable, *message};
  if (code && message.is_ok()) return {ErrorCode{static_cast<std::uint32_t>(*code)}, *message};
  // For instance from a load balancer. Its 404 says nothing about the store.
  return make_error(response.status >= 500 ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                    "{} answered with HTTP status {} and is not a Paldera gateway", authority, response.status);
}

}  // namespace

struct GatewayConnection::GatewayState {
  Task<Result<Semaphore::Permit>> acquire_handshake_permit() { co_return co_await handshake_slots.acquire_permit(); }

  Semaphore handshake_slots{kMaxHandshakeCount};
  TimePoint answer_time;  // Of its last response or TLS handshake.
};

Result<GatewayConnection> GatewayConnection::create(EventLoop& loop, GatewayClientOptions options) {
  std::vector<http::Url> endpoints;
  for (const std::string& endpoint : options.endpoints) {
    ASSIGN_OR_RETURN(endpoints.emplace_back(), http::parse_url(endpoint));
    if (endpoints.back().target != "/") {
      return make_error(ErrorCode::kInvalidArgument, "the endpoint {} must not have a path", endpoint);
    }
  }
  if (endpoints.empty()) return Error{ErrorCode::kInvalidArgument, "the site has no S3 endpoint"};
  return GatewayConnection(loop, std::move(options), std::move(endpoints));
}

GatewayConnection::GatewayConnection(EventLoop& loop, GatewayClientOptions options, std::vector<http::Url> endpoints)
    : loop_(loop),
      options_(std::move(options)),
      endpoints_(std::move(endpoints)),
      probe_timeout_(options_.probe_timeout) {}

Task<Result<GatewayResponse>> GatewayConnection::send_request(GatewayRequest request, Deadline deadline) {
  const bool is_probed = options_.probe_timeout != Duration{} && endpoints_.size() > 1;
  while (true) {
    const TimePoint attempt_time = get_clock().get_time();
    Result<GatewayResponse> response = co_await (is_probed ? send_until_silent(request) : send_once(request));
    const TimePoint now = get_clock().get_time();
    if (response.is_ok()) success_time_ = now;
    bool is_busy = response.has_error(kSlowDown);
    if (is_busy) {
      response = Error{ErrorCode::kUnavailable, response.get_error().message};
      co_await get_clock().sleep_until(
          std::min(now + kSlowDownDelay, request.extends_deadline ? kNoDeadline : deadline));
    } else if (response.is_ok() || !is_transient(response.get_error().code)) {
      co_return response;
    } else if (now - attempt_time < options_.connect_options.timeout) {
      failure_time_ = now;
    } else {
      // A silent break affects the idle connections too, and each would take another timeout.
      idle_connections_.clear();
      is_busy = request.extends_deadline && co_await is_gateway_working(attempt_time);
    }
    if (is_busy && request.extends_deadline) deadline = std::max(deadline, get_operation_deadline());
    if (!co_await prepare_retry(deadline)) co_return response;
  }
}

// A gateway sends nothing to a request that waits behind others of its key, which may be those of other processes.
Task<bool> GatewayConnection::is_gateway_working(TimePoint attempt_time) {
  if (success_time_ >= attempt_time) co_return true;
  if (failure_time_ >= attempt_time) co_return false;
  const GatewayRequest probe{.target = {"/", {{kSettingsParameter, ""}}}};
  const Result<GatewayResponse> response = co_await run_with_deadline(
      get_clock(), get_clock().get_deadline(options_.connect_options.timeout / 2), send_once(probe));
  co_return response.is_ok() || response.has_error(kSlowDown);
}

Task<bool> GatewayConnection::prepare_resumption(Error error, std::optional<Deadline>& deadline) {
  if (error.code == ErrorCode::kTimeout) idle_connections_.clear();
  if (!deadline) deadline = get_operation_deadline();
  return prepare_retry(*deadline);
}

Task<bool> GatewayConnection::prepare_retry(Deadline deadline) {
  // Requests that fail together move on by one endpoint together.
  const std::size_t next_index = endpoint_index_ + 1;
  if (get_clock().get_deadline(kRetryDelay) >= deadline) co_return false;
  co_await get_clock().sleep_for(kRetryDelay);
  endpoint_index_ = std::max(endpoint_index_, next_index);
  co_return true;
}

// A request may wait for long at a working gateway, so only an unanswered probe ends it.
Task<Result<GatewayResponse>> GatewayConnection::send_until_silent(const GatewayRequest& request) {
  Clock& clock = get_clock();
  const std::size_t endpoint_index = endpoint_index_;
  std::optional<Result<GatewayResponse>> response;
  Condition finished;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    response.emplace(co_await send_once(request));
    finished.notify_all();
  });
  for (Duration interval = options_.probe_timeout; !response; interval = options_.probe_timeout / 4) {
    if (co_await clock.wait_for_notification(finished, clock.get_deadline(interval)) || response) continue;
    if (endpoint_index < silent_end_index_) {
      co_return make_error(ErrorCode::kTimeout, "{} does not answer",
                           endpoints_[endpoint_index % endpoints_.size()].authority);
    }
    if (endpoint_index == endpoint_index_ && clock.get_time() >= next_probe_time_) {
      next_probe_time_ = clock.get_deadline(2 * probe_timeout_);
      tasks.spawn_task(probe_endpoint());
    }
  }
  next_probe_time_ = clock.get_deadline(options_.probe_timeout);
  co_return std::move(*response);
}

Task<void> GatewayConnection::probe_endpoint() {
  const std::size_t endpoint_index = endpoint_index_;
  const GatewayRequest request{.target = {"/", {{kSettingsParameter, ""}}}};
  const TimePoint start_time = get_clock().get_time();
  const Result<GatewayResponse> response =
      co_await run_with_deadline(get_clock(), start_time + probe_timeout_, send_once(request));
  // Abandoned requests are repeated, so with a fixed timeout busy gateways would only become busier.
  if (response.has_error(ErrorCode::kTimeout)) {
    if (get_gateway_state(endpoints_[endpoint_index % endpoints_.size()].authority)->answer_time < start_time) {
      silent_end_index_ = std::max(silent_end_index_, endpoint_index + 1);
    }
    probe_timeout_ = std::min(2 * probe_timeout_, options_.operation_timeout);
  } else if (response.is_ok() && get_clock().get_time() - start_time < probe_timeout_ / 8) {
    probe_timeout_ = std::max(probe_timeout_ / 2, options_.probe_timeout);
  }
}

Task<Result<GatewayResponse>> GatewayConnection::send_once(const GatewayRequest& request) {
  const http::Url& endpoint = endpoints_[endpoint_index_ % endpoints_.size()];
  http::Request signed_request{request.method, http::format_target(request.target), request.fields};
  signed_request.fields.add_field("host", endpoint.authority);
  sign_request(signed_request, options_.credentials, to_unix_seconds(to_unix_nanoseconds(get_clock().get_wall_time())));
  CO_ASSIGN_OR_RETURN(GatewayResponse response, co_await exchange_headers(endpoint, signed_request, request.body));
  if (response.header.status == 307 && request.follows_redirect) {
    CO_ASSIGN_OR_RETURN(const http::Url url, http::parse_url(response.header.fields.get_value("location")));
    if (endpoint.uses_tls && !url.uses_tls)
      co_return Error{ErrorCode::kInvalidArgument, "refusing a redirect from https to http"};
    release_response(std::move(response));
    http::Request redirected_request{request.method, url.target, request.fields};
    redirected_request.fields.add_field("host", url.authority);
    CO_ASSIGN_OR_RETURN(response, co_await exchange_headers(url, std::move(redirected_request), {}));
    response.is_redirected = true;
  }
  if (response.header.fields.has_field(kSourceField)) response.is_redirected = true;
  if (response.header.status == 307 || (response.is_redirected && !request.follows_redirect)) {
    co_return make_error(ErrorCode::kNotReplicated, "{} exists at the primary site and is not yet replicated",
                         request.target.path);
  }
  if (response.header.status < 300) co_return response;
  const Error error = parse_error(response.header, response.authority);
  release_response(std::move(response));
  co_return error;
}

std::shared_ptr<GatewayConnection::GatewayState> GatewayConnection::get_gateway_state(const std::string& authority) {
  std::shared_ptr<GatewayState>& state = gateway_states_[authority];
  if (!state) state = std::make_shared<GatewayState>();
  return state;
}

Task<Result<GatewayResponse>> GatewayConnection::exchange_headers(http::Url url, http::Request request, Buffer body) {
  const std::shared_ptr<GatewayState> gateway = get_gateway_state(url.authority);
  while (true) {
    Semaphore::Permit handshake_permit;
    if (!idle_connections_.contains(url.authority)) {
      const Deadline deadline = get_clock().get_deadline(options_.connect_options.timeout);
      CO_ASSIGN_OR_RETURN(handshake_permit,
                          co_await run_with_deadline(get_clock(), deadline, gateway->acquire_handshake_permit()));
    }
    auto idle = idle_connections_.extract(url.authority);
    std::unique_ptr<http::Connection> connection = idle ? std::move(idle.mapped()) : nullptr;
    if (!idle) {
      CO_ASSIGN_OR_RETURN(connection, co_await http::Connection::connect(loop_, url, options_.connect_options));
      if (url.uses_tls) gateway->answer_time = get_clock().get_time();
    }
    handshake_permit.reset();
    // A server that refuses a request answers before it has read the body, and the write then fails.
    const Status written = co_await connection->write_request(request, body);
    if (written.has_error(ErrorCode::kTimeout)) co_return written.get_error();
    Result<http::Response> header = co_await connection->read_response(request.method == "HEAD");
    // The server closes connections that are idle.
    if (idle && header.has_error(ErrorCode::kUnavailable)) continue;
    CO_RETURN_IF_ERROR(header);
    gateway->answer_time = get_clock().get_time();
    if (header->status >= 300) static_cast<void>(co_await connection->read_whole_body(kMaxErrorBodyBytes));
    co_return GatewayResponse{*std::move(header), std::move(connection), url.authority};
  }
}

void GatewayConnection::release_response(GatewayResponse response) {
  if (response.connection->is_body_complete() && response.connection->is_persistent() &&
      idle_connections_.size() < kMaxIdleConnectionCount) {
    idle_connections_.emplace(std::move(response.authority), std::move(response.connection));
  }
}

}  // namespace paldera::s3
