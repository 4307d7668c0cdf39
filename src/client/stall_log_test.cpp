#include "client/stall_log.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

constexpr TimePoint kStartTime{1h};

TEST(StallLog, DividesStallBetweenAdmissionAndShardAndNamesLastFailure) {
  StallLog log;
  log.begin_wait(kStartTime);
  log.record_shard_request(kStartTime - 1s, Duration::max(), {}, kStartTime + 1s);
  log.record_failure({ErrorCode::kTimeout, "first"});
  log.record_failure({ErrorCode::kTimeout, "append not acknowledged by p07"});
  log.record_shard_request(kStartTime + 2s, 500ms, kStartTime + 2100ms, kStartTime + 3200ms);
  EXPECT_EQ(log.end_wait(kStartTime + 3300ms, true),
            "3.3 s: 1.5 s in admission control, 0.7 s in other requests to the shard, 2 failed attempts; the last: "
            "append not acknowledged by p07");
}

TEST(StallLog, ProgressRestartsTheWaitOfOlderRows) {
  StallLog log;
  log.begin_wait(kStartTime);
  EXPECT_EQ(log.end_wait(kStartTime + 1500ms, true), std::nullopt);
  log.begin_wait(kStartTime);
  EXPECT_EQ(log.end_wait(kStartTime + 3s, true), std::nullopt);
  EXPECT_EQ(log.get_report_time(), kNoDeadline);
}

TEST(StallLog, WaitingForAnotherDatasetOfTheBeamlineIsNoStall) {
  StallLog log;
  log.begin_wait(kStartTime);
  log.record_shard_request(kStartTime, Duration::max(), kStartTime + 1700ms, kStartTime + 2s);
  EXPECT_EQ(log.end_wait(kStartTime + 3s, true), std::nullopt);
}

TEST(StallLog, ReportsOngoingStallAtDoublingAges) {
  StallLog log;
  log.begin_wait(kStartTime);
  EXPECT_EQ(log.take_ongoing_report(kStartTime + 3s), std::nullopt);
  EXPECT_NE(log.take_ongoing_report(kStartTime + 4s), std::nullopt);
  EXPECT_EQ(log.get_report_time(), kStartTime + 8s);
}

}  // namespace
}  // namespace paldera
