#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <memory>
#include <optional>
#include <string>

#include "base/units.h"
#include "io/tcp_sockets.h"

namespace paldera {

// TLS on a TCP socket, with the stream interface that FramedConnection uses. Asio's own stream makes one system call
// for each 16 KiB record; this one moves many records in each. One read and one write may be in progress at a time.
class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  TlsStream(TcpSocket socket, boost::asio::ssl::context& context);

  // Runs the server's side without `server_host`. A client fails with kUnauthenticated unless an authority of the
  // context has issued the server's certificate for `server_host`.
  Task<Status> run_handshake(std::optional<std::string> server_host);
  // A secret that only the two ends of this session share (RFC 9266). Requires a completed handshake.
  std::string export_channel_binding();

  auto get_executor() { return socket_.get_executor(); }
  TcpSocket& lowest_layer() { return socket_; }  // NOLINT(readability-identifier-naming): Asio's name.

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    std::size_t size = 0;
    boost::system::error_code error;
    ciphertext_.reserve(std::min(boost::asio::buffer_size(buffers), kMaxWriteBytes) + kRecordOverheadBytes);
    for (const boost::asio::const_buffer& buffer : buffers) {
      const auto part = boost::asio::buffer(buffer, kMaxWriteBytes - size);
      if (!error && part.size() > 0) error = encrypt_bytes(part);
      size += part.size();
    }
    if (error) return post_completion(std::move(handler), error, 0);
    send_ciphertext(
        [size, owned = std::move(handler)](const boost::system::error_code& outcome) { owned(outcome, size); });
  }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    std::size_t size = 0;
    for (const boost::asio::mutable_buffer& buffer : buffers) {
      const std::size_t decrypted_size = decrypt_bytes(buffer);
      size += decrypted_size;
      if (decrypted_size < buffer.size()) break;
    }
    // The bytes that precede an error are delivered first.
    if (size > 0 || read_error_) {
      return post_completion(std::move(handler), size > 0 ? boost::system::error_code() : read_error_, size);
    }
    socket_.async_wait(TcpSocket::wait_read, [self = shared_from_this(), buffers, owned = std::move(handler)](
                                                 const boost::system::error_code& error) mutable {
      if (error) self->read_error_ = error;
      self->async_read_some(buffers, std::move(owned));
    });
  }

 private:
  static constexpr std::size_t kMaxWriteBytes = 256 * kKiB;
  static constexpr std::size_t kRecordOverheadBytes = 2 * kKiB;  // Of all the records of one write.

  template <typename Handler>
  void post_completion(Handler handler, boost::system::error_code error, std::size_t size) {
    boost::asio::post(get_executor(), [=, owned = std::move(handler)] { owned(error, size); });
  }

  template <typename Handler>
  void send_ciphertext(Handler handler) {
    auto bytes = std::make_unique<std::string>(std::exchange(ciphertext_, {}));
    const auto buffer = boost::asio::buffer(*bytes);
    boost::asio::async_write(
        socket_, buffer, [](const auto& error, std::size_t /*size*/) { return error ? 0 : 2 * kMaxWriteBytes; },
        [self = shared_from_this(), sent = std::move(bytes), owned = std::move(handler)](
            const boost::system::error_code& error, std::size_t /*size*/) { owned(error); });
  }

  // Appends records to ciphertext_.
  boost::system::error_code encrypt_bytes(boost::asio::const_buffer plaintext);
  // Fills `plaintext` as far as the socket has data, and returns that size. A failure sets read_error_.
  std::size_t decrypt_bytes(boost::asio::mutable_buffer plaintext);
  // Of the OpenSSL call that returned `result`. Success if it only needs more input.
  boost::system::error_code get_call_error(int result) const;

  TcpSocket socket_;
  std::string ciphertext_;  // Written by OpenSSL and not yet sent.
  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  boost::system::error_code read_error_;
};

}  // namespace paldera
