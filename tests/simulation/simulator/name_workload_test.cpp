#include "simulation/simulator/name_workload.h"

#include <gmock/gmock.h>

#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class NameWorkloadTest : public ReplicationFixture, public testing::WithParamInterface<int> {};

// The seeded scenarios cut the WAN only now and then. Here half of the changes are made during a cut.
TEST_P(NameWorkloadTest, NorthNeverContradictsThePrimary) {
  HistoryModel model;
  NameWorkload workload(*primary_, *north_, model, GetParam());
  for (int step = 0; step < 1500 && model.get_violations().empty(); ++step) {
    if (step % 20 == 10) {
      wait_until_remote_safe("/");
      cluster_.set_wan_cut(true);
    } else if (step % 20 == 0) {
      cluster_.set_wan_cut(false);
    }
    run_task(workload.run_operation());
  }
  EXPECT_THAT(model.get_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, NameWorkloadTest, testing::Range(1, 5));

}  // namespace
}  // namespace paldera
