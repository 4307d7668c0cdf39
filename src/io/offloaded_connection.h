#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "io/loop.h"
#include "io/transport.h"

namespace paldera {

// Runs on the I/O loop for each received frame, while its bytes are in that loop's cache.
using FrameInspector = std::function<void(Connection& connection, Frame& frame)>;

// Bounds the frames that the I/O loops of one owner have received before the owner asked for them. Beyond it, each
// frame waits in its socket for receive_frame(), as on a plain connection.
struct ReadAheadBudget {
  static constexpr std::size_t kCapacityBytes = 64 * kMiB;
  static constexpr std::size_t kConnectionBytes = 8 * kMiB;

  std::atomic<std::size_t> used_bytes = 0;
};

struct OffloadTarget {
  Loop& owner;
  Loop& io_loop;
  LoopTag loop_tag;
  std::shared_ptr<std::size_t> connection_count;  // Of `io_loop`. It belongs to `owner`.
  std::shared_ptr<ReadAheadBudget> read_ahead_budget;
  FrameInspector inspect_frame;
};

// Moves `connection`, whose prepare_move() has completed, to the I/O loop, and returns its proxy for the owner.
// The proxy ignores confirm_requests(); `inspect_frame` confirms them on `connection` without a message.
std::unique_ptr<Connection> create_offloaded_connection(std::unique_ptr<Connection> connection, OffloadTarget target);

}  // namespace paldera
