#include "io/etcd_connection.h"

#include <poll.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <map>
#include <vector>

#include "base/scope_exit.h"
#include "io/asio_operation.h"
#include "io/host_and_port.h"
#include "io/tcp_sockets.h"

namespace paldera {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

constexpr std::uint64_t kMaxReplyBytes = 256 * kMiB;

// Shared with the completion handler of its pending operation, which can outlive the task that started it.
struct HttpConnection {
  HttpConnection(TcpSocket socket, asio::ssl::context& tls_context) : stream(std::move(socket), tls_context) {}

  boost::beast::ssl_stream<TcpSocket> stream;
  boost::beast::flat_buffer buffer;
  http::request<http::string_body> request;
  std::optional<http::response_parser<http::string_body>> parser;
};
using ConnectionPointer = std::shared_ptr<HttpConnection>;

template <typename Initiate>
Task<Status> run_operation(ConnectionPointer connection, Initiate initiate) {
  const AsioOutcome outcome = co_await await_asio_operation(std::move(connection), initiate);
  if (outcome.error) co_return Error{ErrorCode::kUnavailable, outcome.error.message()};
  co_return Status{};
}

Task<Status> run_handshake(ConnectionPointer connection, std::string address) {
  CO_ASSIGN_OR_RETURN(const HostAndPort member, parse_host_and_port(address));
  SSL* const session = connection->stream.native_handle();
  CO_RETURN_IF_ERROR(require_server_host(session, member.host));
  const Status status = co_await run_operation(
      connection, [&](auto handler) { connection->stream.async_handshake(asio::ssl::stream_base::client, handler); });
  co_return status.is_ok() ? status : add_verification_failure(status.get_error(), session, member.host);
}

// An idle connection becomes readable only when the member closes it.
bool is_closed_by_peer(HttpConnection& connection) {
  pollfd descriptor{.fd = connection.stream.next_layer().native_handle(), .events = POLLIN};
  return ::poll(&descriptor, 1, 0) != 0;
}

class BeastConnectionPool final : public EtcdConnectionPool {
 public:
  BeastConnectionPool(asio::io_context& io_context, std::shared_ptr<asio::ssl::context> tls_context)
      : io_context_(io_context), tls_context_(std::move(tls_context)) {}

  Task<Result<HttpReply>> post_request(std::string address, std::string target, std::string body,
                                       bool& was_sent) override {
    ConnectionPointer connection = take_idle_connection(address);
    const ScopeExit close_unless_idle([&] {
      boost::system::error_code ignored;
      if (connection) connection->stream.next_layer().close(ignored);
    });
    if (!connection) {
      CO_ASSIGN_OR_RETURN(TcpSocket socket, co_await connect_socket(io_context_, address));
      connection = std::make_shared<HttpConnection>(std::move(socket), *tls_context_);
      CO_RETURN_IF_ERROR(co_await run_handshake(connection, address));
    }

    connection->request = {http::verb::post, target, 11, std::move(body)};
    connection->request.set(http::field::host, address);
    connection->request.prepare_payload();
    connection->parser.emplace().body_limit(kMaxReplyBytes);
    was_sent = true;
    CO_RETURN_IF_ERROR(co_await run_operation(
        connection, [&](auto handler) { http::async_write(connection->stream, connection->request, handler); }));
    CO_RETURN_IF_ERROR(co_await run_operation(connection, [&](auto handler) {
      http::async_read(connection->stream, connection->buffer, *connection->parser, handler);
    }));

    http::response<http::string_body> response = connection->parser->release();
    std::vector<ConnectionPointer>& idle = idle_connections_[address];
    if (response.keep_alive() && idle.size() < kMaxIdleEtcdConnections) idle.push_back(std::move(connection));
    co_return HttpReply{response.result_int(), std::move(response.body())};
  }

 private:
  ConnectionPointer take_idle_connection(const std::string& address) {
    std::vector<ConnectionPointer>& idle = idle_connections_[address];
    while (!idle.empty()) {
      ConnectionPointer connection = std::move(idle.back());
      idle.pop_back();
      if (!is_closed_by_peer(*connection)) return connection;
    }
    return nullptr;
  }

  asio::io_context& io_context_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::map<std::string, std::vector<ConnectionPointer>> idle_connections_;
};

}  // namespace

Result<std::unique_ptr<EtcdConnectionPool>> EtcdConnectionPool::create(EventLoop& loop, const TlsMaterial& tls) {
  ASSIGN_OR_RETURN(auto tls_context, create_tls_context(tls));
  return std::make_unique<BeastConnectionPool>(loop.get_io_context(), std::move(tls_context));
}

}  // namespace paldera
