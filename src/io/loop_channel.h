#pragma once

#include "io/loop.h"

namespace paldera {

// Carries one loop's calls to objects of another loop that are destroyed before that loop ends. Copies share their
// state. A default-constructed channel is for objects of the caller's own loop, and calls them directly.
class LoopChannel {
 public:
  LoopChannel() = default;
  LoopChannel(Loop& caller, Loop& target) : state_(std::make_shared<State>(caller, target)) {}

  bool is_direct() const { return state_ == nullptr; }

  // On the caller. As Loop::post_function().
  template <std::invocable Function>
  void post_function(Function function) const {
    if (is_direct()) return function();
    state_->target.post_function([state = state_, owned = std::move(function)]() mutable {
      if (!state->is_closed) owned();
    });
  }

  // On the caller. As call_on_loop(), but `function` only has to stay valid until close_channel().
  template <typename Function, typename T = CallResult<Function>>
  Task<T> call_function(Function function) const {
    if (is_direct()) return await_function<T>(std::move(function));
    return call_on_target<T>(std::move(function));
  }

  // On the target. Cancels the calls in progress and drops later ones. Their callers never resume.
  void close_channel() const {
    if (is_direct()) return;
    state_->is_closed = true;
    state_->calls.cancel_tasks();
  }

 private:
  struct State {
    Loop& caller;
    Loop& target;
    bool is_closed = false;
    TaskGroup calls;
  };

  template <typename T, typename Function>
  static Task<T> await_function(Function function) {
    if constexpr (std::is_same_v<T, std::invoke_result_t<Function&>>) {
      co_return function();
    } else {
      co_return co_await function();
    }
  }

  template <typename T, typename Function>
  static Task<void> answer_call(Loop& caller, Promise<T> result, Function function) {
    T value = co_await await_function<T>(std::move(function));
    detail::return_to_loop(caller, std::move(result), std::move(value));
  }

  template <typename T, typename Function>
  Task<T> call_on_target(Function function) const {
    const Promise<T> result;
    post_function([state = state_.get(), result, owned = std::move(function)]() mutable {
      state->calls.spawn_task(answer_call(state->caller, std::move(result), std::move(owned)));
    });
    co_return co_await result.take_value();
  }

  std::shared_ptr<State> state_;
};

}  // namespace paldera
