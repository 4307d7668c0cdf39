// A punctual site replaces a lagging server before the failure timeout, and an overloaded one does not.
#include <gmock/gmock.h>

#include "shardlog/site_fixture_test.h"

namespace paldera::shardlog {
namespace {

// Server 1 leads, and server 3 holds a chunk of the open log segment.
class LaggingServerTest : public testing::Test {
 protected:
  LaggingServerTest() {
    site_.start_site();
    site_.start_load(2, 5ms);
    site_.world.run_for(200ms);
    site_.take_longest_latency();
  }
  void TearDown() override {
    site_.stop_load();
    site_.heal_site();
    EXPECT_EQ(site_.verify_site(), "");
  }

  void pause_servers(const std::vector<int>& servers, Duration duration) {
    for (const int server : servers) site_.set_paused(server, true);
    site_.world.run_for(duration);
    for (const int server : servers) site_.set_paused(server, false);
    site_.world.run_for(200ms);
  }

  SiteFixture site_{{}};
};

TEST_F(LaggingServerTest, LogMovesOffAServerWithinHalfOfTheFailureTimeout) {
  pause_servers({3}, 1s);
  EXPECT_LT(site_.take_longest_latency(), 250ms);
}

TEST_F(LaggingServerTest, CommitsResumeWithTheServerWhileEtcdIsDown) {
  site_.etcd.has_quorum = false;
  pause_servers({3}, 300ms);
  const std::uint64_t count = site_.get_acknowledged_count(0);
  site_.world.run_for(100ms);
  EXPECT_GT(site_.get_acknowledged_count(0), count);
  EXPECT_LT(site_.take_longest_latency(), 310ms);
  site_.etcd.has_quorum = true;
}

TEST_F(LaggingServerTest, LeaderIsReplacedBeforeTheFailureTimeout) {
  pause_servers({1}, 390ms);
  EXPECT_NE(site_.get_record().leader_id(), 1);
}

TEST_F(LaggingServerTest, LeaderThatReceivesNoCallsIsReplacedOnceWithinOneSecond) {
  site_.block_listener(1);
  site_.world.run_for(1s);
  const std::uint32_t leader_id = site_.get_record().leader_id();
  EXPECT_NE(leader_id, 1);
  const std::uint64_t count = site_.get_acknowledged_count(0);
  for (int step = 0; step < 100; ++step) {
    site_.world.run_for(100ms);
    ASSERT_EQ(site_.get_record().leader_id(), leader_id);
  }
  EXPECT_GT(site_.get_acknowledged_count(0), count);
  EXPECT_LT(site_.take_longest_latency(), 1s);
}

TEST_F(LaggingServerTest, LeaderThatOnlyTheClientCannotReachKeepsItsShard) {
  const std::uint64_t epoch = site_.get_record().epoch();
  site_.world.get_network().set_blocked("client", site_.get_host(1).get_name(), true);
  site_.world.run_for(5s);
  EXPECT_GT(site_.leader_query_count, 0U);
  EXPECT_EQ(site_.get_record().epoch(), epoch);
}

TEST_F(LaggingServerTest, ServersThatWereDescheduledWaitForTheWholeFailureTimeout) {
  const std::uint64_t epoch = site_.get_record().epoch();
  pause_servers({1, 2, 3, 4, 5, 6, 7, 8}, 200ms);
  pause_servers({1}, 390ms);
  pause_servers({3}, 300ms);
  EXPECT_EQ(site_.get_record().epoch(), epoch);
}

// From a pause of server 1, which leads, until its successor has raised the epoch.
Duration measure_election(int blocked_server, std::uint32_t expected_leader_id) {
  SiteFixture site({});
  site.start_site();
  site.set_blocked(blocked_server, SiteFixture::kEtcd);
  site.set_paused(1, true);
  const TimePoint start_time = site.world.get_clock().get_time();
  EXPECT_TRUE(site.world.run_until([&] { return site.get_record().leader_id() != 1; }));
  EXPECT_EQ(site.get_record().leader_id(), expected_leader_id);
  return site.world.get_clock().get_time() - start_time;
}

// Candidates start 20 ms apart, and the shortest timeout of etcd is 125 ms.
TEST(ElectionTest, CandidateDefersToAnEarlierOneForOneTimeoutOfEtcd) {
  const Duration delay = measure_election(2, 3) - measure_election(8, 2);
  EXPECT_THAT(delay / 1ms, testing::AllOf(testing::Gt(125), testing::Lt(250)));
}

}  // namespace
}  // namespace paldera::shardlog
