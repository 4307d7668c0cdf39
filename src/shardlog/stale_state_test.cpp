// A site whose etcd and stores return to older contents together, and log chunks that are not the chain's.
#include <gmock/gmock.h>

#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "shardlog/store_layout.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr int kServerCount = 8;

// The state directories of all servers.
struct SiteState {
  decltype(SimulatedEtcd::entries) etcd_entries;
  std::vector<SimulatedStore::Contents> stores;
};

SiteState copy_state(SiteFixture& site) {
  SiteState state{site.etcd.entries};
  for (int server = 1; server <= kServerCount; ++server) {
    state.stores.push_back(site.get_host(server).get_store().get_contents());
  }
  return state;
}

void crash_all_servers(SiteFixture& site) {
  for (int server = 1; server <= kServerCount; ++server) site.crash_server(server);
}

void restart_with_state(SiteFixture& site, const SiteState& state) {
  crash_all_servers(site);
  site.etcd.entries = state.etcd_entries;
  for (int server = 1; server <= kServerCount; ++server) {
    site.get_host(server).get_store().replace_contents(state.stores[server - 1]);
  }
  site.start_all_servers();
}

void commit_command(SiteFixture& site) { ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0)))); }

TEST(StaleStateTest, FailingTakeoversKeepTheNewerLog) {
  SiteFixture site({});
  site.start_site();
  commit_command(site);
  const SiteState old_state = copy_state(site);
  restart_with_state(site, old_state);
  commit_command(site);
  site.world.run_for(5s);
  ASSERT_EQ(site.get_record().chain_size(), 1);
  const std::uint64_t newest_epoch = site.get_record().epoch();
  const SiteState new_state = copy_state(site);

  restart_with_state(site, old_state);
  site.world.run_for(60s);
  ASSERT_GT(site.get_record().epoch(), newest_epoch);
  restart_with_state(site, new_state);
  EXPECT_EQ(site.verify_site(), "");
}

TEST(StaleStateTest, TakeoverDoesNotContinueALogSegmentThatWasFull) {
  SiteFixture site({});
  site.start_site();
  commit_command(site);
  const SiteState old_state = copy_state(site);
  // Without flushes the previous log segment is not trimmed.
  const auto set_flush_blocked = [&](bool is_blocked) {
    for (int server = 1; server <= kServerCount; ++server)
      site.get_host(server).get_store().set_flush_blocked(is_blocked);
  };
  set_flush_blocked(true);
  while (site.get_record().chain_size() == 1) {
    ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 1s, 100'000))));
  }
  for (int count = 0; count < 10; ++count) commit_command(site);
  const SiteState new_state = copy_state(site);
  crash_all_servers(site);
  set_flush_blocked(false);

  restart_with_state(site, old_state);
  EXPECT_FALSE(site.world.run_task(site.read_count(0, 20s)).is_ok());
  restart_with_state(site, new_state);
  EXPECT_EQ(site.verify_site(), "");
}

TEST(StaleStateTest, TakeoverDoesNotContinueASupersededLogSegment) {
  SiteFixture site({});
  site.start_site();
  commit_command(site);
  const SiteState old_state = copy_state(site);
  // Without this replica the previous log segment is not trimmed.
  site.crash_server(4);
  commit_command(site);
  commit_command(site);
  ASSERT_EQ(site.get_record().chain_size(), 2);
  const SiteState new_state = copy_state(site);

  restart_with_state(site, old_state);
  EXPECT_FALSE(site.world.run_task(site.read_count(0, 20s)).is_ok());
  restart_with_state(site, new_state);
  EXPECT_EQ(site.verify_site(), "");
}

TEST(StaleStateTest, IgnoresLogChunkWithTheSameIdOnAnotherDevice) {
  SiteFixture former_site({.seed = 2});
  former_site.start_site();
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(is_ok(former_site.world.run_task(former_site.submit_command(0, 10s, 100))));
  }
  SiteFixture site({});
  site.start_site();
  for (int count = 0; count < 2; ++count) commit_command(site);
  ASSERT_EQ(site.list_log_chunks(1).at(0).chunk_id, former_site.list_log_chunks(1).at(0).chunk_id);

  crash_all_servers(site);
  site.get_flash(1).contents = former_site.get_flash(1).contents;
  site.get_host(1).get_store().replace_contents({});
  site.start_all_servers();
  EXPECT_EQ(site.verify_site(), "");
}

TEST(StaleStateTest, ReplacesStoredRevisionThatEtcdNeverHad) {
  SiteFixture site({});
  site.start_site();
  commit_command(site);
  crash_all_servers(site);
  pb::ShardLogRecord record = site.get_record();
  record.set_revision(site.etcd.entries.at(get_shard_key(ShardId{0})).revision + 64);
  for (int server = 1; server <= 4; ++server) {
    site.get_host(server).get_store().apply_changes(
        {{make_store_key(KeyType::kRecord, ShardId{0}), serialize_with_checksum(record)}});
  }
  site.start_all_servers();
  EXPECT_EQ(site.verify_site(), "");
}

}  // namespace
}  // namespace paldera::shardlog
