#include "bench/statistics.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

Operation make_write(std::string_view beamline, Duration due_offset, Duration end_offset) {
  const WallTime start_time(1000s);
  return {.path = fmt::format("/{}/run/scan/{}", beamline, due_offset.count()),
          .begin_time = start_time + due_offset + 1ms,
          .end_time = start_time + end_offset,
          .file = {.size = 100},
          .due_time = start_time + due_offset};
}

TEST(Statistics, MeasuresLatencyFromDueTime) {
  History history;
  for (int index = 1; index <= 200; ++index) history.push_back(make_write("a", index * 1s, index * (1s + 1ms)));
  const WriteStatistics writes = compute_statistics(history).total;
  EXPECT_EQ(writes.median_latency, 100ms);
  EXPECT_EQ(writes.p99_latency, 198ms);
  EXPECT_EQ(writes.max_stall, 200ms);  // Idle time is not a stall.
}

TEST(Statistics, EndsStallAtProgressOfSameBeamlineOnly) {
  History history = {make_write("a", 0s, 10s), make_write("a", 1s, 3s), make_write("b", 7s, 8s)};
  history[0].progress_times = {history[0].due_time + 5s};
  const HistoryStatistics statistics = compute_statistics(history);
  EXPECT_EQ(statistics.beamlines.at("a").max_stall, 5s);
  EXPECT_EQ(statistics.beamlines.at("b").max_stall, 1s);
  EXPECT_EQ(statistics.total.max_stall, 5s);
  const auto points = compute_time_series(history);
  EXPECT_EQ(points.at(0).max_stall, 3s);
  EXPECT_EQ(points.at(5).max_stall, 5s);
  EXPECT_EQ(points.at(5).begin_time, WallTime(1005s));
}

TEST(Statistics, CountsLastRowOfFileOnlyWithItsCommit) {
  History history = {make_write("a", 0s, 4s), make_write("a", 1600ms, 4s), make_write("a", 3s, 4s)};
  for (Operation& write : history) {
    write.close_time = write.due_time + 2ms;
    write.progress_times = {write.due_time + 5ms};
  }
  const WriteStatistics writes = compute_statistics(history).total;
  EXPECT_EQ(writes.max_stall, 4s);
  EXPECT_EQ(writes.max_close_wait, 3998ms);
}

TEST(Statistics, ReportsCloseWaitThatAnotherDatasetHides) {
  History history = {make_write("a", 0s, 4s), make_write("a", 1s, 1500ms), make_write("a", 2s, 3s)};
  history[0].close_time = history[0].due_time + 100ms;
  const WriteStatistics writes = compute_statistics(history).total;
  EXPECT_EQ(writes.max_stall, 1500ms);
  EXPECT_EQ(writes.max_close_wait, 3900ms);
}

TEST(Statistics, SeparatesLatencyWhileThrottled) {
  History history = {make_write("a", 0s, 1s), make_write("a", 4s, 9s), make_write("a", 10s, 12s)};
  history.push_back({.kind = OperationKind::kStatus, .end_time = WallTime(1006s), .status = StatusSample{"throttled"}});
  const HistoryStatistics statistics = compute_statistics(history);
  EXPECT_EQ(statistics.throttled.acknowledged_count, 1);
  EXPECT_EQ(statistics.throttled.p99_latency, 5s);
  EXPECT_EQ(statistics.unthrottled.p99_latency, 2s);
}

TEST(Statistics, DoesNotCountFailureAsProgress) {
  History history = {make_write("a", 0s, 4s), make_write("a", 3s, 6s)};
  history[0].error = Error{ErrorCode::kTimeout, "cause"};
  const WriteStatistics writes = compute_statistics(history).total;
  EXPECT_EQ(writes.max_stall, 6s);
  EXPECT_EQ(writes.error_count, 1);
}

TEST(Statistics, CountsUnsentWriteAsOfferedOnly) {
  History history = {make_write("a", 0s, 2500ms), make_write("a", 1s, 1s)};
  history[1].kind = OperationKind::kUnsentWrite;
  const WriteStatistics writes = compute_statistics(history).total;
  EXPECT_EQ(writes.offered_bytes, 200);
  EXPECT_EQ(writes.acknowledged_bytes, 100);
  const auto points = compute_time_series(history);
  EXPECT_EQ(points.at(1).offered_bytes, 100);
  EXPECT_EQ(points.at(1).acknowledged_bytes, 0);
  EXPECT_EQ(points.at(2).acknowledged_bytes, 100);
}

}  // namespace
}  // namespace paldera
