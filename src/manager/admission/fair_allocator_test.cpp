#include "manager/admission/fair_allocator.h"

#include <gtest/gtest.h>

#include <vector>

#include "manager/admission/tier_levels.h"
#include "support/server_fixture.h"
#include "support/test_racks.h"

namespace paldera {
namespace {

TEST(FairRate, SatisfiesSmallDemandsAndSplitsTheRestByWeight) {
  EXPECT_DOUBLE_EQ(compute_fair_rate(28, std::vector<WeightedDemand>{{kUnlimitedRate, 2}, {1, 1}, {20, 1}}), 9);
  EXPECT_DOUBLE_EQ(compute_fair_rate(28, std::vector<WeightedDemand>{{3, 1}, {1, 1}}), 27);
  EXPECT_DOUBLE_EQ(compute_fair_rate(28, {}), 28);
}

TEST(TierGovernor, RateFallsMonotonicallyThroughTheFreeingRate) {
  TimePoint now{};
  TierGovernor governor(kFlashPolicy, now);
  for (int step = 0; step < 1000; ++step) governor.record_freed_bytes(280e3, 280e3, now += 10ms);
  double previous_rate = kUnlimitedRate;
  for (int percent = 0; percent <= 100; ++percent) {
    governor.update_usage({percent / 100.0, 2.4e9}, 0, now);
    EXPECT_LE(governor.get_permitted_rate(), previous_rate);
    previous_rate = governor.get_permitted_rate();
    EXPECT_EQ(previous_rate == kUnlimitedRate, percent <= 60);
    EXPECT_EQ(previous_rate > 28.1e6, percent < 80);
    EXPECT_FALSE(governor.is_refusing());
  }
  governor.update_usage({0.9, 2.4e9}, 0, now + 25s);
  EXPECT_TRUE(governor.is_refusing());
}

TEST(TierGovernor, DoesNotPaceWhileFlashHoldsMostlyOpenChunks) {
  TierGovernor governor(kFlashPolicy, TimePoint{});
  governor.update_usage({0.85, 1e9, 0.75}, 0, TimePoint{});
  EXPECT_EQ(governor.get_permitted_rate(), kUnlimitedRate);
  governor.update_usage({0.85, 1e9, 0.4}, 0, TimePoint{} + 10s);
  EXPECT_LT(governor.get_permitted_rate(), 1e6);
}

TEST(TierGovernor, GivesThreePercentToWritersAfterSuddenFillButNotAfterManagerChange) {
  TierGovernor governor(kFlashPolicy, TimePoint{});
  governor.update_usage({0.85, 1e9}, 0, TimePoint{});
  EXPECT_LT(governor.get_permitted_rate(), 0.2e6);
  governor.update_usage({0.1, 1e9}, 0, TimePoint{});
  double permitted_bytes = 0;
  for (Duration time = 100ms; time <= 20s; time += 100ms) {
    governor.update_usage({0.85, 1e9}, 0, TimePoint{} + time);
    permitted_bytes += 0.1 * governor.get_permitted_rate();
  }
  EXPECT_NEAR(permitted_bytes, 30e6, 1e6);
}

TEST(RateDivision, ServesGuaranteesInUseFirstAndLeavesSomeRateToOthers) {
  const WeightedDemand greedy{kUnlimitedRate};
  const WeightedDemand guaranteed{kUnlimitedRate, 1, 60};
  EXPECT_DOUBLE_EQ(divide_rate(100, 100, {greedy, guaranteed}).compute_share(guaranteed), 80);
  EXPECT_DOUBLE_EQ(divide_rate(100, 100, {greedy, {10, 1, 60}}).compute_share(greedy), 90);
  EXPECT_DOUBLE_EQ(divide_rate(40, 40, {greedy, guaranteed}).compute_share(guaranteed), 39);
  EXPECT_NEAR(divide_rate(40, 40, {greedy, guaranteed}).compute_share(greedy), 1, 1e-9);
}

TEST(RateDivision, KeepsGuaranteesWhileTheLevelOfATierIsLowered) {
  const WeightedDemand greedy{kUnlimitedRate};
  const WeightedDemand guaranteed{70, 1, 70};
  const RateDivision division = divide_rate(50, 100, {greedy, guaranteed});
  EXPECT_GE(division.compute_share(guaranteed), 70);
  EXPECT_NEAR(division.compute_share(greedy), 2.5, 1e-9);
}

std::vector<TierSpace> make_empty_spaces(std::uint32_t server_count) {
  std::vector<TierSpace> spaces;
  for (std::uint32_t id = 1; id <= server_count; ++id)
    spaces.push_back({.total_bytes = 100, .server_id = ServerId{id}});
  return spaces;
}

TEST(SiteUsage, LevelIsHighWhenTooFewServersHaveRoom) {
  const ClusterView view(make_test_cluster_map(8));
  std::vector<TierSpace> spaces = make_empty_spaces(8);
  spaces[0].used_bytes = spaces[1].used_bytes = 100;
  EXPECT_DOUBLE_EQ(compute_site_usage(spaces, view).level, 0.25);
  spaces[2].used_bytes = 90;
  EXPECT_DOUBLE_EQ(compute_site_usage(spaces, view).level, 0.9);
}

TEST(SiteUsage, LevelIsHighWhenAHostThatEverySegmentNeedsIsFull) {
  pb::ClusterMap map = make_test_cluster_map(12);
  assign_server_groups(*map.mutable_settings()->mutable_hosts(), 12, 2);
  const ClusterView view(map);
  std::vector<TierSpace> spaces = make_empty_spaces(12);
  spaces[0].used_bytes = spaces[2].used_bytes = spaces[4].used_bytes = 100;
  EXPECT_DOUBLE_EQ(compute_site_usage(spaces, view).level, 0.25);
  spaces[1].used_bytes = 90;
  EXPECT_DOUBLE_EQ(compute_site_usage(spaces, view).level, 0.9);
}

}  // namespace
}  // namespace paldera
