#include "io/event_loop.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <boost/asio/steady_timer.hpp>
#include <thread>

#include "base/scope_exit.h"
#include "base/task_group.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

constexpr Duration kTestTimeout = 20s;

Task<void> sleep_and_block_thread(Clock& clock, Duration sleep_time, Duration blocking_time) {
  co_await clock.sleep_for(sleep_time);
  std::this_thread::sleep_for(blocking_time);
}

TEST(EventLoop, WakesForTimersAfterOneExpiredAtTheEndOfThePreviousTask) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  Clock& clock = loop->get_runtime().clock;
  // Ends the wait of a loop that has no wake time.
  boost::asio::steady_timer watchdog(loop->get_io_context(), kTestTimeout);
  watchdog.async_wait([](const boost::system::error_code& /*error*/) {});
  TaskGroup background_tasks;
  background_tasks.spawn_task(clock.sleep_for(50ms));

  loop->run_task(sleep_and_block_thread(clock, 1ms, 100ms));
  loop->run_task(clock.sleep_for(1ms));

  EXPECT_LT(clock.get_time(), watchdog.expiry());
}

// While the result exists, no thread can be started, because the default stack exceeds the address space.
auto refuse_new_threads() {
  const auto set_default_stack_size = [](std::size_t size_bytes) {
    pthread_attr_t attributes;
    pthread_getattr_default_np(&attributes);
    std::size_t previous_bytes = 0;
    pthread_attr_getstacksize(&attributes, &previous_bytes);
    pthread_attr_setstacksize(&attributes, size_bytes);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
    return previous_bytes;
  };
  return ScopeExit(
      [=, previous_bytes = set_default_stack_size(1ULL << 60)] { set_default_stack_size(previous_bytes); });
}

TEST(EventLoop, ContinuesWithoutIoThreadsThatCannotBeStarted) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const auto refusal = refuse_new_threads();

  loop->start_io_loops(2);

  EXPECT_EQ(loop->get_runtime().io_loops.get_loop_count(), 0U);
}

}  // namespace
}  // namespace paldera
