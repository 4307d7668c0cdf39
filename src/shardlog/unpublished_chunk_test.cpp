// The log chunks of takeovers that never publish their log segment.
#include <gtest/gtest-spi.h>

#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr int kServerCount = 7;

// Server 1 leads, and servers 1 to 4 hold the open log segment.
class UnpublishedChunkTest : public testing::Test {
 protected:
  UnpublishedChunkTest() { site_.start_site(); }

  std::vector<LocalChunk> list_unpublished_chunks() {
    const std::uint64_t published_epoch = get_published_epoch(site_.get_record());
    std::vector<LocalChunk> chunks;
    for (int server = 1; server <= kServerCount; ++server) {
      if (!site_.is_running(server)) continue;
      std::ranges::copy_if(site_.list_log_chunks(server), std::back_inserter(chunks), [&](const LocalChunk& chunk) {
        return get_segment_serial(chunk.chunk_id.segment_id) > published_epoch;
      });
    }
    return chunks;
  }

  // Two chunks of the open log segment stay absent, so every fence fails. Then all servers start.
  void restart_without_two_log_servers(int restart_count) {
    for (int restart = 0; restart < restart_count; ++restart) {
      for (int server = 1; server <= kServerCount; ++server) site_.crash_server(server, true);
      for (int server = 3; server <= kServerCount; ++server) site_.start_server(server);
      site_.world.run_for(3s);
    }
    site_.start_all_servers();
  }

  SiteFixture site_{{.server_count = kServerCount, .flash_bytes = 4 * kMiB}};
};

// A known issue: see journal/bug-recover-etcd-refuses-unpublished-tail.md. The recovery of etcd refuses a directory if
// a chunk of a later epoch than the published one has an entry.
TEST_F(UnpublishedChunkTest, TakeoverThatLosesEtcdBlocksItsRecovery) {
  ASSERT_TRUE(is_ok(site_.world.run_task(site_.submit_command(0))));
  site_.crash_server(1);
  ASSERT_TRUE(site_.world.run_until([&] { return !list_unpublished_chunks().empty(); }));
  site_.etcd.has_quorum = false;
  site_.world.run_for(10s);
  const bool is_recoverable =
      std::ranges::all_of(list_unpublished_chunks(), [](const LocalChunk& chunk) { return chunk.length == 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_recoverable), "is_recoverable");
  site_.heal_site();
  EXPECT_EQ(site_.verify_site(), "");
}

TEST_F(UnpublishedChunkTest, ShardResumesAfterFewFailedTakeovers) {
  restart_without_two_log_servers(10);
  EXPECT_EQ(site_.verify_site(), "");
}

// A known issue: see journal/bug-failed-takeovers-fill-chunk-tables.md. A device holds 233 chunks.
TEST_F(UnpublishedChunkTest, FailedTakeoversFillTheChunkTables) {
  restart_without_two_log_servers(300);
  const bool is_available = site_.world.run_task(site_.submit_command(0, 60s)).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_available), "is_available");
}

}  // namespace
}  // namespace paldera::shardlog
