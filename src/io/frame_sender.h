#pragma once

#include <atomic>
#include <boost/asio/buffer.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/container/static_vector.hpp>
#include <deque>

#include "base/condition.h"
#include "base/units.h"
#include "io/socket_splice.h"
#include "io/transport.h"

namespace paldera {

// Such a socket must be in non-blocking mode.
template <typename Stream>
inline constexpr bool kIsPlainTcp = std::is_same_v<Stream, boost::asio::ip::tcp::socket>;

// The sending half of a connection, and the owner of its stream. It writes all frames queued since its last write with
// one system call, and outlives the connection until its operations have ended.
template <typename Stream>
class FrameSender : public std::enable_shared_from_this<FrameSender<Stream>> {
 public:
  explicit FrameSender(std::shared_ptr<Stream> stream) : stream_(std::move(stream)) {}

  Stream& get_stream() { return *stream_; }
  std::size_t get_queued_bytes() const { return queued_bytes_; }

  void queue_bytes(std::string_view bytes) {
    if (pending_.empty() || !pending_.back().buffer.empty()) pending_.emplace_back();
    pending_.back().copied_bytes += bytes;
    queued_bytes_ += bytes.size();
  }

  // Unless `serial` is 0, the kernel may refer to `buffer` until release_spliced_buffers(serial).
  void queue_buffer(Buffer buffer, std::uint64_t serial) {
    if (buffer.size() <= kMaxCopiedBytes) return queue_bytes(buffer.as_string_view());
    queued_bytes_ += buffer.size();
    const bool is_spliced = kIsPlainTcp<Stream> && serial != 0 && buffer.size() >= kLargeFrameBytes;
    if (is_spliced) spliced_buffers_.emplace_back(serial, buffer);
    pending_.push_back({.buffer = std::move(buffer), .is_spliced = is_spliced});
  }

  void record_request(std::uint64_t serial) { unconfirmed_serial_ = std::max(unconfirmed_serial_, serial); }

  void release_spliced_buffers(std::uint64_t last_serial) {
    if (last_serial >= unconfirmed_serial_) unconfirmed_serial_ = 0;
    while (!spliced_buffers_.empty() && spliced_buffers_.front().first <= last_serial) spliced_buffers_.pop_front();
  }

  void schedule_write() {
    if (std::exchange(is_writing_, true)) return;
    boost::asio::post(stream_->get_executor(), [self = this->shared_from_this()] { self->write_pieces(); });
  }

  Task<void> wait_for_writes() {
    while (is_writing_ && stream_->lowest_layer().is_open()) co_await writes_ended_.wait();
  }

  // Gives the queued frames a short time to leave.
  void close_after_writes() {
    if (!is_writing_) return close_stream();
    linger_timer_.emplace(stream_->get_executor(), kLingerTimeout);
    linger_timer_->async_wait([self = this->shared_from_this()](const auto& /*error*/) { self->close_stream(); });
  }

 private:
  static constexpr std::size_t kMaxCopiedBytes = 2048;
  static constexpr std::size_t kMaxPiecesPerWrite = 64;
  static constexpr Duration kLingerTimeout = 1s;

  struct Piece {
    std::string copied_bytes;
    Buffer buffer;
    bool is_spliced = false;

    ByteSpan get_bytes() const { return buffer.empty() ? as_byte_span(copied_bytes) : ByteSpan(buffer); }
  };

  void write_pieces() {
    while (splice_pieces()) {
      if (piece_index_ == writing_.size()) {
        writing_.clear();
        writing_.swap(pending_);
        piece_index_ = 0;
      }
      if (writing_.empty()) {
        is_writing_ = false;
        writes_ended_.notify_all();
        if (linger_timer_) linger_timer_->cancel();
        return;
      }
      if (!copy_pieces()) return;
    }
  }

  // Sends from the pieces at the front of the queue that are not spliced. Returns false if it has to wait.
  bool copy_pieces() {
    boost::container::static_vector<boost::asio::const_buffer, kMaxPiecesPerWrite> buffers;
    auto piece = writing_.begin() + static_cast<std::ptrdiff_t>(piece_index_);
    for (; piece != writing_.end() && !piece->is_spliced && buffers.size() < kMaxPiecesPerWrite; ++piece) {
      buffers.emplace_back(piece->get_bytes().data(), piece->get_bytes().size());
    }
    buffers.front() += piece_offset_;
    const auto create_handler = [this] {
      return [self = this->shared_from_this()](const boost::system::error_code& error, std::size_t size) {
        if (error) return self->close_stream();
        self->consume_bytes(size);
        self->write_pieces();
      };
    };
    if constexpr (kIsPlainTcp<Stream>) {
      // A header shares its packet with the payload that follows.
      const int flags = piece != writing_.end() ? MSG_MORE : 0;
      // Asio would queue the completion behind those of other sockets.
      boost::system::error_code error;
      consume_bytes(stream_->send(buffers, flags, error));
      if (!error) return true;
      stream_->async_send(buffers, flags, create_handler());  // Waits for the socket, or reports the error.
    } else {
      stream_->async_write_some(buffers, create_handler());
    }
    return false;
  }

  // Sends the spliced pieces at the front of the queue. Returns false if it has to wait for the socket.
  bool splice_pieces() {
    while (piece_index_ < writing_.size() && writing_[piece_index_].is_spliced) {
      Piece& piece = writing_[piece_index_];
      auto& socket = stream_->lowest_layer();
      const std::optional<std::size_t> size =
          splice_to_socket(socket.native_handle(), piece.get_bytes().subspan(piece_offset_));
      if (!size) {
        piece.is_spliced = false;  // The ordinary write succeeds, or reports the error.
      } else if (*size > 0) {
        consume_bytes(*size);
      } else {
        socket.async_wait(socket.wait_write, [self = this->shared_from_this()](const boost::system::error_code& error) {
          error ? self->close_stream() : self->write_pieces();
        });
        return false;
      }
    }
    return true;
  }

  void consume_bytes(std::size_t size) {
    queued_bytes_ -= size;
    piece_offset_ += size;
    while (piece_index_ < writing_.size() && piece_offset_ >= writing_[piece_index_].get_bytes().size()) {
      piece_offset_ -= writing_[piece_index_].get_bytes().size();
      writing_[piece_index_++] = {};
    }
  }

  void close_stream() {
    boost::system::error_code ignored;
    // The reset discards the kernel's send queue, which would otherwise transmit memory that has been reused, or a
    // request whose caller has given up.
    if (unconfirmed_serial_ != 0)
      stream_->lowest_layer().set_option(boost::asio::socket_base::linger(true, 0), ignored);
    stream_->lowest_layer().close(ignored);
    writes_ended_.notify_all();
  }

  std::shared_ptr<Stream> stream_;
  std::vector<Piece> pending_;
  std::vector<Piece> writing_;
  std::deque<std::pair<std::uint64_t, Buffer>> spliced_buffers_;  // With their serials, ascending.
  std::uint64_t unconfirmed_serial_ = 0;                          // Of the last request, until the peer confirms it.
  std::size_t piece_index_ = 0;
  std::size_t piece_offset_ = 0;
  std::atomic<std::size_t> queued_bytes_ = 0;
  bool is_writing_ = false;
  Condition writes_ended_;
  std::optional<boost::asio::steady_timer> linger_timer_;
};

}  // namespace paldera
