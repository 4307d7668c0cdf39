// What the latency and the outages of etcd cost a shard.
#include <gmock/gmock.h>

#include "shardlog/site_fixture_test.h"

namespace paldera::shardlog {
namespace {

// The parameter is the latency of etcd.
class SlowEtcdTest : public testing::TestWithParam<Duration> {
 protected:
  SlowEtcdTest() {
    site_.start_site();
    site_.start_load(2, 5ms);
    site_.world.run_for(200ms);
    site_.take_longest_latency();
  }
  void TearDown() override {
    site_.stop_load();
    site_.etcd.latency = {};
    site_.heal_site();
    EXPECT_EQ(site_.verify_site(), "");
  }

  SiteFixture site_{{}};
};

TEST_P(SlowEtcdTest, ReplacingALostChunkTakesOneRoundTripForEachSwap) {
  site_.etcd.latency = GetParam();
  site_.crash_server(3);
  site_.world.run_for(10s);
  const Duration latency = site_.take_longest_latency();
  RecordProperty("longest_latency_ms", static_cast<int>(latency / 1ms));
  EXPECT_LT(latency, 2 * GetParam() + 50ms);
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowEtcdTest, testing::Values(100ms, 150ms, 300ms, 600ms),
                         [](const testing::TestParamInfo<Duration>& parameter) {
                           return fmt::format("{}ms", parameter.param / 1ms);
                         });

}  // namespace
}  // namespace paldera::shardlog
