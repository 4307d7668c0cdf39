#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/scope_exit.h"
#include "io/loop.h"
#include "io/offloaded_connection.h"

namespace paldera {

// The bytes that a piece of work reads or writes.
struct IoWork {
  std::size_t size_bytes = 0;
  LoopTag loop_tag = kNoLoopTag;  // Of the I/O loop whose cache holds them.
};

IoWork describe_io_work(const Buffer& buffer);
IoWork describe_io_work(const BufferList& buffers);

// The loops that move bytes for one loop that owns state: they serve its bulk connections, and run its checksums, codes
// and device transfers. Without any, that work runs on the owner. Only the owner calls these methods.
class IoLoops {
 public:
  explicit IoLoops(Loop& owner) : owner_(owner) {}

  // `loop` must outlive the owner's tasks. Owners that share I/O loops add them in the same order.
  void add_loop(Loop& loop);
  // For simulations, whose cells are small.
  void set_min_work_bytes(std::size_t size_bytes) { min_work_bytes_ = size_bytes; }
  std::size_t get_loop_count() const { return members_.size(); }
  Loop& get_loop(std::size_t index) const { return members_.at(index)->loop; }
  bool offloads_work(std::size_t size_bytes) const { return !members_.empty() && size_bytes >= min_work_bytes_; }

  // While there is no I/O loop, `observer` learns the size of each large payload that the owner sends or receives as a
  // client, and may add loops.
  void set_transfer_observer(std::function<void(std::size_t)> observer) { transfer_observer_ = std::move(observer); }
  void record_transfer(std::size_t size_bytes) {
    if (size_bytes >= min_work_bytes_ && members_.empty() && transfer_observer_) transfer_observer_(size_bytes);
  }

  // As call_on_loop(), with a `function` that takes the chosen loop and its tag. Work of less than kLargeFrameBytes
  // runs on the owner. Other work goes to the loop that holds its bytes, or else to the one with the least work
  // waiting.
  template <typename Function, typename T = CallResult<decltype(std::bind_front(
                                   std::declval<Function>(), std::ref(std::declval<Loop&>()), kNoLoopTag))>>
  Task<T> run_on_chosen_loop(IoWork work, Function function) {
    Member* const member = choose_member(work);
    if (member == nullptr) {
      if constexpr (std::is_same_v<T, std::invoke_result_t<Function&, Loop&, LoopTag>>) {
        co_return function(owner_, kNoLoopTag);
      } else {
        co_return co_await function(owner_, kNoLoopTag);
      }
    }
    member->pending_bytes += work.size_bytes;
    const ScopeExit release([&] { member->pending_bytes -= work.size_bytes; });
    co_return co_await call_on_loop(owner_, member->loop,
                                    std::bind_front(std::move(function), std::ref(member->loop), member->tag));
  }

  // The same for a computation, whose `function` takes no arguments and does not wait.
  template <typename Function>
  auto run_function(IoWork work, Function function) {
    return run_on_chosen_loop(work, [owned = std::move(function)](Loop&, LoopTag) mutable { return owned(); });
  }

  // Returns a connection whose socket, TLS and `inspect_frame` run on the loop with the fewest connections, or
  // `connection` itself if there is no loop. No receive may be in progress.
  Task<std::unique_ptr<Connection>> offload_connection(std::unique_ptr<Connection> connection,
                                                       FrameInspector inspect_frame);

  // Completes when every loop has run since the call, so it never does while one hangs.
  Task<void> wait_for_each_loop();
  // Of the busiest of these loops and the owner.
  double get_busy_fraction() const;

 private:
  struct Member {
    Loop& loop;
    LoopTag tag;
    std::size_t pending_bytes = 0;
    std::shared_ptr<std::size_t> connection_count = std::make_shared<std::size_t>();
  };

  Member* choose_member(IoWork work);

  Loop& owner_;
  std::vector<std::unique_ptr<Member>> members_;
  std::function<void(std::size_t)> transfer_observer_;
  std::size_t next_index_ = 0;
  std::size_t min_work_bytes_ = kLargeFrameBytes;
  std::shared_ptr<ReadAheadBudget> read_ahead_budget_ = std::make_shared<ReadAheadBudget>();
};

}  // namespace paldera
