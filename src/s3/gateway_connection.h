#pragma once

#include <map>

#include "http/connection.h"
#include "security/principal.h"

namespace paldera::s3 {

struct GatewayClientOptions {
  std::vector<std::string> endpoints;  // URLs of gateways of one site, in the order of use.
  Credentials credentials;
  http::ConnectOptions connect_options;
  Duration operation_timeout = 60s;  // How long an operation retries without progress.
  // A gateway that has sent no response for this long is probed, and its requests go to the next endpoint if it then
  // answers nothing for as long again. 0: never, which suits a slow or distant link.
  Duration probe_timeout{};
};

struct GatewayRequest {
  std::string method = "GET";
  http::Target target;
  http::Fields fields;
  Buffer body;
  bool follows_redirect = true;  // Otherwise a redirect is kNotReplicated.
  bool extends_deadline = true;  // See send_request().
};

// A successful response whose body is still to be read.
struct GatewayResponse {
  http::Response header;
  std::unique_ptr<http::Connection> connection;
  std::string authority;
  bool is_redirected = false;
};

// Sends signed requests over a pool of connections.
class GatewayConnection {
 public:
  static Result<GatewayConnection> create(EventLoop& loop, GatewayClientOptions options);

  Clock& get_clock() const { return loop_.get_runtime().clock; }
  Deadline get_operation_deadline() const { return get_clock().get_deadline(options_.operation_timeout); }

  // Repeats the request after a transient error until `deadline`, at the next endpoint. An error response becomes the
  // error that the gateway reports. With `extends_deadline`, waiting for a busy gateway does not count: the request
  // gets another operation timeout after SlowDown, and after an attempt has timed out although the gateway works.
  Task<Result<GatewayResponse>> send_request(GatewayRequest request, Deadline deadline);
  // Keeps the connection for another request if its body has been read.
  void release_response(GatewayResponse response);
  // Pauses before the next attempt, which goes to another endpoint. Returns false if `deadline` would pass.
  Task<bool> prepare_retry(Deadline deadline);
  // Call it when the body of a response has failed with `error`. Returns false if the request must not be repeated.
  // `deadline` starts at the first such failure, because a timeout or a pause of this process can precede it.
  Task<bool> prepare_resumption(Error error, std::optional<Deadline>& deadline);

 private:
  struct GatewayState;

  GatewayConnection(EventLoop& loop, GatewayClientOptions options, std::vector<http::Url> endpoints);

  Task<Result<GatewayResponse>> send_until_silent(const GatewayRequest& request);
  Task<void> probe_endpoint();
  Task<bool> is_gateway_working(TimePoint attempt_time);
  Task<Result<GatewayResponse>> send_once(const GatewayRequest& request);
  std::shared_ptr<GatewayState> get_gateway_state(const std::string& authority);
  Task<Result<GatewayResponse>> exchange_headers(http::Url url, http::Request request, Buffer body);

  EventLoop& loop_;
  GatewayClientOptions options_;
  std::vector<http::Url> endpoints_;
  Duration probe_timeout_;
  std::size_t endpoint_index_ = 0;
  std::size_t silent_end_index_ = 0;  // Requests sent at a lower endpoint_index_ are abandoned once they are overdue.
  TimePoint next_probe_time_;
  // Of the last response that send_request() got with a result, and with a transient error other than SlowDown.
  TimePoint success_time_ = TimePoint::min();
  TimePoint failure_time_ = TimePoint::min();
  std::map<std::string, std::shared_ptr<GatewayState>> gateway_states_;             // By authority.
  std::multimap<std::string, std::unique_ptr<http::Connection>> idle_connections_;  // By authority.
};

}  // namespace paldera::s3
