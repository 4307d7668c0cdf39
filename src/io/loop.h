#pragma once

#include <memory>
#include <type_traits>

#include "base/task_group.h"

namespace paldera {

struct Runtime;

// One event loop, real or simulated, as other loops see it. Every piece of state belongs to one loop, and the others
// reach it by messages.
class Loop {
 public:
  virtual ~Loop() = default;

  // Any thread may ask for the runtime, but only the loop's own may use it.
  virtual Runtime get_runtime() = 0;

  // Thread-safe. Calls `function` on this loop, after the functions that the calling thread posted earlier. If the loop
  // ends first, `function` is destroyed without a call, on any thread.
  template <std::invocable Function>
  void post_function(Function function) {
    post_message(std::make_unique<FunctionMessage<Function>>(std::move(function)));
  }

  // On the loop's thread only. The tasks are cancelled when the loop ends.
  TaskGroup& get_detached_tasks() { return detached_tasks_; }

 protected:
  struct Message {
    virtual ~Message() = default;
    virtual void call_function() = 0;
  };

  virtual void post_message(std::unique_ptr<Message> message) = 0;

 private:
  template <typename Function>
  struct FunctionMessage final : Message {
    explicit FunctionMessage(Function owned) : function(std::move(owned)) {}
    void call_function() override { function(); }

    Function function;
  };

  TaskGroup detached_tasks_;
};

namespace detail {

template <typename T>
struct AwaitedType {
  using Type = T;
};
template <typename T>
struct AwaitedType<Task<T>> {
  using Type = T;
};

template <typename T>
void return_to_loop(Loop& caller, Promise<T> result, T value) {
  caller.post_function(
      [promise = std::move(result), owned = std::move(value)]() mutable { promise.set_value(std::move(owned)); });
}

}  // namespace detail

// What `Function` returns, or what its Task does. It must not be void.
template <typename Function>
using CallResult = typename detail::AwaitedType<std::invoke_result_t<Function&>>::Type;

// Awaited on `caller`. Calls `function` on `target`, awaits the Task that it returns, if any, and returns the result.
// Calls start in the order in which their tasks started. A call continues if its caller is cancelled, so `function`
// must own what it uses or outlive `target`, and must bound its own waiting. It is destroyed on `target`.
template <typename Function, typename T = CallResult<Function>>
Task<T> call_on_loop(Loop& caller, Loop& target, Function function) {
  const Promise<T> result;
  target.post_function([&, result, owned = std::move(function)]() mutable {
    if constexpr (std::is_same_v<T, std::invoke_result_t<Function&>>) {
      detail::return_to_loop(caller, std::move(result), owned());
    } else {
      target.get_detached_tasks().spawn_task(
          [&caller, promise = std::move(result), start = std::move(owned)]() mutable -> Task<void> {
            T value = co_await start();
            detail::return_to_loop(caller, std::move(promise), std::move(value));
          });
    }
  });
  co_return co_await result.take_value();
}

}  // namespace paldera
