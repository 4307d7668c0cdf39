#pragma once

#include <algorithm>
#include <boost/asio/buffer.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "io/asio_operation.h"
#include "io/detached_socket.h"
#include "io/frame_sender.h"
#include "io/transport.h"

namespace paldera {

class AsioConnection : public Connection {
 public:
  virtual void attach_socket(boost::asio::io_context& io_context) = 0;
};

// A Connection over an Asio stream. Small frames are read in batches through a staging buffer; large payloads are read
// straight into their own aligned buffers.
template <typename Stream>
class FramedConnection final : public AsioConnection {
 public:
  FramedConnection(std::shared_ptr<Stream> stream, std::string peer_address)
      : sender_(std::make_shared<FrameSender<Stream>>(std::move(stream))), peer_address_(std::move(peer_address)) {}
  ~FramedConnection() override { sender_->close_after_writes(); }

  void send_frame(std::string header, BufferList payload) override {
    send_request(std::move(header), std::move(payload), 0);
  }

  void send_request(std::string header, BufferList payload, std::uint64_t serial) override {
    const std::array<std::uint32_t, 2> sizes{
        boost::endian::native_to_little(static_cast<std::uint32_t>(header.size())),
        boost::endian::native_to_little(static_cast<std::uint32_t>(get_total_size(payload)))};
    sender_->queue_bytes({reinterpret_cast<const char*>(sizes.data()), kPrefixBytes});
    sender_->queue_bytes(header);
    sender_->record_request(serial);
    for (Buffer& buffer : payload) sender_->queue_buffer(std::move(buffer), serial);
    sender_->schedule_write();
  }

  void confirm_requests(std::uint64_t serial) override { sender_->release_spliced_buffers(serial); }
  std::size_t get_queued_bytes() const override { return sender_->get_queued_bytes(); }
  std::string get_peer_address() const override { return peer_address_; }
  std::string get_channel_binding() const override { return channel_binding_; }
  void set_channel_binding(std::string binding) { channel_binding_ = std::move(binding); }

  Task<void> prepare_move() override {
    co_await sender_->wait_for_writes();
    detached_socket_.detach_from(sender_->get_stream().lowest_layer());
  }

  void attach_socket(boost::asio::io_context& io_context) override {
    static_cast<TcpSocket&>(sender_->get_stream().lowest_layer()) = detached_socket_.attach_to(io_context);
  }

  Task<Result<FrameSizes>> peek_frame_sizes() override {
    if (!next_sizes_) {
      CO_RETURN_IF_ERROR(co_await fill_buffer(prefix_));
      next_sizes_ = {boost::endian::load_little_u32(prefix_.data()),
                     boost::endian::load_little_u32(prefix_.data() + sizeof(std::uint32_t))};
    }
    co_return *next_sizes_;
  }

  Task<Result<Frame>> receive_frame(std::size_t max_frame_bytes) override {
    if (!next_sizes_) CO_RETURN_IF_ERROR(co_await peek_frame_sizes());
    CO_RETURN_IF_ERROR(check_frame_sizes(*next_sizes_, max_frame_bytes, peer_address_));
    const auto [header_size, payload_size] = *std::exchange(next_sizes_, std::nullopt);
    if (kIsPlainTcp<Stream> && payload_size >= kLargeFrameBytes) co_await wait_for_exclusive_iteration();
    Frame frame{Buffer::allocate(header_size), Buffer::allocate(payload_size)};
    CO_RETURN_IF_ERROR(co_await fill_buffer(frame.header));
    if (payload_size > 0) CO_RETURN_IF_ERROR(co_await fill_buffer(frame.payload));
    co_return frame;
  }

 private:
  static constexpr std::size_t kPrefixBytes = 8;
  static constexpr std::size_t kStagingBytes = 16 * kKiB;
  static constexpr int kMaxTaskRoundCount = 24;

  // Resumes the caller, and the tasks that it wakes, before the next socket is served. A payload is then read, verified
  // and written while it is in the cache, and the next payload reuses its memory.
  Task<void> wait_for_exclusive_iteration() {
    const Promise<bool> resumption;
    boost::asio::post(sender_->get_stream().get_executor(), [resumption] {
      resumption.set_value(true);
      for (int count = 0; count < kMaxTaskRoundCount && run_ready_tasks(); ++count) {
      }
    });
    co_await resumption.take_value();
  }

  Task<Status> fill_buffer(const Buffer& destination) {
    std::size_t filled_size = std::min(destination.size(), staged_.size());
    std::copy_n(staged_.data(), filled_size, destination.data());
    staged_ = staged_.subspan(filled_size);
    while (filled_size < destination.size()) {
      const std::size_t missing_size = destination.size() - filled_size;
      // A small remainder is read through the staging buffer, because a TLS stream fills only the first buffer.
      const std::size_t direct_size = missing_size > kStagingBytes / 4 ? missing_size : 0;
      const std::array buffers{boost::asio::mutable_buffer(destination.data() + filled_size, direct_size),
                               boost::asio::mutable_buffer(staging_.data(), staging_.size())};
      AsioOutcome outcome{boost::asio::error::would_block};
      // Asio would queue the completion behind those of other sockets.
      if constexpr (kIsPlainTcp<Stream>) {
        if (direct_size > 0) outcome.byte_count = sender_->get_stream().read_some(buffers, outcome.error);
      }
      if (outcome.error == boost::asio::error::would_block) {
        outcome = co_await await_asio_operation(std::tuple(sender_, destination, staging_), [&](auto handler) {
          sender_->get_stream().async_read_some(buffers, std::move(handler));
        });
      }
      if (outcome.error) {
        co_return make_error(ErrorCode::kUnavailable, "connection to {} ended: {}", peer_address_,
                             outcome.error.message());
      }
      const std::size_t directly_read_size = std::min(outcome.byte_count, direct_size);
      staged_ = ByteSpan(staging_).first(outcome.byte_count - directly_read_size);
      const std::size_t copied_size = std::min(missing_size - directly_read_size, staged_.size());
      std::copy_n(staged_.data(), copied_size, destination.data() + filled_size + directly_read_size);
      staged_ = staged_.subspan(copied_size);
      filled_size += directly_read_size + copied_size;
    }
    co_return Status{};
  }

  std::shared_ptr<FrameSender<Stream>> sender_;
  std::string peer_address_;
  std::string channel_binding_;
  DetachedSocket detached_socket_;
  Buffer prefix_ = Buffer::allocate(kPrefixBytes);
  Buffer staging_ = Buffer::allocate(kStagingBytes);
  ByteSpan staged_;
  std::optional<FrameSizes> next_sizes_;  // Set between a prefix and the rest of its frame.
};

}  // namespace paldera
