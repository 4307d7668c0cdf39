// A leader replaces a failed log segment in the epoch that its last publication has reserved.
#include <gmock/gmock.h>

#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr int kEtcd = SiteFixture::kEtcd;

// Server 1 leads, and servers 1 to 4 hold the open log segment. The parameter is the seed.
class ReservedEpochTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  ReservedEpochTest() {
    site_.start_site();
    leader_ = require_value(site_.find_leader(1));
    reserved_epoch_ = site_.get_record().epoch();
    site_.start_load(2, 20ms);
    site_.world.run_for(200ms);
    site_.take_longest_latency();
  }
  void TearDown() override {
    site_.heal_site();
    EXPECT_EQ(site_.verify_site(), "");
  }

  // Leaves an entry that is durable on all chunks but that of server 3.
  void fail_segment() {
    site_.set_paused(3, true);
    site_.start_operation(site_.submit_command(leader_));
    site_.world.run_for(5ms);
    site_.crash_server(3);
  }
  std::vector<LocalChunk> list_reserved_chunks() {
    std::vector<LocalChunk> chunks;
    for (int server = 1; server <= static_cast<int>(site_.options.server_count); ++server) {
      if (!site_.is_running(server)) continue;
      std::ranges::copy_if(site_.list_log_chunks(server), std::back_inserter(chunks), [&](const LocalChunk& chunk) {
        return get_segment_serial(chunk.chunk_id.segment_id) == reserved_epoch_ && chunk.chunk_id.generation == 0;
      });
    }
    return chunks;
  }
  std::uint64_t get_open_epoch() { return get_published_epoch(site_.get_record()); }
  bool can_commit() { return site_.world.run_task(site_.submit_command(leader_, 1s)).is_ok(); }

  SiteFixture site_{{.seed = GetParam()}};
  std::shared_ptr<ShardLeader> leader_;
  std::uint64_t reserved_epoch_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReservedEpochTest, testing::Range<std::uint64_t>(0, 4));

TEST_P(ReservedEpochTest, EachFailureCostsOneSwap) {
  site_.etcd.latency = 100ms;
  for (const int server : {3, 4}) {
    const std::uint64_t epoch = site_.get_record().epoch();
    site_.crash_server(server);
    site_.world.run_for(500ms);
    EXPECT_LT(site_.take_longest_latency(), 150ms);
    EXPECT_EQ(get_open_epoch(), epoch);
    EXPECT_EQ(site_.get_record().epoch(), epoch + 1);
  }
}

// The recovery of etcd refuses a directory if a chunk of a later epoch than the published one has an entry.
TEST_P(ReservedEpochTest, UnpublishedChunksStayEmpty) {
  site_.etcd.has_quorum = false;
  fail_segment();
  site_.world.run_for(5s);
  EXPECT_THAT(list_reserved_chunks(), testing::AllOf(testing::SizeIs(4), Each(testing::Field(&LocalChunk::length, 0))));
}

// Servers collect garbage every 4 s, which falls into the outage for one of the seeds.
TEST_P(ReservedEpochTest, GarbageCollectionKeepsUnpublishedChunks) {
  site_.world.run_for(GetParam() * 1s);
  reserved_epoch_ = site_.get_record().epoch();
  site_.etcd.has_quorum = false;
  fail_segment();
  site_.world.run_for(1200ms);
  EXPECT_EQ(list_reserved_chunks().size(), 4);
  site_.etcd.has_quorum = true;
  EXPECT_TRUE(can_commit());
  EXPECT_EQ(get_open_epoch(), reserved_epoch_);
}

TEST_P(ReservedEpochTest, PublicationSucceedsAfterItsTimeout) {
  site_.etcd.pause_end_time = site_.world.get_clock().get_deadline(700ms);
  fail_segment();
  EXPECT_TRUE(can_commit());
  EXPECT_EQ(get_open_epoch(), reserved_epoch_);
}

TEST_P(ReservedEpochTest, RivalThatSwapsBeforeTheFenceWins) {
  site_.set_paused(1, true);
  site_.crash_server(3);
  ASSERT_TRUE(site_.world.run_until([&] { return site_.get_record().leader_id() == 2; }));
  site_.set_paused(2, true);
  site_.set_paused(1, false);
  EXPECT_FALSE(can_commit());
  EXPECT_EQ(list_reserved_chunks().size(), 4);
  EXPECT_NE(get_open_epoch(), reserved_epoch_);
}

TEST_P(ReservedEpochTest, RivalThatSwapsAfterTheFenceWins) {
  site_.set_blocked(1, kEtcd);
  fail_segment();
  site_.world.run_for(20ms);
  ASSERT_EQ(list_reserved_chunks().size(), 4);
  site_.partition_servers({1}, {2, 4});
  ASSERT_TRUE(site_.wait_for_leader(2));
  site_.set_blocked(1, kEtcd, false);
  EXPECT_FALSE(can_commit());
  EXPECT_GT(get_open_epoch(), reserved_epoch_);
}

TEST_P(ReservedEpochTest, FailedAttemptRaisesAnotherEpoch) {
  for (int server = 5; server <= 8; ++server) site_.crash_server(server);
  fail_segment();
  site_.world.run_for(10ms);
  site_.start_all_servers();
  EXPECT_TRUE(can_commit());
  EXPECT_GT(get_open_epoch(), reserved_epoch_);
}

TEST_P(ReservedEpochTest, EntriesSurviveALeaderThatCrashesAtThePublication) {
  fail_segment();
  ASSERT_TRUE(site_.world.run_until([&] { return get_open_epoch() == reserved_epoch_; }));
  site_.world.run_for(GetParam() * 700us);
  site_.crash_server(1, true);
  EXPECT_TRUE(is_ok(site_.world.run_task(site_.read_count(0))));
}

TEST_P(ReservedEpochTest, ShardHaltsIfEtcdLosesThePublication) {
  const auto old_entries = site_.etcd.entries;
  fail_segment();
  ASSERT_TRUE(can_commit());
  site_.world.run_for(200ms);
  const auto new_entries = std::exchange(site_.etcd.entries, old_entries);
  site_.crash_server(4);
  EXPECT_FALSE(site_.world.run_task(site_.read_count(0, 3s)).is_ok());
  site_.etcd.entries = new_entries;
}

// Release 0.6.0 publishes without raising the epoch.
TEST_P(ReservedEpochTest, SuccessorOfAnOlderLeaderRaisesTheEpochFirst) {
  for (int server = 1; server <= 8; ++server) {
    site_.crash_server(server);
    site_.get_host(server).get_store().replace_contents({});
  }
  pb::ShardLogRecord record = site_.get_record();
  record.set_epoch(get_open_epoch());
  site_.etcd.entries.at(get_shard_key(ShardId{0})).value = record.SerializeAsString();
  site_.start_all_servers();
  EXPECT_TRUE(is_ok(site_.world.run_task(site_.read_count(0))));
  EXPECT_GT(get_open_epoch(), record.epoch());
}

}  // namespace
}  // namespace paldera::shardlog
