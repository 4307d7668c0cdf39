#include "metadata/service/read_scheduler.h"

#include <gmock/gmock.h>

#include "metadata/service/follower_pacer.h"

namespace paldera::metadata {
namespace {

using testing::ElementsAre;
using Position = ReadScheduler::Position;

constexpr Duration kBudget = ReadScheduler::kMinClassBudget;

// Time advances only by the work that a test declares. Like the event loop, it fires timers only when it polls.
class WorkClock final : public Clock {
 public:
  TimePoint get_time() const override { return time_; }
  WallTime get_wall_time() const override { return {}; }
  TimerId start_timer(TimePoint expiry, std::function<void()> callback) override {
    return timers_.emplace(TimerId{expiry, next_serial_++}, std::move(callback)).first->first;
  }
  void cancel_timer(TimerId timer_id) override { timers_.erase(timer_id); }

  void advance_time(Duration duration) { time_ += duration; }
  void fire_timers() {
    while (!timers_.empty() && timers_.begin()->first.expiry <= time_) timers_.extract(timers_.begin()).mapped()();
  }

 private:
  TimePoint time_{1h};
  std::uint64_t next_serial_ = 0;
  std::map<TimerId, std::function<void()>> timers_;
};

class ReadSchedulerTest : public testing::Test {
 protected:
  // Each turn takes `turn_duration` and records `access_key`.
  Task<void> run_read(ReadClass read_class, std::string access_key, Duration turn_duration) {
    co_await scheduler_.wait_for_turn(read_class, access_key);
    clock_.advance_time(turn_duration);
    turns_.push_back(access_key);
  }

  void start_reads(int count, ReadClass read_class, const std::string& access_key, Duration turn_duration) {
    for (int index = 0; index < count; ++index) reads_.spawn_task(run_read(read_class, access_key, turn_duration));
  }

  // Returns the turns between a poll of the loop and the next one.
  std::vector<std::string> run_until_poll() {
    clock_.fire_timers();
    while (run_ready_tasks()) {
    }
    return std::exchange(turns_, {});
  }

  WorkClock clock_;
  ReadScheduler scheduler_{clock_};
  std::vector<std::string> turns_;
  TaskGroup reads_;
};

TEST_F(ReadSchedulerTest, LoopPollsAfterOneBudgetHoweverManyReadsWait) {
  start_reads(10'000, ReadClass::kScan, "CROWD", kBudget / 2);
  for (int round = 0; round < 5000; ++round) ASSERT_THAT(run_until_poll(), ElementsAre("CROWD", "CROWD"));
  EXPECT_FALSE(scheduler_.has_waiting_reads(ReadClass::kScan));
}

TEST_F(ReadSchedulerTest, ReadOfIdleLoopDoesNotWaitForPoll) {
  for (int index = 0; index < 3; ++index) {
    start_reads(1, ReadClass::kScan, "READER", 100 * kBudget);
    while (run_ready_tasks()) {
    }
  }
  EXPECT_EQ(turns_.size(), 3);
}

TEST_F(ReadSchedulerTest, TasksThatTurnsWakeRunAfterTheRound) {
  for (int index = 0; index < 2; ++index) {
    reads_.spawn_task([this]() -> Task<void> {
      co_await run_read(ReadClass::kLookup, "READER", 1us);
      co_await yield_execution();
      turns_.emplace_back("send");
    });
  }
  EXPECT_THAT(run_until_poll(), ElementsAre("READER", "READER", "send", "send"));
}

TEST_F(ReadSchedulerTest, KeysOfOneClassAlternate) {
  start_reads(1000, ReadClass::kScan, "CROWD", kBudget / 6 + 1ns);
  start_reads(2, ReadClass::kScan, "VISITOR", kBudget / 6 + 1ns);
  EXPECT_THAT(run_until_poll(), ElementsAre("CROWD", "VISITOR", "CROWD", "VISITOR", "CROWD", "CROWD"));
}

TEST_F(ReadSchedulerTest, LookupOfWriterIsFirstInNextRoundBesideAnyCrowd) {
  scheduler_.record_ingest();
  for (int index = 0; index < 1000; ++index) {
    start_reads(1, ReadClass::kLookup, fmt::format("LOOKUP{}", index), kBudget);
    start_reads(1, ReadClass::kScan, "WRITER", kBudget);
  }
  EXPECT_THAT(run_until_poll(), ElementsAre("LOOKUP0", "WRITER"));
  start_reads(1, ReadClass::kWriterLookup, "WRITER", 1us);
  EXPECT_THAT(run_until_poll(), ElementsAre("WRITER", "LOOKUP1", "WRITER"));
}

TEST_F(ReadSchedulerTest, LookupsHaveMaximumBudgetOnlyWithoutIngest) {
  constexpr std::size_t kMaxTurnCount = ReadScheduler::kMaxClassBudget / kBudget;
  for (const ReadClass read_class : {ReadClass::kWriterLookup, ReadClass::kLookup}) {
    start_reads(2 * kMaxTurnCount + 1, read_class, "CROWD", kBudget);
    EXPECT_EQ(run_until_poll().size(), kMaxTurnCount);
    scheduler_.record_ingest();
    EXPECT_EQ(run_until_poll().size(), 1);
    clock_.advance_time(ReadScheduler::kIngestIdleTimeout);
    EXPECT_EQ(run_until_poll().size(), kMaxTurnCount);
  }
}

TEST_F(ReadSchedulerTest, ReadsKeepBoundedShareOfSaturatedLoop) {
  start_reads(1000, ReadClass::kScan, "CROWD", kBudget);
  EXPECT_EQ(run_until_poll().size(), 1);
  clock_.advance_time(40 * kBudget);
  EXPECT_EQ(run_until_poll().size(), 10);
  clock_.advance_time(1min);
  EXPECT_EQ(run_until_poll().size(), ReadScheduler::kMaxClassBudget / kBudget);
  EXPECT_EQ(run_until_poll().size(), 1);
}

TEST_F(ReadSchedulerTest, ContinuationPrecedesOtherReadsOfItsKeyOnly) {
  reads_.spawn_task([this]() -> Task<void> {
    for (const Position position : {Position::kBack, Position::kFront}) {
      co_await scheduler_.wait_for_turn(ReadClass::kScan, "CROWD", position);
      turns_.emplace_back("page");
    }
  });
  start_reads(1, ReadClass::kScan, "CROWD", 0ns);
  start_reads(1, ReadClass::kScan, "VISITOR", 0ns);
  EXPECT_THAT(run_until_poll(), ElementsAre("page", "VISITOR", "page", "CROWD"));
}

TEST_F(ReadSchedulerTest, CancelledReadsGetNoTurn) {
  start_reads(10, ReadClass::kScan, "CANCELLED", kBudget);
  EXPECT_EQ(run_until_poll().size(), 1);
  reads_.cancel_tasks();
  start_reads(1, ReadClass::kScan, "READER", kBudget);
  EXPECT_THAT(run_until_poll(), ElementsAre("READER"));
  EXPECT_FALSE(scheduler_.has_waiting_reads(ReadClass::kScan));
}

// Returns the time between two responses to `follower_count` followers.
Duration measure_response_interval(int follower_count, FollowerPacer& pacer) {
  const auto follower = pacer.add_follower();
  if (follower_count > 1) return measure_response_interval(follower_count - 1, pacer);
  const TimePoint first_time = pacer.reserve_response_time(TimePoint{1h});
  return pacer.reserve_response_time(TimePoint{1h}) - first_time;
}

TEST(FollowerPacerTest, RoundGrowsWithLargeFollowerCounts) {
  FollowerPacer pacer;
  EXPECT_EQ(100 * measure_response_interval(100, pacer), 40ms);
  EXPECT_EQ(1000 * measure_response_interval(1000, pacer), 80ms);
}

}  // namespace
}  // namespace paldera::metadata
