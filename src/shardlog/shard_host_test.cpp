#include <gmock/gmock.h>

#include <functional>

#include "base/scope_exit.h"
#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

using testing::HasSubstr;

bool has_chunk_on(const pb::ShardLogRecord& record, int server) {
  return std::ranges::any_of(record.chain(), [&](const pb::LogSegment& segment) {
    return std::ranges::count(segment.chunks(), server, &pb::LogChunk::server_id) > 0;
  });
}

// Commits enough to close and trim log segments, and makes the state larger than one snapshot page.
void fill_log(SiteFixture& site) {
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 10s, 50'000))));
  site.world.run_for(1s);
}

TEST(ShardHostTest, SpreadsNewShardsEvenly) {
  SiteFixture site({.server_count = 40, .parity_chunk_count = 4, .shard_count = 256, .flash_bytes = 64 * kMiB});
  site.start_all_servers();
  site.world.run_for(200ms);
  std::map<std::uint32_t, int> leader_counts;
  std::map<std::uint32_t, int> replica_counts;
  for (int shard = 0; shard < 256; ++shard) {
    const pb::ShardLogRecord record = site.get_record(shard);
    EXPECT_TRUE(is_ok(site.find_leader(static_cast<int>(record.leader_id()), shard)));
    ++leader_counts[record.leader_id()];
    for (const std::uint32_t server : record.replica_ids()) ++replica_counts[server];
  }
  EXPECT_THAT(leader_counts, testing::Each(testing::Pair(testing::_, testing::AnyOf(6, 7))));
  EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, 32)));
}

TEST(ShardHostTest, CommitsInOrderAcrossLogSegments) {
  SiteFixture site({});
  site.start_site();
  const auto leader = require_value(site.find_leader(1));
  TaskGroup clients;
  for (int index = 0; index < 3000; ++index) {
    clients.spawn_task([&, index]() -> Task<void> {
      co_await site.world.get_clock().sleep_for(index * 250us);
      EXPECT_EQ(require_value(co_await site.submit_command(leader)), index + 1);
    });
  }
  site.world.run_task(clients.join_tasks());
  EXPECT_GT(site.get_record().epoch(), 3);
  EXPECT_TRUE(leader->is_active());
  EXPECT_EQ(site.verify_site(), "");
  EXPECT_GT(get_trim_position(site.get_record()), 0);
}

TEST(ShardHostTest, RepeatsAHandoverThatConflictedWithTheLeadersUpdate) {
  SiteFixture site({});
  site.start_site();
  site.crash_server(1);
  ASSERT_TRUE(site.wait_for_leader(2));
  site.start_server(1);
  site.world.run_for(4s);
  // The handover is requested after 5 s. Its swap reaches etcd only after the leader has replaced its log segment.
  site.set_blocked(1, SiteFixture::kEtcd);
  site.world.run_for(2s);
  fill_log(site);
  ASSERT_EQ(site.get_record().leader_id(), 2);
  site.set_blocked(1, SiteFixture::kEtcd, false);
  EXPECT_TRUE(site.wait_for_leader(1, 4s));
  EXPECT_EQ(site.verify_site(), "");
}

TEST(ShardHostTest, BatchesConcurrentCommands) {
  SiteFixture site({});
  site.start_site();
  const auto leader = require_value(site.find_leader(1));
  for (int index = 0; index < 10'000; ++index) site.start_operation(site.submit_command(leader));
  // One append takes at least 0.3 ms of virtual time.
  site.world.run_for(10ms);
  EXPECT_EQ(site.get_acknowledged_count(0), 10'000);
}

TEST(ShardHostTest, RefusesInvalidArguments) {
  SiteFixture site({});
  site.start_site();
  EXPECT_TRUE(has_error(site.world.run_task(site.submit_command(0, 1s, kMaxCommandBytes)), ErrorCode::kLimitExceeded));
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 1s, kMaxCommandBytes - 11))));
  EXPECT_TRUE(has_error(site.world.run_task(site.read_count(1)), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(site.find_leader(1, 1), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(site.find_leader(2), ErrorCode::kNotLeader));
}

TEST(ShardHostTest, CommitsWithoutEtcdUntilTheLogLimitAndThenOnlyMaintenance) {
  SiteFixture site({.flash_bytes = 8 * kMiB});
  site.start_site();
  const auto leader = require_value(site.find_leader(1));
  site.etcd.has_quorum = false;
  Result<std::uint64_t> count = 0;
  for (std::uint64_t attempt_count = 0; count.is_ok(); ++attempt_count) {
    ASSERT_LT(attempt_count, 8 * kMiB / kBlockSize);
    count = site.world.run_task(site.submit_command(leader, 1s));
  }
  EXPECT_THAT(count.get_error().message, HasSubstr("size limit"));
  EXPECT_EQ(site.get_acknowledged_count(0), 4 * kMiB / kBlockSize);
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(leader, 1s, CommandPriority::kMaintenance))));
  EXPECT_TRUE(is_ok(site.world.run_task(site.read_count(leader))));
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

struct Fault {
  std::string name;
  Duration stall_limit;
  std::function<void(SiteFixture&, int)> inject_fault;

  friend void PrintTo(const Fault& value, std::ostream* stream) { *stream << value.name; }
};

void block_all(SiteFixture& site, int server, bool is_outbound) {
  for (int other = 1; other <= static_cast<int>(site.options.server_count); ++other) {
    if (other != server) site.set_blocked(is_outbound ? server : other, is_outbound ? other : server);
  }
}

class FailoverTest : public testing::TestWithParam<Fault> {};

TEST_P(FailoverTest, BoundsTheStall) {
  std::map<bool, Duration> longest_stalls;  // By has_etcd_election.
  // Server 1 leads, and server 2 is its first successor.
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    const int server = 1 + static_cast<int>(seed % 2);
    const bool has_etcd_election = seed % 4 >= 2;
    SiteFixture site({.seed = seed});
    site.start_site();
    site.start_load(2, 5ms);
    site.world.run_for(200ms + Duration(site.world.get_random().generate_below(Duration(100ms).count())));
    GetParam().inject_fault(site, server);
    site.etcd.has_quorum = !has_etcd_election;
    site.world.run_for(500ms);
    site.etcd.has_quorum = true;
    site.world.run_for(1500ms);
    const std::uint64_t count = site.get_acknowledged_count(0);
    site.world.run_for(100ms);
    EXPECT_GT(site.get_acknowledged_count(0), count) << "seed " << seed;
    longest_stalls[has_etcd_election] = std::max(longest_stalls[has_etcd_election], site.take_longest_latency());
    site.stop_load();
    site.heal_site();
    EXPECT_EQ(site.verify_site(), "") << "seed " << seed;
  }
  RecordProperty("stall_ms", longest_stalls[false] / 1ms);
  RecordProperty("stall_with_etcd_election_ms", longest_stalls[true] / 1ms);
  EXPECT_LT(longest_stalls[false] / 1ms, GetParam().stall_limit / 1ms);
  EXPECT_LT(longest_stalls[true] / 1ms, 1000);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, FailoverTest,
    testing::Values(
        Fault{"Crash", 150ms, [](SiteFixture& site, int server) { site.crash_server(server, true); }},
        Fault{"Pause", 800ms, [](SiteFixture& site, int server) { site.set_paused(server, true); }},
        Fault{"Isolation", 800ms,
              [](SiteFixture& site, int server) {
                site.world.get_network().set_isolated(site.get_host(server).get_name(), true);
              }},
        Fault{"OutboundCut", 800ms, [](SiteFixture& site, int server) { block_all(site, server, true); }},
        Fault{"InboundCut", 800ms, [](SiteFixture& site, int server) { block_all(site, server, false); }},
        Fault{"DeadFlash", 150ms, [](SiteFixture& site, int server) { site.get_flash(server).is_dead = true; }},
        Fault{"SlowFlash", 800ms, [](SiteFixture& site, int server) { site.get_flash(server).latency = 2s; }},
        Fault{"FailedStore", 800ms,
              [](SiteFixture& site, int server) { site.get_host(server).get_store().fail_store(); }}),
    testing::PrintToStringParamName());

TEST(ShardHostTest, ReplacesLostChunkWhenIdle) {
  SiteFixture site({});
  site.start_site();
  ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0))));
  site.set_paused(3, true);
  site.world.run_for(2s);
  // The paused replica prevents trimming, so the closed log segment was copied.
  const pb::ShardLogRecord record = site.get_record();
  ASSERT_EQ(record.chain_size(), 2);
  EXPECT_EQ(record.chain(0).chunks_size(), 4);
  EXPECT_FALSE(has_chunk_on(record, 3));
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

TEST(ShardHostTest, KeepsReplicaAcrossShortRestartAndReplacesItAfterTheGracePeriod) {
  SiteFixture site({.repair_grace = 10s});
  site.start_site();
  fill_log(site);
  site.crash_server(3, true);
  ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0))));
  const LogPosition trim_position = get_trim_position(site.get_record());
  site.world.run_for(8s);
  EXPECT_EQ(site.get_record().replica_ids_size(), 4);
  EXPECT_EQ(get_trim_position(site.get_record()), trim_position);

  site.world.run_for(4s);
  EXPECT_EQ(site.get_record().replica_ids_size(), 4);
  EXPECT_FALSE(has_replica(site.get_record(), ServerId{3}));
  EXPECT_GT(get_trim_position(site.get_record()), trim_position);
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

TEST(ShardHostTest, ReplacesLeaderOrFollowerWhoseFlushHangs) {
  for (const int server : {1, 3}) {
    SiteFixture site({.repair_grace = 5s});
    site.start_site();
    site.get_host(server).get_store().set_flush_blocked(true);
    fill_log(site);
    const LogPosition trim_position = get_trim_position(site.get_record());
    site.world.run_for(40s);
    EXPECT_FALSE(has_replica(site.get_record(), ServerId(server)));
    EXPECT_GT(get_trim_position(site.get_record()), trim_position);
    EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(0))));
    site.get_host(server).get_store().set_flush_blocked(false);
    EXPECT_EQ(site.verify_site(), "");
  }
}

TEST(ShardHostTest, TakeoverTrimsALogThatFillsTheFlash) {
  SiteFixture site({.server_count = 4, .flash_bytes = 8 * kMiB});
  site.start_site();
  const auto set_flushes_blocked = [&](bool is_blocked) {
    for (int server = 1; server <= 4; ++server) site.get_host(server).get_store().set_flush_blocked(is_blocked);
  };
  const auto leader = require_value(site.find_leader(1));
  set_flushes_blocked(true);
  // A stalled flush would soon end the leadership, so the commands overlap.
  TaskGroup clients;
  for (int index = 0; index < 8; ++index) {
    clients.spawn_task([&]() -> Task<void> {
      while ((co_await site.submit_command(leader, 10s, CommandPriority::kMaintenance)).is_ok()) {
      }
    });
  }
  ASSERT_TRUE(site.world.run_until([&] { return clients.get_task_count() == 0; }, 10min));
  ASSERT_GT(site.get_record().chain_size(), 2);
  set_flushes_blocked(false);
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 60s))));
  EXPECT_EQ(site.verify_site(), "");
}

TEST(ShardHostTest, ReplacesReplicaBeforeTheLogThrottlesIngest) {
  SiteFixture site({.flash_bytes = 8 * kMiB});
  site.start_site();
  site.start_load(2, 1ms);
  site.crash_server(3);
  site.world.run_for(3s);
  EXPECT_FALSE(has_replica(site.get_record(), ServerId{3}));
  EXPECT_LT(site.take_longest_latency(), 200ms);
  EXPECT_EQ(site.get_violation(), "");
}

TEST(ShardHostTest, ReseedsEmptyAndRolledBackStoresBeforeTheyLead) {
  SiteFixture site({});
  site.start_site();
  ASSERT_TRUE(is_ok(site.world.run_task(site.submit_command(0))));
  site.world.run_for(1s);
  const SimulatedStore::Contents old_contents = site.get_host(2).get_store().get_contents();
  fill_log(site);
  for (const int server : {1, 2, 3}) site.crash_server(server, true);
  site.get_host(1).get_store().replace_contents({});
  site.get_host(2).get_store().replace_contents(old_contents);
  site.get_host(3).get_store().replace_contents({});
  site.heal_site();
  EXPECT_EQ(site.verify_site(), "");
}

TEST(ShardHostTest, SurvivesCrashDuringReseeding) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SiteFixture site({.seed = seed});
    site.start_site();
    fill_log(site);
    SimulatedStore& store = site.get_host(2).get_store();
    store.fail_store();
    ASSERT_TRUE(site.world.run_until([&] { return store.get_contents().size() > 10; }, 10s));
    ASSERT_LT(store.get_contents().size(), 30);
    site.crash_server(2, seed > 0);
    site.heal_site();
    EXPECT_EQ(site.verify_site(), "");
  }
}

TEST(ShardHostTest, RecoversFromPowerLossOfTheWholeSite) {
  SiteFixture site({.shard_count = 8});
  site.start_site();
  for (int round = 0; round < 3; ++round) {
    site.start_load(2, 2ms);
    site.world.run_for(700ms);
    for (int server = 1; server <= 8; ++server) site.crash_server(server, true);
    site.heal_site();
    EXPECT_EQ(site.verify_site(), "");
  }
}

TEST(ShardHostTest, KeepsLeaderDespiteCutOffFollower) {
  for (const std::vector<int>& unreachable_servers : {std::vector{1}, std::vector{1, 3, 4, 5, 6, 7, 8}}) {
    SiteFixture site({});
    site.start_site();
    const auto leader = require_value(site.find_leader(1));
    site.partition_servers({2}, unreachable_servers);
    site.world.run_for(30s);
    EXPECT_TRUE(leader->is_active());
    EXPECT_EQ(get_published_epoch(site.get_record()), 2);
    EXPECT_EQ(site.get_record().epoch(), 3);
  }
}

TEST(ShardHostTest, SuspectsNoPeerAfterAllProcessesWereDescheduled) {
  SiteFixture site({.shard_count = 8});
  site.start_site();
  site.start_load(1, 5ms);
  site.world.run_for(50ms);
  const std::int64_t revision = site.etcd.revision;
  for (const bool is_paused : {true, false}) {
    for (int server = 1; server <= 8; ++server) site.set_paused(server, is_paused);
    site.world.run_for(is_paused ? 1500ms : 100ms);
  }
  site.stop_load();
  site.world.run_for(2s);
  EXPECT_EQ(site.etcd.revision, revision);
}

TEST(ShardHostTest, ResignsWithoutAccessToEtcd) {
  SiteFixture site({});
  site.start_site();
  site.set_blocked(1, SiteFixture::kEtcd);
  site.crash_server(4);
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 4s))));
}

TEST(ShardHostTest, RunsLeaderTaskForExactlyOneLeadership) {
  SiteFixture site({});
  int started_count = 0;
  int running_count = 0;
  site.start_server(1, false);
  site.get_shard_host(1).add_leader_task([&](std::shared_ptr<ShardLeader> leader) -> Task<void> {
    EXPECT_TRUE(leader->is_active());
    ++started_count;
    ++running_count;
    const ScopeExit decrement([&] { --running_count; });
    co_await site.world.get_clock().sleep_until(kNoDeadline);
  });
  site.start_site();
  const auto leader = require_value(site.find_leader(1));
  fill_log(site);
  EXPECT_EQ(running_count, 1);

  site.get_shard_host(1).stop_replicas();
  EXPECT_EQ(started_count, 1);
  EXPECT_EQ(running_count, 0);
  EXPECT_TRUE(has_error(site.world.run_task(site.submit_command(leader)), ErrorCode::kNotLeader));
  EXPECT_TRUE(has_error(site.world.run_task(site.read_count(leader)), ErrorCode::kNotLeader));
  EXPECT_TRUE(site.wait_for_leader(2, 100ms));
}

TEST(ShardRouterTest, FindsLeaderAfterAllHomeServersWereReplaced) {
  SiteFixture site({.server_count = 12, .repair_grace = 1s});
  site.start_all_servers();
  for (int server = 1; server <= 4; ++server) {
    site.world.run_for(3s);
    site.set_paused(server, true);
  }
  site.world.run_for(3s);
  EXPECT_TRUE(is_ok(site.world.run_task(site.submit_command(0, 3s))));
}

TEST(ShardRouterTest, SharesQueriesBetweenWaitingCalls) {
  SiteFixture site({});
  site.start_site();
  site.leader_query_count = 0;
  site.set_paused(1, true);
  for (int index = 0; index < 1000; ++index) site.start_operation(site.submit_command(0));
  site.world.run_for(1s);
  EXPECT_EQ(site.get_acknowledged_count(0), 1000);
  EXPECT_LT(site.leader_query_count, 20);
}

TEST(ShardRouterTest, BoundsItsQueriesWhileAllShardsAreUnavailable) {
  SiteFixture site({.shard_count = 256});
  for (int server = 1; server <= 8; ++server) site.start_server(server, false);
  for (int shard = 0; shard < 256; ++shard) site.start_operation(site.read_count(shard));
  site.world.run_for(500ms);
  site.leader_query_count = 0;
  site.world.run_for(1s);
  EXPECT_LT(site.leader_query_count, 2 * 256);
}

TEST(CoordinatorTimeoutTest, GrowsPastTheLatencyOfASlowEtcdAndShrinksAgain) {
  CoordinatorTimeout timeout(0.25);
  int failure_count = 0;
  for (; timeout.get_timeout(500ms) < 2s; ++failure_count) timeout.record_attempt(false, timeout.get_timeout(500ms));
  EXPECT_LE(failure_count, 7);
  timeout.record_attempt(true, 4s, 2s);
  EXPECT_EQ(timeout.get_timeout(500ms), 4s);
  for (int count = 0; count < 20; ++count) timeout.record_attempt(true, 4s, 5ms);
  EXPECT_EQ(timeout.get_timeout(500ms), 125ms);
}

}  // namespace
}  // namespace paldera::shardlog
