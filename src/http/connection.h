#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "http/message.h"
#include "io/event_loop.h"

namespace paldera::http {

inline constexpr std::size_t kMaxHeaderBytes = 32 * kKiB;

struct ConnectOptions {
  std::string ca_certificate;  // PEM. Empty: the system's certificate authorities.
  Duration timeout = 60s;      // For connecting, and for each read or write that makes no progress.
};

// HTTP/1.1 messages on one socket, with or without TLS. One read and one write may be in progress at a time. Errors:
// kTimeout, kUnavailable (disconnected), kInvalidArgument (malformed) and kLimitExceeded (header too large).
class Connection {
 public:
  // kUnauthenticated if the certificate of the server is not trusted or names another host.
  static Task<Result<std::unique_ptr<Connection>>> connect(EventLoop& loop, Url url, ConnectOptions options);
  virtual ~Connection() = default;

  virtual Task<Result<Request>> read_request(Deadline deadline) = 0;
  virtual Task<Result<Response>> read_response(bool is_head_response) = 0;
  // The next piece of the body of the message that was read last; empty at its end.
  Task<Result<Buffer>> read_body() { return read_body_piece(0); }
  // The same. Unless `size_bytes` is 0 or the body is chunked, every piece but the last has that size.
  virtual Task<Result<Buffer>> read_body_piece(std::size_t size_bytes) = 0;
  // kLimitExceeded if the rest of the body is longer than `max_bytes`.
  Task<Result<std::string>> read_whole_body(std::size_t max_bytes);
  virtual bool is_body_complete() const = 0;
  // Whether the message that was read last permits another one on this connection.
  virtual bool is_persistent() const = 0;

  // Until the next request is read: while `is_required` returns true, a peer that takes 2 s for 256 KiB times out.
  virtual void require_minimum_rate(std::function<bool()> is_required) = 0;

  // Adds Content-Length.
  Task<Status> write_request(Request request, Buffer body);
  virtual Task<Status> write_buffers(BufferList buffers) = 0;
  // Discards input until the peer disconnects or `deadline`. Closing with unread input would reset the connection, and
  // the peer could lose the last response.
  virtual Task<void> drain_input(Deadline deadline) = 0;

  // Whether the peer has closed or reset its side, even if input is still unread. Thread-safe.
  virtual bool is_peer_disconnected() const = 0;
  virtual const std::string& get_peer_address() const = 0;
};

// Control characters in the values are replaced by spaces, so a value cannot add a field.
Buffer format_header(std::string start_line, const Fields& fields);

}  // namespace paldera::http
