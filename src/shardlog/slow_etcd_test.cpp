// What the latency and the outages of etcd cost a shard.
#include <gmock/gmock.h>

#include "shardlog/shard_record.h"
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

// Fills a log segment of 8 MiB about once a second. Server 1 leads, and servers 1 to 4 hold the log.
class SegmentOverlapTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  SegmentOverlapTest() {
    site_.start_site();
    leader_ = require_value(site_.find_leader(1));
    site_.start_load(2, 5ms, 20'000);
    site_.world.run_for(100ms);
    site_.take_longest_latency();
  }
  void TearDown() override {
    site_.etcd.latency = {};
    site_.heal_site();
    EXPECT_EQ(site_.verify_site(), "");
  }

  // Returns between step 1 of a replacement and the start of its publication.
  void wait_for_step_1() {
    const auto has_raised_epoch = [&] { return site_.get_record().epoch() > get_open_epoch() + 1; };
    ASSERT_TRUE(site_.world.run_until(has_raised_epoch, 2s));
  }
  // Returns when etcd has stored a publication, of which the leader learns a second later.
  void wait_for_unconfirmed_publication() {
    wait_for_step_1();
    const std::uint64_t epoch = get_open_epoch();
    site_.etcd.latency = 2s;
    site_.world.run_for(20ms);
    site_.etcd.has_quorum = false;
    ASSERT_TRUE(site_.world.run_until([&] { return get_open_epoch() > epoch; }, 2s));
    site_.etcd.latency = {};
    site_.set_blocked(1, SiteFixture::kEtcd);
    site_.etcd.has_quorum = true;
  }
  std::uint64_t get_open_epoch() { return get_published_epoch(site_.get_record()); }
  void expect_progress(Duration duration) {
    const std::uint64_t count = site_.get_acknowledged_count(0);
    site_.world.run_for(duration);
    EXPECT_GT(site_.get_acknowledged_count(0), count);
  }

  SiteFixture site_{{.seed = GetParam(), .flash_bytes = 512 * kMiB}};
  std::shared_ptr<ShardLeader> leader_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SegmentOverlapTest, testing::Range<std::uint64_t>(0, 4));

TEST_P(SegmentOverlapTest, NoCommitWaitsForASlowEtcd) {
  site_.etcd.latency = 300ms;
  const std::uint64_t epoch = get_open_epoch();
  site_.world.run_for(5s);
  EXPECT_GE(get_open_epoch(), epoch + 4);
  const Duration latency = site_.take_longest_latency();
  RecordProperty("longest_latency_ms", static_cast<int>(latency / 1ms));
  EXPECT_LT(latency, 20ms);
}

TEST_P(SegmentOverlapTest, NoCommitWaitsForAnEtcdThatPausesBeforeThePublication) {
  wait_for_step_1();
  site_.etcd.pause_end_time = site_.world.get_clock().get_deadline(8s);
  site_.world.run_for(10s);
  const Duration latency = site_.take_longest_latency();
  RecordProperty("longest_latency_ms", static_cast<int>(latency / 1ms));
  EXPECT_LT(latency, 20ms);
  EXPECT_TRUE(leader_->is_active());
}

TEST_P(SegmentOverlapTest, TakeoverBeforeThePublicationFindsEveryCommit) {
  wait_for_step_1();
  site_.set_blocked(1, SiteFixture::kEtcd);
  expect_progress(300ms + GetParam() * 1ms);
  site_.crash_server(1, true);
  ASSERT_TRUE(site_.wait_for_leader(2));
  expect_progress(1s);
}

TEST_P(SegmentOverlapTest, TakeoverAfterAnUnconfirmedPublicationFindsEveryCommit) {
  wait_for_unconfirmed_publication();
  expect_progress(300ms + GetParam() * 1ms);
  site_.crash_server(1, true);
  expect_progress(2s);
}

TEST_P(SegmentOverlapTest, ChunkFailureDuringTheOverlapKeepsTheLeadership) {
  wait_for_step_1();
  site_.etcd.pause_end_time = site_.world.get_clock().get_deadline(500ms);
  site_.world.run_for(100ms);
  site_.crash_server(3);
  site_.world.run_for(500ms);
  expect_progress(100ms);
  EXPECT_TRUE(leader_->is_active());
}

TEST(EtcdOutageTest, LogGrowsBeyondItsLimit) {
  // The limit of each shard is 4 MiB, and all logs of a server may occupy 16 MiB.
  SiteFixture site({.shard_count = 8, .flash_bytes = 32 * kMiB});
  site.start_site();
  site.world.run_for(1s);
  site.etcd.has_quorum = false;
  for (int count = 0; count < 120; ++count) {
    ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 20ms, 100'000)))) << count;
    site.world.run_for(20ms);
  }
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

}  // namespace
}  // namespace paldera::shardlog
