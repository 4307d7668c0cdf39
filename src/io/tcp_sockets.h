#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <memory>
#include <string>

#include "io/transport.h"

// Socket and TLS set-up for the real adapters. Addresses are "host:port" or "[IPv6 address]:port".
namespace paldera {

using TcpSocket = boost::asio::ip::tcp::socket;
using TcpAcceptor = boost::asio::ip::tcp::acceptor;

// kUnpaced is for bursts within a site. It overrides a host's default of BBR, which spreads a burst over the rate that
// it has estimated from the mostly idle connection (journal/write-path-tuning.md).
enum class CongestionControl { kHostDefault, kUnpaced };

Result<std::shared_ptr<TcpAcceptor>> open_acceptor(
    boost::asio::io_context& io_context, const std::string& address,
    CongestionControl congestion_control = CongestionControl::kHostDefault);
// Both return sockets with TCP_NODELAY and keep-alive probes.
Task<Result<TcpSocket>> accept_socket(std::shared_ptr<TcpAcceptor> acceptor);
Task<Result<TcpSocket>> connect_socket(boost::asio::io_context& io_context, std::string address,
                                       CongestionControl congestion_control = CongestionControl::kHostDefault);

// A context that presents `tls.certificate` if there is one, and trusts only `tls.ca_certificate`.
Result<std::shared_ptr<boost::asio::ssl::context>> create_tls_context(const TlsMaterial& tls);
// Makes the handshake of the client `session` fail unless the server's certificate is trusted and names `host`, which
// is a DNS name or an IP address.
Status require_server_host(SSL* session, const std::string& host);
// Adds why the certificate was refused, if it was, to the `error` of a handshake.
Error add_verification_failure(Error error, SSL* session, std::string_view host);

}  // namespace paldera
