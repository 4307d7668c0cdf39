// The contract of I/O loops, for real threads and for simulated loops.
#include "io/io_loops.h"

#include <gmock/gmock.h>

#include "io/event_loop.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/reserved_address.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

constexpr std::size_t kLoopCount = 3;

Task<void> check_work_distribution(Runtime runtime) {
  const auto get_tag = [](Loop& /*loop*/, LoopTag tag) { return tag; };
  EXPECT_EQ(co_await runtime.io_loops.run_on_chosen_loop({kLargeFrameBytes - 1}, get_tag), kNoLoopTag);
  EXPECT_EQ(co_await runtime.io_loops.run_on_chosen_loop({kMiB, LoopTag{2}}, get_tag), LoopTag{2});
  std::vector<Task<LoopTag>> calls;
  for (std::size_t index = 0; index < kLoopCount; ++index)
    calls.push_back(runtime.io_loops.run_on_chosen_loop({kMiB}, get_tag));
  EXPECT_THAT(co_await wait_for_all(std::move(calls)),
              testing::UnorderedElementsAre(LoopTag{1}, LoopTag{2}, LoopTag{3}));
}

Task<void> check_cancelled_call_completes(Runtime runtime) {
  Loop& target = runtime.io_loops.get_loop(0);
  const auto is_complete = std::make_shared<bool>();
  const auto complete_later = [&target, is_complete]() -> Task<Status> {
    co_await target.get_runtime().clock.sleep_for(20ms);
    *is_complete = true;
    co_return Status{};
  };
  std::ignore = co_await run_with_deadline(runtime.clock, runtime.clock.get_deadline(1ms),
                                           call_on_loop(runtime.loop, target, complete_later));
  while (!co_await call_on_loop(runtime.loop, target, [is_complete] { return *is_complete; }))
    co_await runtime.clock.sleep_for(1ms);
}

// The frames exceed the read-ahead of a connection, both singly and together.
Task<void> check_offloaded_connection(Runtime runtime, std::string address) {
  const auto listener = require_value(runtime.transport.open_listener(address, {}));
  auto client = require_value(co_await runtime.transport.open_connection(address, {}));
  auto server = require_value(co_await listener->accept_connection());
  client->send_frame("before the move", {});
  client = co_await runtime.io_loops.offload_connection(std::move(client), [](Connection&, Frame&) {});
  server = co_await runtime.io_loops.offload_connection(
      std::move(server), [](Connection&, Frame& frame) { frame.payload_checksums = {frame.payload.size()}; });
  EXPECT_EQ(require_value(co_await server->receive_frame(kKiB)).header.as_string_view(), "before the move");

  const Buffer bytes = Buffer::copy_from(SeededRandom(1).generate_bytes(ReadAheadBudget::kConnectionBytes + kMiB));
  std::vector<std::size_t> sizes{0, 1, bytes.size()};
  sizes.resize(30, kMiB + 1);
  for (const std::size_t size : sizes) client->send_frame(std::to_string(size), {bytes.get_slice(0, size)});
  co_await runtime.clock.sleep_for(50ms);
  for (const std::size_t size : sizes) {
    EXPECT_EQ(require_value(co_await server->peek_frame_sizes()).payload_size, size);
    const Frame frame = require_value(co_await server->receive_frame(kMaxFramePayloadBytes));
    EXPECT_EQ(frame.header.as_string_view(), std::to_string(size));
    EXPECT_TRUE(frame.payload.as_string_view() == bytes.get_slice(0, size).as_string_view());
    EXPECT_THAT(frame.payload_checksums, testing::ElementsAre(size));
    EXPECT_NE(frame.payload.get_loop_tag(), kNoLoopTag);
  }
  while (client->get_queued_bytes() > 0) co_await runtime.clock.sleep_for(1ms);

  client->send_frame("too large", {});
  EXPECT_TRUE(has_error(co_await server->receive_frame(8), ErrorCode::kLimitExceeded));
  server->send_frame("last", {});
  server.reset();
  EXPECT_EQ(require_value(co_await client->receive_frame(kKiB)).header.as_string_view(), "last");
  EXPECT_TRUE(has_error(co_await client->receive_frame(kKiB), ErrorCode::kUnavailable));
}

Task<void> check_contract(Runtime runtime, std::string address) {
  co_await check_work_distribution(runtime);
  co_await check_cancelled_call_completes(runtime);
  co_await check_offloaded_connection(runtime, std::move(address));
  co_await runtime.io_loops.wait_for_each_loop();
}

TEST(IoLoopsContract, HoldsForThreads) {
  const auto loop = EventLoop::create();
  const ReservedAddress reservation(*loop);
  loop->start_io_loops(kLoopCount);
  run_bounded_task(*loop, check_contract(loop->get_runtime(), reservation.get_address()));
}

TEST(IoLoopsContract, HoldsForSimulatedLoops) {
  SimulatedWorld world;
  SimulatedHost& host = world.get_host("host");
  host.add_io_loops(kLoopCount);
  world.run_task(check_contract(host.get_runtime(), "host:1"));
}

TEST(IoLoops, WaitDoesNotCompleteWhileOneLoopHangs) {
  SimulatedWorld world;
  SimulatedHost& host = world.get_host("host");
  host.add_io_loops(kLoopCount);
  host.get_loops().back().get_clock().set_paused(true);
  TaskGroup wait;
  wait.spawn_task(host.get_runtime().io_loops.wait_for_each_loop());
  world.run_for(1min);
  EXPECT_EQ(wait.get_task_count(), 1);
  host.get_loops().back().get_clock().set_paused(false);
  world.run_for(1ms);
  EXPECT_EQ(wait.get_task_count(), 0);
}

}  // namespace
}  // namespace paldera
