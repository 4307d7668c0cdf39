#include "s3/request_handler.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/ids.h"
#include "base/log.h"
#include "s3/cors.h"
#include "s3/key_encoding.h"
#include "s3/late_requests.h"
#include "s3/operations.h"
#include "s3/protocol_extensions.h"
#include "s3/user_agents.h"
#include "security/key_ring.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxMessageBytes = 1024;

Result<http::Target> parse_request_target(std::string_view text) {
  if (boost::icontains(text.substr(0, text.find('?')), "%2f")) {
    return Error{kInvalidUri, "the path contains an encoded separator (%2F)"};
  }
  Result<http::Target> target = http::parse_target(text);
  if (!target.is_ok()) return Error{kInvalidUri, target.get_error().message};
  return target;
}

bool has_extension_parameter(const http::Fields& parameters) {
  return std::ranges::any_of(
      parameters, [](const http::Fields::Field& parameter) { return parameter.first.starts_with(kExtensionPrefix); });
}

Result<std::string> decode_request_path(const http::Request& request, const http::Target& target) {
  if (request.fields.has_field(kEntryField) || has_extension_parameter(target.parameters)) return target.path;
  const bool aborts_upload = request.method == "DELETE" && target.parameters.has_field("uploadId");
  if (request.method != "GET" && request.method != "HEAD" && !aborts_upload) {
    RETURN_IF_ERROR(check_key_is_writable(target.path));
  }
  return decode_key(target.path);
}

// A lookup, a listing or a download. After a redirect, a download has the parameters of a presigned URL.
bool is_command_line_read(const http::Request& request, const http::Fields& parameters) {
  if (parameters.has_field(kEntryParameter) || parameters.has_field(kDirectoryParameter)) return true;
  return request.method == "GET" && request.fields.has_field(kEntryField) && !has_extension_parameter(parameters);
}

bool is_s5cmd_listing(const http::Request& request) {
  if (request.method != "GET" || !may_be_s5cmd(request.fields)) return false;
  const Result<http::Target> target = http::parse_target(request.target);
  return target.is_ok() && target->parameters.has_field("prefix") && !target->parameters.has_field("uploads");
}

}  // namespace

RequestHandler::RequestHandler(EventLoop& loop, HandlerOptions options, KeyLookup look_up_key)
    : cluster_secrets_(std::move(options.cluster_secrets)),
      cors_origins_(options.limits.cors_origins),
      budgets_(options.limits),
      sessions_(loop.get_runtime(), budgets_, std::move(options.seed_addresses), std::move(look_up_key)),
      read_pacer_(loop.get_runtime().clock, static_cast<double>(options.read_bytes_per_second),
                  std::move(options.get_server_load)),
      context_{.clock = loop.get_runtime().clock,
               .io_loops = loop.get_runtime().io_loops,
               .sessions = sessions_,
               .feed_tails = feed_tails_,
               .md5_cache = md5_cache_,
               .read_pacer = options.read_bytes_per_second == 0 ? nullptr : &read_pacer_,
               .budgets = budgets_,
               .server_credentials = derive_credentials(cluster_secrets_.current.value, kServerAccessKey)},
      md5_cache_(loop) {}

Task<void> RequestHandler::handle_request(http::Exchange& exchange) {
  const Status status = co_await run_request(exchange);
  if (status.is_ok()) co_return;
  if (get_error_kind(status.get_error().code).status == 500) {
    // The query is omitted because it may hold a signature.
    const http::Request& request = exchange.get_request();
    log_warning("S3 {} {} from {} failed: {}", request.method, request.target.substr(0, request.target.find('?')),
                exchange.get_peer_address(), status.get_error().message);
  }
  co_await send_error(exchange, status.get_error());
}

Task<Status> RequestHandler::run_request(http::Exchange& exchange) {
  const http::Request& request = exchange.get_request();
  add_cors_fields(exchange, cors_origins_);
  if (request.method == "OPTIONS") co_return co_await answer_preflight(exchange, cors_origins_);
  CO_ASSIGN_OR_RETURN(const http::Target target, parse_request_target(request.target));
  const TimePoint arrival_time = context_.clock.get_time();
  const std::int64_t arrival_unix_ns = to_unix_nanoseconds(context_.clock.get_wall_time());
  const UnixSeconds now = to_unix_seconds(arrival_unix_ns);
  CO_ASSIGN_OR_RETURN(const Authorization authorization, parse_authorization(request, target, now));
  if (authorization.access_key == kServerAccessKey) {
    co_return make_error(ErrorCode::kUnauthenticated, "access key {} is reserved for servers", kServerAccessKey);
  }
  std::optional<Signer> signer;
  auto match = match_credentials(cluster_secrets_, authorization.access_key, [&](const Credentials& candidate) {
    signer.emplace(candidate.secret_key, authorization);
    return are_signatures_equal(signer->compute_request_signature(request, target), authorization.signature);
  });
  if (!match || !signer) {
    CO_RETURN_IF_ERROR(co_await sessions_.check_key(authorization.access_key));
    co_return make_error(kSignatureDoesNotMatch, "the signature does not match the secret key of access key {}",
                         authorization.access_key);
  }
  const std::int64_t send_unix_ns = estimate_send_time(authorization, arrival_unix_ns, exchange.get_peer_state());
  CO_ASSIGN_OR_RETURN(auto session, co_await sessions_.open_session(std::move(match->credentials)));
  CO_ASSIGN_OR_RETURN(const std::string path, decode_request_path(request, target));
  CO_ASSIGN_OR_RETURN(Resource resource, parse_resource(path));
  Call call{context_, exchange, target, authorization, *signer, std::move(session), std::move(resource), send_unix_ns};
  call.is_from_command_line = is_command_line_read(request, target.parameters);
  if (call.is_from_command_line) CO_RETURN_IF_ERROR(co_await sessions_.connect_command_line_client(*call.session));
  const Status status = co_await dispatch_call(call);
  // The client's repetition must come late enough to show whether its clock lags.
  if (status.has_error(kRequestOutdated) && !exchange.get_peer_state().is_age_clock_lag) {
    co_await context_.clock.sleep_until(arrival_time + kClockLagProofDuration);
  }
  // After a failed write, the response must stay incomplete.
  if (!status.is_ok() && call.has_started_document && exchange.is_response_open()) {
    XmlWriter document("Error");
    document.add_text("Code", get_error_kind(status.get_error().code).name);
    static_cast<void>(co_await call.send_document(
        document.add_text("Message", status.get_error().message.substr(0, kMaxMessageBytes))));
  }
  co_return status;
}

Task<void> send_error(http::Exchange& exchange, Error error) {
  if (exchange.has_sent_header()) co_return;
  const ErrorKind kind = get_error_kind(error.code);
  const std::string message = error.message.substr(0, kMaxMessageBytes);
  http::Response response{kind.status,
                          {{"Content-Type", "application/xml"},
                           {std::string(kErrorCodeField), std::to_string(to_integer(error.code))},
                           {std::string(kErrorMessageField), http::encode_percent(message, " /:;,='()")}}};
  XmlWriter document("Error");
  // `s5cmd sync` takes a listing that fails with any other code for an empty one, and deletes its destination's files.
  const bool must_stop_sync = is_s5cmd_listing(exchange.get_request()) && error.code != kNoSuchBucket;
  document.add_text("Code", must_stop_sync ? "AccessDenied" : kind.name).add_text("Message", message);
  static_cast<void>(co_await exchange.send_response(std::move(response), document.take_document()));
}

}  // namespace paldera::s3
