#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>

#include "base/task.h"
#include "io/loop.h"
#include "io/runtime.h"

namespace boost::asio {
class io_context;
}

namespace paldera {

class FileDeviceRing;

// The real event loop of one thread: Asio, the monotonic clock, cryptographic randomness and TCP with optional TLS.
// Only front ends and real adapters name this type; services take a Runtime. It must outlive all tasks that use it.
class EventLoop : public Loop {
 public:
  // Separate threads, so that a hung file system cannot delay the copies between devices.
  enum class WorkerPool { kBlockingCalls, kDeviceCopies };

  // `worker_count` bounds the concurrent calls of run_blocking() in each pool.
  static std::unique_ptr<EventLoop> create(std::size_t worker_count = 4);

  virtual boost::asio::io_context& get_io_context() = 0;

  // Creates the ring on first use.
  virtual Result<FileDeviceRing*> get_device_ring() = 0;
  // Starts threads until the runtime has `loop_count` I/O loops. They end with this loop. Without this call,
  // they start when a client on this loop transfers enough to need them (TransferMonitor).
  virtual void start_io_loops(std::size_t loop_count) = 0;
  // Starts a further loop that owns state and shares the I/O loops started so far. It ends with this loop.
  virtual EventLoop& start_owner_loop(std::string thread_name) = 0;
  // Completes when the process receives SIGINT or SIGTERM.
  virtual Task<void> wait_for_termination_signal() = 0;

  // Runs the loop on the calling thread until `task` completes, and returns its result.
  template <typename T>
  T run_task(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_until_complete(std::move(task));
    } else {
      std::optional<T> result;
      run_until_complete([](Task<T> inner, std::optional<T>& output) -> Task<void> { output.emplace(co_await inner); }(
                                                                         std::move(task), result));
      return std::move(*result);
    }
  }

  // Calls `function` on a worker thread and returns its result, which must not be void. The call continues if the task
  // is cancelled, so `function` must own everything that it uses.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> run_blocking(Function function, WorkerPool pool = WorkerPool::kBlockingCalls) {
    auto result = std::make_shared<std::optional<T>>();
    co_await run_on_worker(
        [result, owned = std::make_shared<Function>(std::move(function))] { result->emplace((*owned)()); }, pool);
    co_return std::move(**result);
  }

 private:
  virtual void run_until_complete(Task<void> task) = 0;
  virtual Task<void> run_on_worker(std::function<void()> function, WorkerPool pool) = 0;
};

}  // namespace paldera
