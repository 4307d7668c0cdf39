#include "http/socket_connection.h"

#include <poll.h>

#include <bit>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/scope_exit.h"
#include "http/chunk_decoder.h"
#include "io/asio_operation.h"
#include "io/detached_socket.h"
#include "io/host_and_port.h"
#include "io/tls_stream.h"

namespace paldera::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast::http;

constexpr std::size_t kHeaderReadBytes = 4 * kKiB;
constexpr std::size_t kBodyReadBytes = 256 * kKiB;
constexpr std::size_t kTlsRecordBytes = 16 * kKiB;
constexpr Duration kCancellationInterval = 100ms;
// The minimum rate. Only the time in which an operation waits for the peer counts.
constexpr std::size_t kRateIntervalBytes = 256 * kKiB;
constexpr Duration kRateInterval = 2s;
constexpr Duration kRateCheckInterval = 500ms;

class SocketConnection final : public MovableConnection {
 public:
  SocketConnection(Clock& clock, TcpSocket socket, Duration io_timeout)
      : clock_(&clock), socket_(std::make_shared<TcpSocket>(std::move(socket))), io_timeout_(io_timeout) {
    boost::system::error_code ignored;
    const asio::ip::tcp::endpoint endpoint = socket_->remote_endpoint(ignored);
    peer_address_ = format_host_and_port(endpoint.address().to_string(), endpoint.port());
  }

  ~SocketConnection() override {
    boost::system::error_code ignored;
    socket_->close(ignored);
  }

  // `server_host` is empty on the server's side.
  Task<Status> start_tls(asio::ssl::context& context, std::optional<std::string> server_host, Deadline deadline) {
    tls_ = std::make_shared<TlsStream>(std::move(*socket_), context);
    socket_ = {tls_, &tls_->lowest_layer()};
    const Status status = co_await run_with_deadline(*clock_, deadline, tls_->run_handshake(std::move(server_host)));
    if (status.is_ok()) co_return status;
    co_return add_context(status.get_error(), fmt::format("TLS handshake with {} failed", peer_address_));
  }

  void detach_socket() override { detached_socket_.detach_from(*socket_); }

  void attach_socket(EventLoop& loop) override {
    clock_ = &loop.get_runtime().clock;
    *socket_ = detached_socket_.attach_to(loop.get_io_context());
  }

  Task<Result<Request>> read_request(Deadline deadline) override {
    minimum_rate_ = {};
    beast::request_parser<beast::empty_body> parser;
    CO_ASSIGN_OR_RETURN(Fields fields, co_await read_header(parser, deadline));
    if (fields.has_field("transfer-encoding") && !chunk_decoder_) {
      co_return Error{ErrorCode::kInvalidArgument, "the only supported Transfer-Encoding is chunked"};
    }
    co_return Request{std::string(parser.get().method_string()), std::string(parser.get().target()), std::move(fields)};
  }

  Task<Result<Response>> read_response(bool is_head_response) override {
    beast::response_parser<beast::empty_body> parser;
    CO_ASSIGN_OR_RETURN(Fields fields, co_await read_header(parser, clock_->get_deadline(io_timeout_)));
    if (is_head_response) {
      chunk_decoder_.reset();
      remaining_body_bytes_ = 0;
    } else if (parser.need_eof() && parser.get().result_int() < 300) {
      // Such a body ends with the connection, so a truncated one looks complete. That of an error is not needed.
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the response from {} has neither Content-Length nor chunked Transfer-Encoding",
                           peer_address_);
    }
    co_return Response{parser.get().result_int(), std::move(fields)};
  }

  Task<Result<Buffer>> read_body_piece(std::size_t size_bytes) override {
    if (size_bytes > 0 && !chunk_decoder_) {
      CO_ASSIGN_OR_RETURN(Buffer piece, co_await read_exactly(std::min(size_bytes, remaining_body_bytes_)));
      remaining_body_bytes_ -= piece.size();
      co_return piece;
    }
    while (!is_body_complete()) {
      if (input_.empty()) {
        const std::size_t size = chunk_decoder_ ? chunked_read_bytes_ : std::min(kBodyReadBytes, remaining_body_bytes_);
        CO_ASSIGN_OR_RETURN(input_, co_await read_some(size, clock_->get_deadline(io_timeout_)));
        chunked_read_bytes_ = std::clamp(std::bit_ceil(2 * input_.size()), kTlsRecordBytes, kBodyReadBytes);
      }
      if (!chunk_decoder_) {
        const Buffer data = input_.get_slice(0, std::min(input_.size(), remaining_body_bytes_));
        consume_input(data.size());
        remaining_body_bytes_ -= data.size();
        co_return data;
      }
      CO_ASSIGN_OR_RETURN(ChunkDecoder::Output output, chunk_decoder_->decode_bytes(input_));
      if (!output.data.empty()) co_return std::move(output.data);
    }
    co_return Buffer{};
  }

  bool is_body_complete() const override {
    return chunk_decoder_ ? chunk_decoder_->is_complete() : remaining_body_bytes_ == 0;
  }
  void require_minimum_rate(std::function<bool()> is_required) override { minimum_rate_ = {std::move(is_required)}; }
  bool is_persistent() const override { return is_persistent_; }
  const std::string& get_peer_address() const override { return peer_address_; }

  bool is_peer_disconnected() const override {
    pollfd request{.fd = descriptor_, .events = POLLRDHUP};
    return ::poll(&request, 1, 0) > 0;
  }

  Task<Status> write_buffers(BufferList buffers) override {
    // TLS would send a record for each buffer.
    if (tls_ && get_total_size(buffers) <= kTlsRecordBytes) buffers = {concatenate_buffers(buffers)};
    std::erase_if(buffers, [](const Buffer& buffer) { return buffer.empty(); });
    while (!buffers.empty()) {
      std::vector<asio::const_buffer> views;
      for (const Buffer& buffer : buffers) views.emplace_back(buffer.data(), buffer.size());
      CO_ASSIGN_OR_RETURN(
          std::size_t size,
          co_await run_operation("write to", buffers, clock_->get_deadline(io_timeout_), [&](auto handler) {
            if (tls_) return tls_->async_write_some(views, std::move(handler));
            socket_->async_write_some(views, std::move(handler));
          }));
      auto next = buffers.begin();
      for (; next != buffers.end() && size >= next->size(); ++next) size -= next->size();
      if (size > 0) *next = next->get_slice(size, next->size() - size);
      buffers.erase(buffers.begin(), next);
    }
    co_return Status{};
  }

  Task<void> drain_input(Deadline deadline) override {
    boost::system::error_code ignored;
    socket_->shutdown(TcpSocket::shutdown_send, ignored);
    minimum_rate_ = {};
    while (clock_->get_time() < deadline && (co_await read_some(kTlsRecordBytes, deadline)).is_ok()) {
    }
  }

 private:
  struct MinimumRate {
    std::function<bool()> is_required;
    std::size_t transferred_bytes = 0;  // These two are of the current interval.
    Duration wait_duration{};
  };

  // Cancels the operation at `check_time` if the minimum rate is required then, and at `deadline` in any case.
  // The timer repeats, because a TLS operation has several steps and a cancellation between two of them has no effect.
  void start_cancellation_timer(TimePoint check_time, Deadline deadline, TimerId& timer_id) {
    timer_id = clock_->start_timer(std::min(check_time, deadline), [this, deadline, &timer_id] {
      if (clock_->get_time() < deadline && !minimum_rate_.is_required()) {
        return start_cancellation_timer(clock_->get_deadline(kRateCheckInterval), deadline, timer_id);
      }
      boost::system::error_code ignored;
      socket_->cancel(ignored);
      start_cancellation_timer(kNoDeadline, clock_->get_deadline(kCancellationInterval), timer_id);
    });
  }

  template <typename Initiate>
  Task<Result<std::size_t>> run_operation(std::string_view name, BufferList buffers, Deadline deadline,
                                          Initiate initiate) {
    TimerId timer_id;
    const TimePoint start_time = clock_->get_time();
    const TimePoint check_time = start_time + kRateInterval - minimum_rate_.wait_duration;
    start_cancellation_timer(minimum_rate_.is_required ? check_time : kNoDeadline, deadline, timer_id);
    const ScopeExit cancel_timer([&] { clock_->cancel_timer(timer_id); });
    const AsioOutcome outcome = co_await await_asio_operation(std::pair(socket_, std::move(buffers)), initiate);
    minimum_rate_.wait_duration += clock_->get_time() - start_time;
    minimum_rate_.transferred_bytes += outcome.byte_count;
    if (outcome.error || minimum_rate_.transferred_bytes >= kRateIntervalBytes) {
      minimum_rate_ = {std::move(minimum_rate_.is_required)};
    }
    if (!outcome.error) co_return outcome.byte_count;
    if (outcome.error == asio::error::operation_aborted) {
      co_return make_error(ErrorCode::kTimeout, "{} {} timed out{}", name, peer_address_,
                           clock_->get_time() < deadline ? ": the peer is slow, and memory is short" : "");
    }
    co_return make_error(ErrorCode::kUnavailable, "{} {} failed: {}", name, peer_address_, outcome.error.message());
  }

  // Returns the number of bytes that it has stored at the start of `buffer`.
  Task<Result<std::size_t>> read_into(const Buffer& buffer, Deadline deadline) {
    const asio::mutable_buffer view(buffer.data(), buffer.size());
    return run_operation("read from", BufferList(1, buffer), deadline, [this, view](auto handler) {
      if (tls_) return tls_->async_read_some(std::array{view}, std::move(handler));
      socket_->async_read_some(view, std::move(handler));
    });
  }

  Task<Result<Buffer>> read_exactly(std::size_t size_bytes) {
    const Buffer buffer = Buffer::allocate(size_bytes);
    std::size_t filled_size = std::min(input_.size(), size_bytes);
    std::copy_n(input_.data(), filled_size, buffer.data());
    consume_input(filled_size);
    while (filled_size < size_bytes) {
      const Buffer rest = buffer.get_slice(filled_size, size_bytes - filled_size);
      CO_ASSIGN_OR_RETURN(const std::size_t size, co_await read_into(rest, clock_->get_deadline(io_timeout_)));
      filled_size += size;
    }
    co_return buffer;
  }

  Task<Result<Buffer>> read_some(std::size_t max_bytes, Deadline deadline) {
    const Buffer buffer = Buffer::allocate(max_bytes);
    CO_ASSIGN_OR_RETURN(const std::size_t size, co_await read_into(buffer, deadline));
    // A short slice would keep the whole allocation alive in its consumer.
    const Buffer data = buffer.get_slice(0, size);
    co_return size < buffer.size() / 2 ? Buffer::copy_from(ByteSpan(data)) : data;
  }

  void consume_input(std::size_t size) {
    input_ = size == input_.size() ? Buffer{} : input_.get_slice(size, input_.size() - size);
  }

  template <typename Parser>
  Task<Result<Fields>> read_header(Parser& parser, Deadline deadline) {
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    for (std::size_t header_bytes = 0; !parser.is_header_done();) {
      boost::system::error_code error = beast::error::need_more;
      if (!input_.empty()) {
        const std::size_t size = parser.put(asio::const_buffer(input_.data(), input_.size()), error);
        consume_input(size);
        header_bytes += size;
      }
      const bool needs_more = error == beast::error::need_more;
      if (error == beast::error::header_limit || header_bytes + (needs_more ? input_.size() : 0) > kMaxHeaderBytes) {
        co_return make_error(ErrorCode::kLimitExceeded, "the HTTP header exceeds {} bytes", kMaxHeaderBytes);
      }
      if (std::cmp_greater(std::ranges::distance(parser.get()), kMaxFieldCount)) {
        co_return make_error(ErrorCode::kLimitExceeded, "the HTTP header has more than {} fields", kMaxFieldCount);
      }
      if (needs_more) {
        CO_ASSIGN_OR_RETURN(const Buffer piece, co_await read_some(kHeaderReadBytes, deadline));
        input_ = input_.empty() ? piece : concatenate_buffers({input_, piece});
      } else if (error) {
        co_return make_error(ErrorCode::kInvalidArgument, "invalid HTTP header: {}", error.message());
      }
    }
    chunk_decoder_ = parser.chunked() ? std::optional(ChunkDecoder()) : std::nullopt;
    remaining_body_bytes_ = parser.content_length().value_or(0);
    is_persistent_ = parser.keep_alive();
    Fields fields;
    for (const auto& field : parser.get()) {
      fields.add_field(boost::to_lower_copy(std::string(field.name_string())), std::string(field.value()));
    }
    co_return fields;
  }

  Clock* clock_;
  std::shared_ptr<TlsStream> tls_;                   // Null without TLS.
  std::shared_ptr<TcpSocket> socket_;                // Shares the ownership of tls_.
  const int descriptor_ = socket_->native_handle();  // The same on every loop.
  DetachedSocket detached_socket_;
  Duration io_timeout_;
  std::string peer_address_;
  Buffer input_;  // Received and not yet parsed.
  std::optional<ChunkDecoder> chunk_decoder_;
  std::uint64_t remaining_body_bytes_ = 0;
  // Follows the traffic, so that an event stream holds little memory.
  std::size_t chunked_read_bytes_ = kTlsRecordBytes;
  bool is_persistent_ = false;
  MinimumRate minimum_rate_;
};

}  // namespace

Task<Result<std::unique_ptr<MovableConnection>>> accept_connection(Clock& clock, TcpSocket socket,
                                                                   asio::ssl::context* tls_context,
                                                                   Deadline handshake_deadline, Duration io_timeout) {
  auto connection = std::make_unique<SocketConnection>(clock, std::move(socket), io_timeout);
  if (tls_context != nullptr)
    CO_RETURN_IF_ERROR(co_await connection->start_tls(*tls_context, std::nullopt, handshake_deadline));
  co_return std::move(connection);
}

Task<Result<std::unique_ptr<Connection>>> Connection::connect(EventLoop& loop, Url url, ConnectOptions options) {
  Clock& clock = loop.get_runtime().clock;
  const Deadline deadline = clock.get_deadline(options.timeout);
  CO_ASSIGN_OR_RETURN(
      TcpSocket socket,
      co_await run_with_deadline(clock, deadline,
                                 connect_socket(loop.get_io_context(), format_host_and_port(url.host, url.port))));
  auto connection = std::make_unique<SocketConnection>(clock, std::move(socket), options.timeout);
  if (url.uses_tls) {
    CO_ASSIGN_OR_RETURN(const auto context, create_tls_context({.ca_certificate = options.ca_certificate}));
    if (options.ca_certificate.empty()) SSL_CTX_set_default_verify_paths(context->native_handle());
    CO_RETURN_IF_ERROR(co_await connection->start_tls(*context, url.host, deadline));
  }
  co_return std::move(connection);
}

}  // namespace paldera::http
