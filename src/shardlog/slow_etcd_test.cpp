// What the latency and the outages of etcd cost a shard.
#include <gmock/gmock.h>

#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

// Server 1 leads, and server 3 holds a chunk of the open log segment.
class SlowEtcdTest : public testing::Test {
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

TEST_F(SlowEtcdTest, ConflictWithAnEarlierAttemptKeepsTheLeadership) {
  const std::shared_ptr<ShardLeader> leader = require_value(site_.find_leader(1));
  const std::int64_t revision = site_.etcd.revision;
  site_.etcd.latency = 2s;
  site_.crash_server(3);
  site_.world.run_for(100ms);
  site_.etcd.has_quorum = false;
  ASSERT_TRUE(site_.world.run_until([&] { return site_.etcd.revision > revision; }, 1s));
  site_.etcd.has_quorum = true;
  site_.etcd.latency = {};
  site_.world.run_for(2s);
  EXPECT_TRUE(leader->is_active());
}

class EtcdLatencyTest : public SlowEtcdTest, public testing::WithParamInterface<Duration> {};

TEST_P(EtcdLatencyTest, ReplacingALostChunkTakesOneRoundTripForEachSwap) {
  site_.etcd.latency = GetParam();
  site_.crash_server(3);
  site_.world.run_for(10s);
  const Duration latency = site_.take_longest_latency();
  RecordProperty("longest_latency_ms", static_cast<int>(latency / 1ms));
  EXPECT_LT(latency, 2 * GetParam() + 50ms);
}

INSTANTIATE_TEST_SUITE_P(Latencies, EtcdLatencyTest, testing::Values(100ms, 150ms, 300ms, 600ms),
                         [](const testing::TestParamInfo<Duration>& parameter) {
                           return fmt::format("{}ms", parameter.param / 1ms);
                         });

}  // namespace
}  // namespace paldera::shardlog
