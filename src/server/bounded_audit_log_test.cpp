#include "server/bounded_audit_log.h"

#include <gtest/gtest.h>

#include "support/simulated_world.h"

namespace paldera {
namespace {

struct RecordingAuditLog final : AuditLog {
  Task<void> append_lines(std::string lines) override {
    while (is_hung) co_await resumed.wait();
    text += lines;
  }

  bool is_hung = false;
  Condition resumed;
  std::string text;
};

TEST(BoundedAuditLog, WaitsOnceForAHungLogAndLosesNoRecord) {
  SimulatedWorld world;
  RecordingAuditLog file_log;
  RecordingAuditLog fallback_log;
  BoundedAuditLog log(world.get_clock(), file_log, fallback_log, 5s);
  world.run_task(log.append_lines("a"));
  file_log.is_hung = true;
  const TimePoint start_time = world.get_clock().get_time();
  world.run_task(log.append_lines("b"));
  world.run_task(log.append_lines("c"));
  EXPECT_LT(world.get_clock().get_time() - start_time, 6s);

  file_log.is_hung = false;
  world.run_task([&]() -> Task<void> {
    file_log.resumed.notify_all();
    co_await world.get_clock().sleep_for(1s);
    co_await log.append_lines("d");
  }());
  EXPECT_EQ(file_log.text, "abcd");
  EXPECT_EQ(fallback_log.text, "bc");
}

}  // namespace
}  // namespace paldera
