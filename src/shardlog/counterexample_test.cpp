// Each scenario passes with the protocol as built, and fails with the patch of its name in tests/mutations.
#include <gmock/gmock.h>

#include "shardlog/shard_record.h"
#include "shardlog/site_fixture_test.h"
#include "support/matchers.h"

namespace paldera::shardlog {
namespace {

constexpr int kEtcd = SiteFixture::kEtcd;

void commit_command(SiteFixture& site) { (void)site.world.run_task(site.submit_command(0)); }

void commit_at_server(SiteFixture& site, int server) {
  if (site.wait_for_leader(server)) (void)site.world.run_task(site.submit_command(*site.find_leader(server), 1s));
}

void wait_for_epoch_change(SiteFixture& site) {
  const std::uint64_t epoch = site.get_record().epoch();
  ASSERT_TRUE(site.world.run_until([&] { return site.get_record().epoch() > epoch; }));
}

// Server 2 fences only its own chunk, takes over and commits. Returns the leadership of server 1, which is paused.
std::shared_ptr<ShardLeader> depose_paused_leader(SiteFixture& site) {
  const auto leader = require_value(site.find_leader(1));
  commit_command(site);  // The chunks of an empty log segment would be deleted at once.
  site.world.run_for(250ms);
  site.set_paused(1, true);
  site.partition_servers({1, 3, 4}, {kEtcd, 2, 5, 6, 7, 8});
  commit_at_server(site, 2);
  EXPECT_EQ(site.get_acknowledged_count(0), 2);
  return leader;
}

void read_from_deposed_leader(SiteFixture& site) {
  site.start_site();
  const auto leader = depose_paused_leader(site);
  site.set_paused(1, false);
  (void)site.world.run_task(site.read_count(leader, 100ms));
}

void write_to_deposed_leader(SiteFixture& site) {
  site.start_site();
  const auto leader = depose_paused_leader(site);
  site.set_paused(1, false);
  (void)site.world.run_task(site.submit_command(leader, 100ms));
}

template <bool kRollsBack>
void restart_the_only_fenced_chunk(SiteFixture& site) {
  site.drops_seals = true;
  site.start_site();
  const SimulatedMedium::Contents unfenced_contents = site.get_flash(2).contents;
  const auto leader = depose_paused_leader(site);
  site.world.get_network().reset_connections(site.get_host(2).get_name());
  site.crash_server(2);
  if (kRollsBack) site.get_flash(2).contents = unfenced_contents;
  site.start_server(2, false);
  site.set_blocked(1, 2, false);
  site.set_blocked(2, 1, false);
  site.world.run_for(250ms);  // Server 1 receives the end of its old connection.
  site.set_paused(1, false);
  site.world.run_for(10ms);
  (void)site.world.run_task(site.read_count(leader, 100ms));
}

// The site loses power before any follower has learned of the last commit, and the flash of server 2 rolls back.
template <int kLastReturningServer>
void roll_back_one_chunk(SiteFixture& site) {
  site.start_site();
  const SimulatedMedium::Contents old_contents = site.get_flash(2).contents;
  commit_command(site);
  for (int server = 1; server <= 4; ++server) site.crash_server(server);
  site.get_flash(2).contents = old_contents;
  for (int server = 2; server <= kLastReturningServer; ++server) site.start_server(server);
  (void)site.world.run_task(site.read_count(0, 5s));
}

// An append of server 1 reaches its chunks while server 2, which holds none of them, takes over.
void deliver_append_during_takeover(SiteFixture& site) {
  for (const int server : {3, 4, 5, 6, 7, 8, 1}) site.start_server(server);
  site.world.run_for(300ms);
  site.start_server(2);
  site.world.run_for(300ms + Duration(site.world.get_random().generate_below(Duration(100ms).count())));
  site.partition_servers({1}, {2});
  for (int server = 3; server <= 8; ++server) site.set_blocked(1, server);
  site.start_operation(site.submit_command(require_value(site.find_leader(1))));
  site.world.run_for(3ms);
  site.set_paused(1, true);
  wait_for_epoch_change(site);
  site.world.run_for(30ms);
  for (int server = 3; server <= 8; ++server) site.set_blocked(1, server, false);
  site.world.run_for(250ms);  // The simulated network retransmits after 200 ms.
  site.set_paused(1, false);
  commit_at_server(site, 2);
}

void take_over_with_outdated_record(SiteFixture& site) {
  site.drops_seals = true;
  site.start_site();
  commit_command(site);
  site.crash_server(2);
  commit_command(site);
  commit_command(site);  // The previous one may have reached the old log segment.
  site.crash_server(1);
  // The replicas that answer the probes of server 2 have forgotten the newer record.
  for (const int server : {3, 4}) {
    site.crash_server(server);
    site.get_host(server).get_store().replace_contents({});
    site.set_blocked(server, kEtcd);
  }
  for (const int server : {2, 3, 4}) site.start_server(server);
  commit_at_server(site, 2);
}

// Crashes server 1 while its last entry is durable only on `holder`.
void crash_leader_during_append(SiteFixture& site, int holder) {
  site.start_site();
  commit_command(site);
  site.world.run_for(250ms);
  for (int server = 2; server <= 4; ++server) site.set_blocked(1, server, server != holder);
  site.start_operation(site.submit_command(require_value(site.find_leader(1))));
  site.world.run_for(3ms);
  site.stop_load();
  site.crash_server(1);
}

// Server 2 raises the epoch, fences and copies, but cannot publish.
void interrupt_takeover(SiteFixture& site) {
  wait_for_epoch_change(site);
  site.set_blocked(2, kEtcd);
  site.world.run_for(30ms);
  site.set_paused(2, true);
}

void publish_shorter_tail_than_competitor(SiteFixture& site) {
  crash_leader_during_append(site, 2);
  interrupt_takeover(site);
  commit_command(site);
}

void resume_competitor_after_publication(SiteFixture& site) {
  site.start_site();
  site.crash_server(1);
  interrupt_takeover(site);
  site.partition_servers({2}, {3, 4, 5, 6, 7, 8});
  commit_command(site);
  site.set_blocked(2, kEtcd, false);
  site.set_paused(2, false);
  site.world.run_for(300ms);
  site.world.get_network().heal_partitions();
  if (const auto leader = site.find_leader(2); leader.is_ok()) (void)site.world.run_task(site.read_count(*leader, 1s));
}

void lose_new_leader_with_its_devices(SiteFixture& site) {
  crash_leader_during_append(site, 2);
  if (!site.wait_for_leader(2)) return;
  site.crash_server(2);
  for (const int server : {1, 2}) {
    site.replace_flash(server);
    site.get_host(server).get_store().replace_contents({});
  }
}

void crash_candidate_at_publication(SiteFixture& site) {
  site.start_site();
  commit_command(site);
  site.crash_server(1);
  ASSERT_TRUE(site.world.run_until([&] { return get_published_epoch(site.get_record()) > 1; }));
  site.crash_server(static_cast<int>(site.get_record().leader_id()));
  (void)site.world.run_task(site.read_count(0));
}

void restart_follower_with_replaced_entry(SiteFixture& site) {
  crash_leader_during_append(site, 4);
  site.crash_server(4);
  commit_command(site);
  site.start_server(4);
  site.world.run_for(300ms);
}

void roll_back_etcd(SiteFixture& site) {
  site.start_site();
  commit_command(site);
  const auto entries_before_publication = site.etcd.entries;
  site.set_paused(4, true);
  wait_for_epoch_change(site);
  site.world.run_for(50ms);
  commit_command(site);
  const auto newest_entries = std::exchange(site.etcd.entries, entries_before_publication);
  site.crash_server(1);
  const Result<std::uint64_t> count = site.world.run_task(site.read_count(0, 3s));
  if (count.is_ok()) return;
  EXPECT_THAT(site.find_leader(2).get_error().message, testing::HasSubstr("etcd has lost updates"));
  EXPECT_THAT(count.get_error().message, testing::HasSubstr("etcd has lost updates"));
  site.etcd.entries = newest_entries;
}

struct Counterexample {
  const char* name;
  void (*run_scenario)(SiteFixture&);

  friend void PrintTo(const Counterexample& value, std::ostream* stream) { *stream << value.name; }
};

std::string find_violation(const Counterexample& counterexample) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SiteFixture site({.seed = seed});
    counterexample.run_scenario(site);
    site.heal_site();
    if (const std::string violation = site.verify_site(30s); !violation.empty()) {
      return fmt::format("seed {}: {}", seed, violation);
    }
  }
  return "";
}

class CounterexampleTest : public testing::TestWithParam<Counterexample> {};

TEST_P(CounterexampleTest, PassesWithTheRule) { EXPECT_EQ(find_violation(GetParam()), ""); }

#define COUNTEREXAMPLE(name, scenario) \
  Counterexample { #name, scenario }

INSTANTIATE_TEST_SUITE_P(Shortcuts, CounterexampleTest,
                         testing::Values(COUNTEREXAMPLE(RestartedChunkStaysOpen, restart_the_only_fenced_chunk<false>),
                                         COUNTEREXAMPLE(FenceIsOnlyDurable, restart_the_only_fenced_chunk<true>),
                                         COUNTEREXAMPLE(RestartedChunkIsTrusted, roll_back_one_chunk<2>),
                                         COUNTEREXAMPLE(ShortestTail, roll_back_one_chunk<4>),
                                         COUNTEREXAMPLE(TailIsReadBeforeFence, deliver_append_during_takeover),
                                         COUNTEREXAMPLE(AppendCreatesChunk, deliver_append_during_takeover),
                                         COUNTEREXAMPLE(TakeoverUsesCachedChain, take_over_with_outdated_record),
                                         COUNTEREXAMPLE(TailIsAppliedBeforePublication,
                                                        publish_shorter_tail_than_competitor),
                                         COUNTEREXAMPLE(ChainIsPublishedBeforeCopy, crash_candidate_at_publication),
                                         COUNTEREXAMPLE(SegmentIsClosedInPlace, lose_new_leader_with_its_devices),
                                         COUNTEREXAMPLE(ChainIsWrittenWithoutCas, resume_competitor_after_publication),
                                         COUNTEREXAMPLE(MajorityCommits, write_to_deposed_leader),
                                         COUNTEREXAMPLE(MajorityPassesReadCheck, read_from_deposed_leader),
                                         COUNTEREXAMPLE(FollowerUsesOldChain, restart_follower_with_replaced_entry),
                                         COUNTEREXAMPLE(RevisionIsNotChecked, roll_back_etcd)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace paldera::shardlog
