#include "http/offloading_connection.h"

#include <atomic>

#include "io/loop_channel.h"

namespace paldera::http {
namespace {

constexpr Duration kRateSampleInterval = 250ms;

bool may_have_large_body(const Request& request) {
  return request.fields.has_field("transfer-encoding") ||
         parse_unsigned(request.fields.get_value("content-length")).value_or(0) >= kLargeFrameBytes;
}

class OffloadingConnection final : public Connection {
 public:
  OffloadingConnection(std::unique_ptr<MovableConnection> connection, Runtime owner, std::size_t loop_index)
      : owner_(owner),
        loop_index_(loop_index),
        peer_address_(connection->get_peer_address()),
        connection_(std::move(connection)) {}

  ~OffloadingConnection() override {
    channel_.post_function([channel = channel_, owned = std::move(connection_)] { channel.close_channel(); });
  }

  Task<Result<Request>> read_request(Deadline deadline) override {
    require_minimum_rate({});
    Result<Request> request = co_await run_read([=](Connection& target) { return target.read_request(deadline); });
    has_large_body_ = request.is_ok() && may_have_large_body(*request);
    co_return request;
  }

  Task<Result<Response>> read_response(bool is_head_response) override {
    return run_read([=](Connection& target) { return target.read_response(is_head_response); });
  }

  Task<Result<Buffer>> read_body_piece(std::size_t size_bytes) override {
    if (is_body_complete_) co_return Buffer{};
    if (has_large_body_) move_to_io_loop();
    Result<Buffer> piece = co_await run_read([=](Connection& target) { return target.read_body_piece(size_bytes); });
    if (piece.is_ok() && !channel_.is_direct()) piece->set_loop_tag(static_cast<LoopTag>(loop_index_ + 1));
    co_return piece;
  }

  bool is_body_complete() const override { return is_body_complete_; }
  bool is_persistent() const override { return is_persistent_; }
  bool is_peer_disconnected() const override { return connection_->is_peer_disconnected(); }
  const std::string& get_peer_address() const override { return peer_address_; }

  void require_minimum_rate(std::function<bool()> is_required) override {
    is_rate_required_ = std::move(is_required);
    rate_sampler_.cancel_tasks();
    if (is_rate_required_) apply_minimum_rate();
  }

  Task<Status> write_buffers(BufferList buffers) override {
    const std::size_t size = get_total_size(buffers);
    if (size == 0) co_return Status{};
    if (size >= kLargeFrameBytes) move_to_io_loop();
    ++operation_count_;
    const Status status =
        co_await channel_.call_function([&target = *connection_, owned = std::move(buffers)]() mutable {
          return target.write_buffers(std::move(owned));
        });
    --operation_count_;
    co_return status;
  }

  Task<void> drain_input(Deadline deadline) override {
    require_minimum_rate({});
    co_await channel_.call_function([&target = *connection_, deadline]() -> Task<bool> {
      co_await target.drain_input(deadline);
      co_return true;
    });
  }

 private:
  template <typename Read, typename T = CallResult<decltype(std::bind_front(std::declval<Read>(),
                                                                            std::ref(std::declval<Connection&>())))>>
  Task<T> run_read(Read read) {
    ++operation_count_;
    auto [result, is_complete, is_reusable] =
        co_await channel_.call_function([&target = *connection_, read]() -> Task<std::tuple<T, bool, bool>> {
          T value = co_await read(target);
          co_return std::tuple(std::move(value), target.is_body_complete(), target.is_persistent());
        });
    --operation_count_;
    is_body_complete_ = is_complete;
    is_persistent_ = is_reusable;
    co_return std::move(result);
  }

  void move_to_io_loop() {
    if (!channel_.is_direct() || operation_count_ > 0) return;
    auto& io_loop = dynamic_cast<EventLoop&>(owner_.io_loops.get_loop(loop_index_));
    connection_->detach_socket();
    channel_ = LoopChannel(owner_.loop, io_loop);
    channel_.post_function([&target = *connection_, &io_loop] { target.attach_socket(io_loop); });
    if (is_rate_required_) apply_minimum_rate();
  }

  // is_rate_required_ reads the owner's state, so the I/O loop gets samples of it.
  void apply_minimum_rate() {
    if (channel_.is_direct()) return connection_->require_minimum_rate(is_rate_required_);
    const auto sample = std::make_shared<std::atomic<bool>>(false);
    channel_.post_function(
        [&target = *connection_, sample] { target.require_minimum_rate([sample] { return sample->load(); }); });
    rate_sampler_.spawn_task([this, sample]() -> Task<void> {
      while (true) {
        co_await owner_.clock.sleep_for(kRateSampleInterval);
        *sample = is_rate_required_();
      }
    });
  }

  Runtime owner_;
  std::size_t loop_index_;
  std::string peer_address_;
  LoopChannel channel_;
  std::unique_ptr<MovableConnection> connection_;  // Belongs to the target of channel_.
  // A cancelled operation stays counted, because it may still be pending in the socket.
  int operation_count_ = 0;
  bool has_large_body_ = false;
  bool is_body_complete_ = true;
  bool is_persistent_ = false;
  std::function<bool()> is_rate_required_;
  TaskGroup rate_sampler_;
};

}  // namespace

std::unique_ptr<Connection> create_offloading_connection(std::unique_ptr<MovableConnection> connection, Runtime owner,
                                                         std::size_t loop_index) {
  return std::make_unique<OffloadingConnection>(std::move(connection), owner, loop_index);
}

}  // namespace paldera::http
