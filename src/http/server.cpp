#include "http/server.h"

#include <fmt/chrono.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http/status.hpp>

#include "base/eviction_queue.h"
#include "base/log.h"
#include "http/offloading_connection.h"

namespace paldera::http {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kDrainTimeout = 2s;

class SocketServer final : public Server {
 public:
  SocketServer(Runtime runtime, ServerOptions options, std::shared_ptr<TcpAcceptor> acceptor,
               std::shared_ptr<boost::asio::ssl::context> tls_context)
      : runtime_(runtime),
        options_(std::move(options)),
        tls_context_(std::move(tls_context)),
        connections_(options_.max_connection_count) {
    tasks_.spawn_task(accept_sockets(std::move(acceptor)));
  }

 private:
  Task<void> accept_sockets(std::shared_ptr<TcpAcceptor> acceptor) {
    while (true) {
      Result<TcpSocket> socket = co_await accept_socket(acceptor);
      if (!socket.is_ok()) {
        log_warning("{}: {}", options_.address, socket.get_error().message);
        co_await clock_.sleep_for(kAcceptRetryDelay);
        continue;
      }
      tasks_.spawn_task(serve_until_evicted(*std::move(socket)));
    }
  }

  Task<void> serve_until_evicted(TcpSocket socket) {
    EvictionQueue::Entry entry;
    std::ignore = co_await connections_.run_task(entry, serve_socket(std::move(socket), entry));
  }

  Task<Status> serve_socket(TcpSocket socket, EvictionQueue::Entry& entry) {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<MovableConnection> accepted,
                        co_await accept_connection(clock_, std::move(socket), tls_context_.get(),
                                                   clock_.get_deadline(options_.header_timeout), options_.io_timeout));
    const std::unique_ptr<Connection> connection = assign_io_loop(std::move(accepted));
    PeerState peer_state;
    for (bool is_reusable = true; is_reusable;) {
      Result<Request> request = co_await connection->read_request(clock_.get_deadline(options_.header_timeout));
      if (!request.is_ok()) {
        if (is_transient(request.get_error().code)) co_return request.get_error();
        co_await refuse_request(*connection, request.get_error());
        break;
      }
      connections_.set_evictable(entry, true);
      Exchange exchange(*connection, peer_state, *std::move(request),
                        [&] { connections_.set_evictable(entry, false); });
      co_await options_.handle_request(exchange);
      connections_.set_evictable(entry, true);
      is_reusable = exchange.is_connection_reusable();
    }
    co_await connection->drain_input(clock_.get_deadline(kDrainTimeout));
    co_return Status{};
  }

  std::unique_ptr<Connection> assign_io_loop(std::unique_ptr<MovableConnection> connection) {
    const std::size_t loop_count = runtime_.io_loops.get_loop_count();
    if (loop_count == 0) return connection;
    return create_offloading_connection(std::move(connection), runtime_, accepted_count_++ % loop_count);
  }

  Task<void> refuse_request(Connection& connection, Error error) {
    PeerState peer_state;
    Exchange exchange(connection, peer_state, {});
    if (options_.handle_invalid_request) co_return co_await options_.handle_invalid_request(exchange, error);
    const unsigned status = error.code == ErrorCode::kLimitExceeded ? 431 : 400;
    static_cast<void>(co_await exchange.send_response({status, {{"Content-Type", "text/plain"}}}, error.message));
  }

  Runtime runtime_;
  Clock& clock_ = runtime_.clock;
  ServerOptions options_;
  std::shared_ptr<boost::asio::ssl::context> tls_context_;
  EvictionQueue connections_;
  std::size_t accepted_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace

Task<Result<Buffer>> Exchange::read_body_piece(std::size_t size_bytes) {
  if (!std::exchange(has_read_body_, true)) CO_RETURN_IF_ERROR(co_await send_continue());
  co_return co_await connection_.read_body_piece(size_bytes);
}

Task<Status> Exchange::send_continue() {
  if (!boost::iequals(request_.fields.get_value("expect"), "100-continue")) co_return Status{};
  co_return co_await connection_.write_buffers(BufferList(1, format_header("HTTP/1.1 100 Continue", {})));
}

Task<Status> Exchange::send_response(Response response, std::string_view body) {
  start_response(std::move(response), body.size());
  if (!body.empty() && request_.method != "HEAD") {
    CO_RETURN_IF_ERROR(co_await write_body(BufferList(1, Buffer::copy_from(body))));
  }
  co_return co_await finish_response();
}

void Exchange::start_response(Response response, std::optional<std::uint64_t> body_size) {
  CHECK(!has_sent_header_);
  keeps_connection_ = !request_.method.empty() && connection_.is_persistent() && connection_.is_body_complete();
  for (const auto& [name, value] : response_fields_) response.fields.add_field(name, value);
  // S3 clients correct their clock skew by it.
  response.fields.add_field("Date", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
  if (!keeps_connection_) response.fields.add_field("Connection", "close");
  if (!body_size) {
    response.fields.add_field("Transfer-Encoding", "chunked");
  } else if (response.status != 204 && response.status != 304) {
    response.fields.add_field("Content-Length", std::to_string(*body_size));
  }
  remaining_body_bytes_ = request_.method == "HEAD" ? 0 : body_size;
  const std::string_view reason =
      boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(response.status));
  unsent_header_ = format_header(fmt::format("HTTP/1.1 {} {}", response.status, reason), response.fields);
}

Task<Status> Exchange::write_body(BufferList pieces) {
  const std::size_t size = get_total_size(pieces);
  if (remaining_body_bytes_) {
    CHECK(size <= *remaining_body_bytes_);
    *remaining_body_bytes_ -= size;
  } else if (size > 0) {
    pieces.insert(pieces.begin(), Buffer::copy_from(fmt::format("{:x}\r\n", size)));
    pieces.push_back(Buffer::copy_from("\r\n"));
  }
  return write_buffers(std::move(pieces));
}

Task<Status> Exchange::finish_response() {
  CHECK(remaining_body_bytes_.value_or(0) == 0);
  CO_RETURN_IF_ERROR(
      co_await write_buffers(BufferList(1, remaining_body_bytes_ ? Buffer{} : Buffer::copy_from("0\r\n\r\n"))));
  is_finished_ = true;
  co_return Status{};
}

Task<Status> Exchange::write_buffers(BufferList buffers) {
  if (!std::exchange(has_sent_header_, true)) buffers.insert(buffers.begin(), std::exchange(unsent_header_, {}));
  return connection_.write_buffers(std::move(buffers));
}

Result<std::unique_ptr<Server>> Server::start(EventLoop& loop, ServerOptions options) {
  std::shared_ptr<boost::asio::ssl::context> tls_context;
  if (!options.tls.certificate.empty()) {
    ASSIGN_OR_RETURN(tls_context, create_tls_context(options.tls));
  }
  ASSIGN_OR_RETURN(auto acceptor, open_acceptor(loop.get_io_context(), options.address));
  return std::make_unique<SocketServer>(loop.get_runtime(), std::move(options), std::move(acceptor),
                                        std::move(tls_context));
}

}  // namespace paldera::http
