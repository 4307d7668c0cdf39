#include "manager/health_tracker.h"

#include <gtest/gtest.h>

#include <set>

namespace paldera {
namespace {

class HealthTrackerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kServerCount = 8;

  HealthTrackerTest() {
    for (std::uint32_t id = 1; id <= kServerCount; ++id) tracker_.add_server(ServerId{id}, pb::SERVER_STATE_UP, now_);
  }

  void advance_time(Duration duration, const std::set<std::uint32_t>& silent_ids = {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 100ms;
      for (std::uint32_t id = 1; id <= kServerCount; ++id) {
        if (!silent_ids.contains(id))
          tracker_.record_heartbeat(ServerId{id}, {id, true, unreachable_reports_[id]}, now_);
      }
      tracker_.update_states(now_, 500ms);
    }
  }
  bool is_down(std::uint32_t id) const { return tracker_.get_state(ServerId{id}) == pb::SERVER_STATE_DOWN; }

  TimePoint now_{};
  HealthTracker tracker_;
  std::map<std::uint32_t, std::vector<ServerId>> unreachable_reports_;
};

TEST_F(HealthTrackerTest, SilentServerIsDownAfterTwoFailureTimeouts) {
  advance_time(1s, {3});
  EXPECT_FALSE(is_down(3));
  advance_time(600ms, {3});
  EXPECT_EQ(tracker_.get_down_duration(ServerId{3}, now_), 500ms);
  advance_time(100ms);
  EXPECT_FALSE(is_down(3));
}

TEST_F(HealthTrackerTest, PauseOfTheManagerIsNotSilence) {
  advance_time(1s);
  now_ += 20s;
  advance_time(500ms, {3});
  EXPECT_FALSE(is_down(3));
}

TEST_F(HealthTrackerTest, SilenceOfMostServersTakesLonger) {
  advance_time(4s, {2, 3, 4, 5, 6});
  EXPECT_FALSE(is_down(3));
  advance_time(2s, {2, 3, 4, 5, 6});
  EXPECT_TRUE(is_down(3));
}

TEST_F(HealthTrackerTest, FlappingServerStaysDownUntilStable) {
  for (int round = 0; round < 2; ++round) {
    advance_time(300ms);
    advance_time(2s, {3});
  }
  for (int round = 0; round < 10; ++round) {
    advance_time(300ms);
    EXPECT_TRUE(is_down(3));
    advance_time(2s, {3});
  }
  advance_time(9s);
  EXPECT_FALSE(is_down(3));
}

TEST_F(HealthTrackerTest, ReportsFromBeforeARestartDoNotMarkServerDown) {
  tracker_.record_heartbeat(ServerId{8}, {100, true}, now_);
  unreachable_reports_[1] = unreachable_reports_[2] = unreachable_reports_[3] = {ServerId{8}};
  advance_time(2s, {8});
  advance_time(800ms);
  EXPECT_FALSE(is_down(8));
  advance_time(500ms);
  EXPECT_TRUE(is_down(8));
}

TEST_F(HealthTrackerTest, ThreeUnreachableReportsMarkServerDown) {
  unreachable_reports_[1] = unreachable_reports_[2] = {ServerId{8}};
  advance_time(1s);
  EXPECT_FALSE(is_down(8));
  unreachable_reports_[3] = {ServerId{8}};
  advance_time(100ms);
  EXPECT_TRUE(is_down(8));
}

TEST(HealthTrackerOfLargeSite, WaitsForServersWhileOthersKeepArriving) {
  constexpr std::uint32_t kServerCount = 500;
  HealthTracker tracker;
  TimePoint now{};
  for (std::uint32_t id = 1; id <= kServerCount; ++id) {
    tracker.add_server(ServerId{id}, pb::SERVER_STATE_RECONCILING, now + 6800ms);
  }
  // One server joins every 100 ms. The last one never does.
  for (std::uint32_t step = 1; step < kServerCount + 100; ++step) {
    now += 100ms;
    for (std::uint32_t id = 1; id <= std::min(step, kServerCount - 1); ++id) {
      tracker.record_heartbeat(ServerId{id}, {id, true}, now);
    }
    tracker.update_states(now, 500ms);
    ASSERT_NE(tracker.get_state(ServerId{kServerCount - 1}), pb::SERVER_STATE_DOWN) << "step=" << step;
  }
  EXPECT_EQ(tracker.get_state(ServerId{kServerCount}), pb::SERVER_STATE_DOWN);
}

}  // namespace
}  // namespace paldera
