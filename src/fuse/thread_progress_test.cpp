#include "fuse/thread_progress.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr ThreadProgress kBefore{.time = TimePoint(10s), .sleep_count = 5, .cpu_time = 1s};

TEST(ThreadProgress, ThreadThatDoesNotRunHasNotAppliedItsReply) {
  EXPECT_FALSE(has_applied_reply(kBefore, {.time = TimePoint(100s), .sleep_count = 5, .cpu_time = 1001ms}));
}

TEST(ThreadProgress, ThreadThatSleepsComputesOrEndsHasAppliedItsReply) {
  EXPECT_TRUE(has_applied_reply(kBefore, {.time = TimePoint(10s), .sleep_count = 6, .cpu_time = 1s}));
  EXPECT_TRUE(has_applied_reply(kBefore, {.time = TimePoint(11s), .sleep_count = 5, .cpu_time = 2s}));
  EXPECT_TRUE(has_applied_reply(kBefore, {.time = TimePoint(10s)}));
}

TEST(ThreadProgress, WaitEndsAfterATimeoutWithoutAccounting) {
  const ThreadProgress before{.time = TimePoint(10s), .sleep_count = 5};
  EXPECT_FALSE(has_applied_reply(before, before));
  EXPECT_TRUE(has_applied_reply(before, {.time = TimePoint(11s), .sleep_count = 5}));
}

}  // namespace
}  // namespace paldera::mount
