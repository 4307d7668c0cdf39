#include "io/offloaded_connection.h"

#include <deque>
#include <variant>

#include "base/scope_exit.h"
#include "io/runtime.h"

namespace paldera {
namespace {

// What a queued frame takes besides its bytes.
constexpr std::size_t kFrameOverheadBytes = 256;

bool try_add(std::atomic<std::size_t>& counter, std::size_t size, std::size_t limit) {
  if (counter.fetch_add(size) + size <= limit) return true;
  counter -= size;
  return false;
}

// A received frame; the sizes of one that waits in the socket for receive_frame(); or the end of the stream.
struct Arrival {
  std::variant<Frame, FrameSizes, Error> content;
  std::size_t read_ahead_bytes = 0;
};

// What the two halves of a connection share. Each member says which loop uses it.
struct SharedState {
  ~SharedState() { target.read_ahead_budget->used_bytes -= read_ahead_bytes; }

  OffloadTarget target;
  // The I/O loop's, but the owner calls get_queued_bytes() until it posts the close.
  std::unique_ptr<Connection> connection;
  AsyncQueue<std::size_t> frame_requests;  // The I/O loop's. Each holds max_frame_bytes.
  Condition closed;                        // The I/O loop's.
  bool is_closed = false;                  // The I/O loop's.
  std::deque<Arrival> arrivals;            // The owner's.
  Condition arrived;                       // The owner's.
  std::atomic<std::size_t> posted_bytes = 0;
  std::atomic<std::size_t> read_ahead_bytes = 0;
};
using StatePointer = std::shared_ptr<SharedState>;

bool try_reserve_read_ahead(SharedState& state, std::size_t size) {
  if (!try_add(state.read_ahead_bytes, size, ReadAheadBudget::kConnectionBytes)) return false;
  if (try_add(state.target.read_ahead_budget->used_bytes, size, ReadAheadBudget::kCapacityBytes)) return true;
  state.read_ahead_bytes -= size;
  return false;
}

void post_arrival(const StatePointer& state, Arrival arrival) {
  state->target.owner.post_function([state, owned = std::move(arrival)]() mutable {
    state->arrivals.push_back(std::move(owned));
    state->arrived.notify_all();
  });
}

// On the I/O loop. Ends only with an error.
Task<Status> forward_frames(const StatePointer& state) {
  Connection& connection = *state->connection;
  while (true) {
    CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await connection.peek_frame_sizes());
    std::size_t max_frame_bytes = sizes.header_size + sizes.payload_size;
    std::size_t read_ahead_bytes = max_frame_bytes + kFrameOverheadBytes;
    if (!try_reserve_read_ahead(*state, read_ahead_bytes)) {
      read_ahead_bytes = 0;
      post_arrival(state, {sizes});
      max_frame_bytes = co_await state->frame_requests.pop();
    }
    CO_ASSIGN_OR_RETURN(Frame frame, co_await connection.receive_frame(max_frame_bytes));
    frame.payload.set_loop_tag(state->target.loop_tag);
    state->target.inspect_frame(connection, frame);
    post_arrival(state, {std::move(frame), read_ahead_bytes});
  }
}

// On the I/O loop, where the connection must also be destroyed.
Task<void> serve_connection(StatePointer state) {
  const ScopeExit destroy_connection([&] { state->connection.reset(); });
  TaskGroup receiver;
  receiver.spawn_task([&]() -> Task<void> { post_arrival(state, {(co_await forward_frames(state)).get_error()}); });
  while (!state->is_closed) co_await state->closed.wait();
}

class OffloadedConnection final : public Connection {
 public:
  OffloadedConnection(std::unique_ptr<Connection> connection, OffloadTarget target)
      : peer_address_(connection->get_peer_address()),
        state_(new SharedState{std::move(target), std::move(connection)}) {
    ++*state_->target.connection_count;
    state_->target.io_loop.post_function([state = state_] {
      Loop& loop = state->target.io_loop;
      loop.get_runtime().transport.adopt_connection(*state->connection);
      loop.get_detached_tasks().spawn_task(serve_connection(state));
    });
  }

  ~OffloadedConnection() override {
    --*state_->target.connection_count;
    state_->target.io_loop.post_function([state = state_] {
      state->is_closed = true;
      state->closed.notify_all();
    });
  }

  void send_frame(std::string header, BufferList payload) override {
    send_request(std::move(header), std::move(payload), 0);
  }

  void send_request(std::string header, BufferList payload, std::uint64_t serial) override {
    const std::size_t size = header.size() + get_total_size(payload);
    state_->posted_bytes += size;
    state_->target.io_loop.post_function(
        [state = state_, size, serial, owned_header = std::move(header), owned_payload = std::move(payload)]() mutable {
          state->connection->send_request(std::move(owned_header), std::move(owned_payload), serial);
          state->posted_bytes -= size;
        });
  }

  std::size_t get_queued_bytes() const override {
    // In this order, a frame that passes from one counter to the other is never missed.
    const std::size_t posted_bytes = state_->posted_bytes;
    return posted_bytes + state_->connection->get_queued_bytes();
  }

  std::string get_peer_address() const override { return peer_address_; }

  Task<Result<FrameSizes>> peek_frame_sizes() override {
    while (state_->arrivals.empty()) co_await state_->arrived.wait();
    const auto& content = state_->arrivals.front().content;
    if (const auto* frame = std::get_if<Frame>(&content))
      co_return FrameSizes{frame->header.size(), frame->payload.size()};
    if (const auto* sizes = std::get_if<FrameSizes>(&content)) co_return *sizes;
    co_return std::get<Error>(content);
  }

  Task<Result<Frame>> receive_frame(std::size_t max_frame_bytes) override {
    CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await peek_frame_sizes());
    CO_RETURN_IF_ERROR(check_frame_sizes(sizes, max_frame_bytes, peer_address_));
    if (std::holds_alternative<FrameSizes>(state_->arrivals.front().content)) {
      state_->arrivals.pop_front();
      state_->target.io_loop.post_function(
          [state = state_, max_frame_bytes] { state->frame_requests.push(max_frame_bytes); });
      CO_RETURN_IF_ERROR(co_await peek_frame_sizes());
    }
    Arrival arrival = std::move(state_->arrivals.front());
    state_->arrivals.pop_front();
    state_->read_ahead_bytes -= arrival.read_ahead_bytes;
    state_->target.read_ahead_budget->used_bytes -= arrival.read_ahead_bytes;
    co_return std::get<Frame>(std::move(arrival.content));
  }

 private:
  std::string peer_address_;
  StatePointer state_;
};

}  // namespace

std::unique_ptr<Connection> create_offloaded_connection(std::unique_ptr<Connection> connection, OffloadTarget target) {
  return std::make_unique<OffloadedConnection>(std::move(connection), std::move(target));
}

}  // namespace paldera
