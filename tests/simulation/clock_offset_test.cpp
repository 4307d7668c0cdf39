#include <gmock/gmock.h>

#include "simulation/client_fixture.h"
#include "status/health.h"

namespace paldera {
namespace {

using ClockOffsetTest = ClientFixture;

TEST_F(ClockOffsetTest, HealthNamesAServerWhoseClockIsWrongByTwoHours) {
  const auto list_findings = [&] {
    world_.run_for(2s);
    std::vector<std::string> texts;
    for (const auto& finding : assess_health(require_value(cluster_.get_status(cluster_.get_primary()))).findings) {
      if (finding.condition->name == "clocks_differ") texts.push_back(finding.text);
    }
    return texts;
  };
  SimulatedHost& host = get_server(3).get_host();
  EXPECT_THAT(list_findings(), testing::IsEmpty());
  for (const Duration offset : {2h, -2h}) {
    host.get_clock().set_wall_clock_offset(offset);
    EXPECT_THAT(list_findings(), testing::Contains(testing::HasSubstr(host.get_name())));
  }
  host.get_clock().set_wall_clock_offset(1min);
  EXPECT_THAT(list_findings(), testing::IsEmpty());
}

}  // namespace
}  // namespace paldera
