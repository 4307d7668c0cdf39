#pragma once

#include "http/connection.h"
#include "io/tcp_sockets.h"

namespace paldera::http {

// A connection that can change its loop while no operation is in progress.
class MovableConnection : public Connection {
 public:
  // On the old loop.
  virtual void detach_socket() = 0;
  // On `loop`, which owns the connection from then on.
  virtual void attach_socket(EventLoop& loop) = 0;
};

// Runs the server's side of the TLS handshake first if `tls_context` is not null.
Task<Result<std::unique_ptr<MovableConnection>>> accept_connection(Clock& clock, TcpSocket socket,
                                                                   boost::asio::ssl::context* tls_context,
                                                                   Deadline handshake_deadline, Duration io_timeout);

}  // namespace paldera::http
