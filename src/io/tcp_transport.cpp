#include "io/tcp_transport.h"

#include <map>

#include "base/eviction_queue.h"
#include "base/log.h"
#include "base/task_group.h"
#include "io/clock.h"
#include "io/framed_connection.h"
#include "io/host_and_port.h"
#include "io/tls_stream.h"

namespace paldera {
namespace {

namespace asio = boost::asio;
using TlsContext = std::shared_ptr<asio::ssl::context>;
using ConnectionResult = Result<std::unique_ptr<Connection>>;

constexpr Duration kTlsHandshakeTimeout = 10s;
constexpr std::size_t kMaxTlsHandshakeCount = 1024;
constexpr Duration kAcceptRetryDelay = 100ms;
// A retry that finds the cause gone waits for a connection, so a failure ends by expiring.
constexpr Duration kAcceptFailureLifetime = 5 * kAcceptRetryDelay;

// Only connections across the WAN use TLS.
CongestionControl choose_congestion_control(const TlsContext& tls_context) {
  return tls_context ? CongestionControl::kHostDefault : CongestionControl::kUnpaced;
}

// Runs the TLS handshake first if `tls_context` is not null, as a client if there is a `server_host`.
Task<ConnectionResult> create_connection(TcpSocket socket, TlsContext tls_context,
                                         std::optional<std::string> server_host) {
  boost::system::error_code ignored;
  const asio::ip::tcp::endpoint endpoint = socket.remote_endpoint(ignored);
  std::string peer_address = fmt::format("{}:{}", endpoint.address().to_string(), endpoint.port());
  if (!tls_context) {
    socket.non_blocking(true, ignored);
    co_return std::make_unique<FramedConnection<TcpSocket>>(std::make_shared<TcpSocket>(std::move(socket)),
                                                            std::move(peer_address));
  }
  auto stream = std::make_shared<TlsStream>(std::move(socket), *tls_context);
  // Owns the stream from here on, so that a cancelled handshake closes it.
  auto connection = std::make_unique<FramedConnection<TlsStream>>(stream, peer_address);
  if (const Status status = co_await stream->run_handshake(std::move(server_host)); !status.is_ok()) {
    // A refused certificate is a fault of one address, so callers try their others.
    co_return make_error(ErrorCode::kUnavailable, "TLS handshake with {} failed: {}", peer_address,
                         status.get_error().message);
  }
  connection->set_channel_binding(stream->export_channel_binding());
  co_return std::move(connection);
}

// Handshakes run concurrently, so a silent peer delays no other.
class TcpListener final : public Listener {
 public:
  TcpListener(Clock& clock, std::shared_ptr<TcpAcceptor> acceptor, TlsContext tls_context,
              std::shared_ptr<TimePoint> accept_failure_end)
      : clock_(clock),
        acceptor_(std::move(acceptor)),
        tls_context_(std::move(tls_context)),
        accept_failure_end_(std::move(accept_failure_end)) {
    tasks_.spawn_task(accept_sockets());
  }

  Task<ConnectionResult> accept_connection() override { co_return co_await connections_.pop(); }

 private:
  Task<void> accept_sockets() {
    while (true) {
      Result<TcpSocket> socket = co_await accept_socket(acceptor_);
      if (socket.is_ok()) {
        tasks_.spawn_task(set_up_connection(*std::move(socket)));
      } else {
        log_warning("{}", socket.get_error().message);
        *accept_failure_end_ = clock_.get_deadline(kAcceptFailureLifetime);
        co_await clock_.sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Task<void> set_up_connection(TcpSocket socket) {
    EvictionQueue::Entry entry;
    ConnectionResult connection = co_await handshakes_.run_task(
        entry, run_with_deadline(clock_, clock_.get_deadline(kTlsHandshakeTimeout),
                                 create_connection(std::move(socket), tls_context_, std::nullopt)));
    if (connection.is_ok()) connections_.push(*std::move(connection));
  }

  Clock& clock_;
  std::shared_ptr<TcpAcceptor> acceptor_;
  TlsContext tls_context_;
  std::shared_ptr<TimePoint> accept_failure_end_;
  AsyncQueue<std::unique_ptr<Connection>> connections_;
  EvictionQueue handshakes_{kMaxTlsHandshakeCount};
  TaskGroup tasks_;
};

class TcpTransport final : public Transport {
 public:
  TcpTransport(asio::io_context& io_context, Clock& clock) : io_context_(io_context), clock_(clock) {}

  Result<std::unique_ptr<Listener>> open_listener(const std::string& address, const TlsMaterial& tls) override {
    TlsContext tls_context;
    if (!tls.certificate.empty()) {
      ASSIGN_OR_RETURN(tls_context, create_tls_context(tls));
    }
    ASSIGN_OR_RETURN(std::shared_ptr<TcpAcceptor> acceptor,
                     open_acceptor(io_context_, address, choose_congestion_control(tls_context)));
    return std::make_unique<TcpListener>(clock_, std::move(acceptor), std::move(tls_context), accept_failure_end_);
  }

  Task<ConnectionResult> open_connection(std::string address, TlsMaterial tls) override {
    CO_ASSIGN_OR_RETURN(const HostAndPort server, parse_host_and_port(address));
    TlsContext& tls_context = client_contexts_[tls.ca_certificate];
    if (!tls_context && !tls.ca_certificate.empty()) {
      CO_ASSIGN_OR_RETURN(tls_context, create_tls_context({.ca_certificate = tls.ca_certificate}));
    }
    CO_ASSIGN_OR_RETURN(TcpSocket socket,
                        co_await connect_socket(io_context_, address, choose_congestion_control(tls_context)));
    co_return co_await create_connection(std::move(socket), tls_context, server.host);
  }

  void adopt_connection(Connection& connection) override {
    dynamic_cast<AsioConnection&>(connection).attach_socket(io_context_);
  }

  bool is_accept_failing() const override { return clock_.get_time() < *accept_failure_end_; }

 private:
  asio::io_context& io_context_;
  Clock& clock_;
  std::shared_ptr<TimePoint> accept_failure_end_ = std::make_shared<TimePoint>(TimePoint::min());
  std::map<std::string, TlsContext> client_contexts_;  // By CA certificate.
};

}  // namespace

std::unique_ptr<Transport> create_tcp_transport(asio::io_context& io_context, Clock& clock) {
  return std::make_unique<TcpTransport>(io_context, clock);
}

}  // namespace paldera
