#pragma once

#include <future>
#include <memory>
#include <optional>

#include "base/semaphore.h"
#include "capi/process_hooks.h"
#include "client/client.h"
#include "io/loop_thread.h"

namespace paldera {

// A client on a thread of its own, for callers that block. It must not be destroyed on that thread.
class ClientThread {
 public:
  static Result<std::shared_ptr<ClientThread>> connect(ClientOptions options);
  ClientThread();
  ~ClientThread();

  // Only for the client's thread.
  Client& get_client() const { return *client_; }
  Semaphore& get_read_ahead_memory() { return read_ahead_memory_; }

  Loop& get_loop() const { return thread_->get_loop(); }

  // Does not wait. Functions and tasks start in the order of these calls.
  template <typename Function>
  void post_function(Function function) {
    thread_->get_loop().post_function(std::move(function));
  }

  // Calls `function` on the client's thread, and returns the Status or Result of its task.
  template <typename Function, typename T = CallResult<Function>>
  T run_task(Function function) {
    std::promise<T> promise;
    std::future<T> result = promise.get_future();
    Loop& loop = thread_->get_loop();
    loop.post_function([&, owned = std::move(promise)]() mutable {
      loop.get_detached_tasks().spawn_task([](Function& start, std::promise<T> output) -> Task<void> {
        T value = co_await start();
        output.set_value(std::move(value));
      }(function, std::move(owned)));
    });
    return wait_for_result(result);
  }

  // For an object that belongs to the client's thread.
  template <typename T>
  void destroy_object(std::unique_ptr<T> object) {
    const Status status = run_task([&]() -> Task<Status> {
      object.reset();
      co_return Status{};
    });
    if (!status.is_ok()) static_cast<void>(object.release());  // Its thread has stopped.
  }

 private:
  Semaphore read_ahead_memory_{80 * kMiB};
  std::optional<LoopThread> thread_;
  std::unique_ptr<Client> client_;
};

}  // namespace paldera
