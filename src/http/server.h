#pragma once

#include <functional>
#include <memory>

#include "http/connection.h"

namespace paldera::http {

// What a handler keeps from one request of a connection to the next.
struct PeerState {
  std::optional<Duration> min_request_age;  // At arrival, by the times that the peer has put into its requests.
  // The age and arrival of the first of the latest requests of about equal age.
  Duration steady_age{};
  std::int64_t steady_since_unix_ns = 0;
  bool is_age_clock_lag = false;  // The age has once stayed the same for some seconds.
};

// One request and its response. The connection is closed if the handler leaves the response incomplete.
class Exchange {
 public:
  Exchange(Connection& connection, PeerState& peer_state, Request request, std::function<void()> prevent_eviction = {})
      : connection_(connection),
        peer_state_(peer_state),
        request_(std::move(request)),
        prevent_eviction_(std::move(prevent_eviction)) {}

  // Keeps a new connection from replacing this one until the handler returns. The handler limits how many it protects.
  void prevent_eviction() const { prevent_eviction_(); }
  // See Connection.
  void require_minimum_rate(std::function<bool()> is_required) {
    connection_.require_minimum_rate(std::move(is_required));
  }

  const Request& get_request() const { return request_; }
  PeerState& get_peer_state() const { return peer_state_; }
  const std::string& get_peer_address() const { return connection_.get_peer_address(); }
  // kUnavailable if the client has disconnected. It may have repeated the request elsewhere and continued.
  Status check_client_connected() const {
    if (!connection_.is_peer_disconnected()) return {};
    return make_error(ErrorCode::kUnavailable, "the client {} has closed its connection", get_peer_address());
  }
  // The next piece of the request's body; empty at its end. The first call answers "Expect: 100-continue".
  // `size_bytes` is that of Connection::read_body_piece().
  Task<Result<Buffer>> read_body_piece(std::size_t size_bytes);
  // Sends "100 Continue" if the request expects that.
  Task<Status> send_continue();

  // Adds a field to whichever response is sent.
  void add_response_field(std::string name, std::string value) {
    response_fields_.add_field(std::move(name), std::move(value));
  }
  // Sends a whole response; to a HEAD request, without `body`.
  Task<Status> send_response(Response response, std::string_view body = {});
  // Sets the header, which is sent with the first write. Without `body_size` the body is chunked. Until that write,
  // another response can replace this one.
  void start_response(Response response, std::optional<std::uint64_t> body_size);
  Task<Status> write_body(BufferList pieces);
  Task<Status> finish_response();

  bool has_sent_header() const { return has_sent_header_; }
  bool is_response_open() const { return !is_finished_ && !has_failed_write_; }
  bool is_connection_reusable() const { return is_finished_ && keeps_connection_; }

 private:
  Task<Status> write_buffers(BufferList buffers);

  Connection& connection_;
  PeerState& peer_state_;
  Request request_;
  std::function<void()> prevent_eviction_;
  Fields response_fields_;
  Buffer unsent_header_;
  std::optional<std::uint64_t> remaining_body_bytes_;
  bool has_read_body_ = false;
  bool has_sent_header_ = false;
  bool has_failed_write_ = false;
  bool is_finished_ = false;
  bool keeps_connection_ = false;
};

struct ServerOptions {
  std::string address;
  TlsMaterial tls;  // Without a certificate: plain HTTP.
  // At the limit, a new connection replaces the unprotected one with the oldest activity, whose handler is cancelled.
  std::size_t max_connection_count = 4096;
  Duration header_timeout = 20s;  // For the TLS handshake, and from the end of a response to the next complete header.
  Duration io_timeout = 30s;      // For a read or write of a body that makes no progress.
  std::function<Task<void>(Exchange&)> handle_request;
  // Optional. Answers a malformed or oversized header, instead of a plain 400 or 431.
  std::function<Task<void>(Exchange&, Error)> handle_invalid_request;
};

// An HTTP/1.1 server whose handlers run on `loop`, and whose large bodies pass through the I/O loops of `loop`.
// Destroying it cancels the handlers and closes all connections.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(EventLoop& loop, ServerOptions options);
  virtual ~Server() = default;
};

}  // namespace paldera::http
