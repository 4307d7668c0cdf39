#include "io/tcp_sockets.h"

#include "base/scope_exit.h"
#include "io/asio_operation.h"
#include "io/host_and_port.h"

namespace paldera {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int kKeepAliveIdleSeconds = 30;
constexpr int kKeepAliveIntervalSeconds = 5;
// TCP_RTO_MAX_MS of Linux 6.15, which Debian 12's headers lack, and its lowest value.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionTimeoutMs = 1000;

// Exponential backoff would keep a connection silent after a partition for as long as the partition lasted.
void limit_retransmission_backoff(int descriptor) {
  setsockopt(descriptor, IPPROTO_TCP, kMaxRetransmissionTimeoutOption, &kMaxRetransmissionTimeoutMs, sizeof(int));
}

// A failure here means that the peer has already disconnected, which the first read reports.
void configure_socket(TcpSocket& socket) {
  boost::system::error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);
  socket.set_option(asio::socket_base::keep_alive(true), ignored);
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepAliveIdleSeconds, sizeof(int));
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_KEEPINTVL, &kKeepAliveIntervalSeconds, sizeof(int));
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
}

// Must precede the connection, because a socket that has run BBR stays paced. Accepted sockets inherit the setting. A
// host may reserve CUBIC for privileged processes, but always permits Reno.
void set_congestion_control(int descriptor, CongestionControl congestion_control) {
  if (congestion_control == CongestionControl::kHostDefault) return;
  for (const std::string name : {"cubic", "reno"}) {
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.c_str(), name.size()) == 0) return;
  }
}

Task<Result<std::vector<tcp::endpoint>>> resolve_address(asio::io_context& io_context, std::string address) {
  CO_ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(address));
  const Promise<Result<std::vector<tcp::endpoint>>> promise;
  auto resolver = std::make_shared<tcp::resolver>(io_context);
  const auto deliver = [promise, resolver, address](const boost::system::error_code& error,
                                                    const tcp::resolver::results_type& results) {
    if (error) {
      promise.set_value(make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", address, error.message()));
    } else {
      promise.set_value(std::vector<tcp::endpoint>(results.begin(), results.end()));
    }
  };
  // A numeric address resolves without blocking, and so without the resolver's thread.
  boost::system::error_code error;
  const auto numeric_results =
      resolver->resolve(parts.host, std::to_string(parts.port), tcp::resolver::numeric_host, error);
  if (error) {
    try {
      resolver->async_resolve(parts.host, std::to_string(parts.port), tcp::resolver::numeric_service, deliver);
    } catch (const boost::system::system_error& failure) {  // That thread cannot be started.
      deliver(failure.code(), {});
    }
  } else {
    deliver(error, numeric_results);
  }
  co_return co_await promise.take_value();
}

}  // namespace

Result<std::shared_ptr<TcpAcceptor>> open_acceptor(asio::io_context& io_context, const std::string& address,
                                                   CongestionControl congestion_control) {
  ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(address));
  try {
    const auto results =
        tcp::resolver(io_context).resolve(parts.host, std::to_string(parts.port), tcp::resolver::numeric_service);
    auto acceptor = std::make_shared<TcpAcceptor>(io_context, results.begin()->endpoint());
    fcntl(acceptor->native_handle(), F_SETFD, FD_CLOEXEC);
    set_congestion_control(acceptor->native_handle(), congestion_control);
    limit_retransmission_backoff(acceptor->native_handle());
    return acceptor;
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.code().message());
  }
}

Task<Result<TcpSocket>> accept_socket(std::shared_ptr<TcpAcceptor> acceptor) {
  auto socket = std::make_shared<TcpSocket>(acceptor->get_executor());
  const ScopeExit cancel([&] {
    boost::system::error_code ignored;
    acceptor->cancel(ignored);
  });
  const AsioOutcome outcome =
      co_await await_asio_operation(socket, [&](auto handler) { acceptor->async_accept(*socket, std::move(handler)); });
  if (outcome.error) co_return make_error(ErrorCode::kUnavailable, "accept failed: {}", outcome.error.message());
  configure_socket(*socket);
  co_return std::move(*socket);
}

Task<Result<TcpSocket>> connect_socket(asio::io_context& io_context, std::string address,
                                       CongestionControl congestion_control) {
  CO_ASSIGN_OR_RETURN(const std::vector<tcp::endpoint> endpoints, co_await resolve_address(io_context, address));
  auto socket = std::make_shared<TcpSocket>(io_context);
  const ScopeExit cancel([&] {
    boost::system::error_code ignored;
    socket->close(ignored);
  });
  boost::system::error_code error = asio::error::host_not_found;
  for (const tcp::endpoint& endpoint : endpoints) {
    *socket = TcpSocket(io_context);
    socket->open(endpoint.protocol(), error);
    if (error) continue;
    set_congestion_control(socket->native_handle(), congestion_control);
    limit_retransmission_backoff(socket->native_handle());
    const AsioOutcome outcome = co_await await_asio_operation(
        socket, [&](auto handler) { socket->async_connect(endpoint, std::move(handler)); });
    error = outcome.error;
    if (error) continue;
    configure_socket(*socket);
    co_return std::move(*socket);
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot connect to {}: {}", address, error.message());
}

Result<std::shared_ptr<asio::ssl::context>> create_tls_context(const TlsMaterial& tls) {
  try {
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls);
    SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
    SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
    if (!tls.ca_certificate.empty()) context->add_certificate_authority(asio::buffer(tls.ca_certificate));
    if (!tls.certificate.empty()) {
      context->use_certificate_chain(asio::buffer(tls.certificate));
      context->use_private_key(asio::buffer(tls.private_key), asio::ssl::context::pem);
    }
    return context;
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "invalid TLS certificate or key: {}", error.what());
  }
}

Status require_server_host(SSL* session, const std::string& host) {
  if (host.empty() || SSL_set1_host(session, host.c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "invalid host name '{}'", host);
  }
  SSL_set_tlsext_host_name(session, host.c_str());
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  return {};
}

Error add_verification_failure(Error error, SSL* session, std::string_view host) {
  if (const long result = SSL_get_verify_result(session); result != X509_V_OK) {
    error.message += fmt::format(": {}, for host {}", X509_verify_cert_error_string(result), host);
  }
  return error;
}

}  // namespace paldera
