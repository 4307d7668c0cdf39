#include "fuse/operation_tracker.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

TEST(OperationTrackerTest, WaitsOnlyForEarlierOperationsOfItsScope) {
  OperationTracker tracker;
  tracker.begin_operation("a");
  const std::uint64_t first_serial = tracker.begin_operation("b");
  const std::uint64_t second_serial = tracker.begin_operation("b");
  tracker.begin_operation("c");
  int call_count = 0;
  tracker.run_after_operations("b", tracker.get_last_serial(), [&] { ++call_count; });
  tracker.begin_operation("b");
  tracker.end_operation("b", second_serial);
  EXPECT_EQ(call_count, 0);
  tracker.end_operation("b", first_serial);
  EXPECT_EQ(call_count, 1);
  tracker.run_after_operations("b", second_serial, [&] { ++call_count; });
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace paldera::mount
