// The log of a shard that cannot be trimmed, because fewer than m+1 replicas are complete.
#include <gmock/gmock.h>

#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr std::size_t kCommandBytes = 100'000;
constexpr int kDeadFollower = 3;

// Starts the site and crashes a follower of shard 0. No replacement of it can flush its state.
void start_with_dead_follower(SiteFixture& site) {
  site.start_site();
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 10s, kCommandBytes))));
  }
  site.world.run_for(1s);
  for (int server = 5; server <= 8; ++server) site.get_host(server).get_store().set_flush_blocked(true);
  site.crash_server(kDeadFollower);
  site.world.run_for(1s);
}

// Returns the bytes that shard 0 commits, up to `size_bytes`, before a command takes 200 ms.
std::uint64_t write_until_stall(SiteFixture& site, std::uint64_t size_bytes) {
  std::uint64_t written_bytes = 0;
  while (written_bytes < size_bytes && site.world.run_task(site.submit_command(0, 200ms, kCommandBytes)).is_ok()) {
    written_bytes += kCommandBytes;
  }
  return written_bytes;
}

void expect_convergence(SiteFixture& site) {
  for (int server = 5; server <= 8; ++server) site.get_host(server).get_store().set_flush_blocked(false);
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

// The limit of each shard is 4 MiB, and all logs of a server may occupy 16 MiB.
constexpr SiteOptions kEightShards{.shard_count = 8, .flash_bytes = 32 * kMiB};

TEST(LogGrowthTest, DeadFollowerStallsNoCommitAndKeepsItsLog) {
  SiteFixture site(kEightShards);
  start_with_dead_follower(site);
  const LogPosition trim_position = get_trim_position(site.get_record());
  EXPECT_GE(write_until_stall(site, 12 * kMiB), 12 * kMiB);
  EXPECT_EQ(get_trim_position(site.get_record()), trim_position);
  expect_convergence(site);
}

TEST(LogGrowthTest, LargerLimitOutlastsATakeoverAndTheReturnOfTheReplica) {
  SiteFixture site(kEightShards);
  start_with_dead_follower(site);
  ASSERT_GE(write_until_stall(site, 8 * kMiB), 8 * kMiB);
  site.crash_server(1);
  site.start_server(1);
  site.world.run_for(2s);
  EXPECT_GE(write_until_stall(site, kMiB), kMiB);
  site.start_server(kDeadFollower);
  EXPECT_GE(write_until_stall(site, 4 * kMiB), 4 * kMiB);
  expect_convergence(site);
}

TEST(LogGrowthTest, OnlyLargeLogsWaitAtHalfOfTheFlash) {
  SiteFixture site(kEightShards);
  start_with_dead_follower(site);
  EXPECT_THAT(write_until_stall(site, 32 * kMiB), testing::AllOf(testing::Gt(14 * kMiB), testing::Lt(18 * kMiB)));
  for (int shard = 1; shard < 8; ++shard) EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(shard, 1s))));
  const auto leader = require_value(site.find_leader(1));
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(leader, 1s, CommandPriority::kUserMaintenance))));
  expect_convergence(site);
}

TEST(LogGrowthTest, LongChainContinuesWithLargerSegments) {
  // A log segment is full at 256 KiB and grows until it is replaced, so 128 of them hold about 60 MiB.
  SiteFixture site({.shard_count = 96, .flash_bytes = 192 * kMiB});
  start_with_dead_follower(site);
  EXPECT_GE(write_until_stall(site, 72 * kMiB), 72 * kMiB);
  EXPECT_THAT(site.get_record().chain_size(), testing::AllOf(testing::Gt(128), testing::Lt(140)));
  expect_convergence(site);
}

}  // namespace
}  // namespace paldera::shardlog
