#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace paldera {

inline constexpr std::size_t kMaxFrameHeaderBytes = 16 * kMiB;
inline constexpr std::size_t kMaxFramePayloadBytes = 32 * kMiB;

struct Frame {
  Buffer header;
  Buffer payload;  // Aligned as by Buffer::allocate().
  // Empty, or the result of compute_piece_checksums(payload) if an I/O loop has computed it already.
  std::vector<std::uint64_t> payload_checksums;
};

// From this size on, a frame or a part of one counts as bulk data: it is spliced, and has its own memory and timeout.
inline constexpr std::size_t kLargeFrameBytes = 64 * kKiB;

struct FrameSizes {
  std::size_t header_size = 0;
  std::size_t payload_size = 0;
};

inline Status check_frame_sizes(FrameSizes sizes, std::size_t max_frame_bytes, std::string_view peer_address) {
  if (sizes.header_size <= kMaxFrameHeaderBytes && sizes.payload_size <= kMaxFramePayloadBytes &&
      sizes.header_size + sizes.payload_size <= max_frame_bytes) {
    return {};
  }
  return make_error(ErrorCode::kLimitExceeded, "oversized frame from {}: header_size={} payload_size={}", peer_address,
                    sizes.header_size, sizes.payload_size);
}

// An ordered, reliable, two-way stream of frames. Destroying it closes it.
class Connection {
 public:
  virtual ~Connection() = default;

  // Queues a frame without copying the payload. A failure surfaces in receive_frame().
  virtual void send_frame(std::string header, BufferList payload) = 0;
  // As send_frame(), and the kernel need not copy the payload either: the connection keeps it until it is confirmed.
  // Serials are positive and ascend. If the connection closes first, the peer may miss the frame or receive other bytes
  // as its payload, so `header` must hold a checksum of `payload`.
  virtual void send_request(std::string header, BufferList payload, std::uint64_t /*serial*/) {
    send_frame(std::move(header), std::move(payload));
  }
  // Declares that the peer has received all requests up to `serial`.
  virtual void confirm_requests(std::uint64_t /*serial*/) {}
  // Bytes passed to send_frame() and not yet written to the network. Thread-safe.
  virtual std::size_t get_queued_bytes() const = 0;
  // One call at a time. A frame whose header and payload together exceed `max_frame_bytes` is an error. After an
  // error or a cancelled call the connection is unusable.
  virtual Task<Result<Frame>> receive_frame(std::size_t max_frame_bytes) = 0;
  // Waits for the next frame, and allocates no memory for it. Counts as a call of receive_frame().
  virtual Task<Result<FrameSizes>> peek_frame_sizes() = 0;
  virtual std::string get_peer_address() const = 0;
  // Equal at both ends of one TLS session, and different on the two sides of a relay. Empty without TLS.
  virtual std::string get_channel_binding() const { return {}; }
  // Waits until the queued frames are written. Without a receive in progress, the connection may then pass to another
  // loop, whose Transport::adopt_connection() must be its next use.
  virtual Task<void> prepare_move() { co_return; }
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Connection>>> accept_connection() = 0;
};

// PEM text. Empty strings mean no TLS. A connecting side needs only `ca_certificate`, and requires a
// certificate for the host that it connects to.
struct TlsMaterial {
  std::string ca_certificate;
  std::string certificate;
  std::string private_key;
};

// Addresses are "host:port".
class Transport {
 public:
  virtual ~Transport() = default;
  virtual Result<std::unique_ptr<Listener>> open_listener(const std::string& address, const TlsMaterial& tls) = 0;
  virtual Task<Result<std::unique_ptr<Connection>>> open_connection(std::string address, TlsMaterial tls) = 0;
  // `connection` comes from the transport of another loop of this process; see Connection::prepare_move().
  virtual void adopt_connection(Connection& connection) = 0;
  // True while a listener cannot accept connections, for example because the process has no free file descriptor.
  virtual bool is_accept_failing() const { return false; }
};

}  // namespace paldera
