#include "simulation/simulator/scenario.h"

#include <gmock/gmock.h>

namespace paldera {
namespace {

// One test for each seed, so that they run in different processes.
using ScenarioTest = testing::TestWithParam<std::uint64_t>;

TEST_P(ScenarioTest, EqualSeedsGiveEqualRuns) {
  const ScenarioReport first = run_scenario(GetParam());
  const ScenarioReport second = run_scenario(GetParam());
  EXPECT_THAT(first.violations, testing::IsEmpty());
  EXPECT_EQ(first.event_count, second.event_count);
  EXPECT_EQ(first.virtual_duration, second.virtual_duration);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Values(1, 2, 3, 4));

}  // namespace
}  // namespace paldera
