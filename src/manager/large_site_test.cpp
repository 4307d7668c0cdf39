#include <gtest/gtest.h>

#include "manager/model_site_test.h"

namespace paldera {
namespace {

constexpr std::size_t kServerCount = 200;

ModelOptions make_options(std::optional<HostCosts> host_costs = {}) {
  return {.map = make_test_cluster_map(kServerCount, 10, 4), .host_costs = host_costs};
}

std::size_t count_stored_servers(ModelSite& site, pb::ServerState state) {
  const pb::SiteRecord record = require_value(decode_site_record(site.etcd.entries["site/map"]));
  return std::ranges::count(record.map().servers(), state, &pb::ServerInfo::state);
}

// Fails if the manager changes, or if more than `max_down_count` servers are down at any time.
void expect_stable_site(ModelSite& site, std::size_t max_down_count, Duration duration) {
  const std::int64_t term = site.get_term();
  for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
    site.world.run_for(100ms);
    ASSERT_EQ(site.get_term(), term) << "after " << to_seconds(elapsed) << " s";
    ASSERT_LE(count_stored_servers(site, pb::SERVER_STATE_DOWN), max_down_count);
  }
}

void replace_manager(ModelSite& site, Duration timeout) {
  const std::int64_t term = site.get_term();
  site.kill_server(site.get_manager_index());
  ASSERT_TRUE(site.world.run_until([&] { return site.get_term() != term; }, timeout));
}

TEST(LargeSite, NewManagerAndItsServersGetTimeToConnect) {
  // The manager needs 2.4 s for the paths to all servers.
  ModelSite site(make_options(HostCosts{.path_setup_duration = 12ms}));
  expect_stable_site(site, 0, 3s);
  EXPECT_EQ(count_stored_servers(site, pb::SERVER_STATE_UP), kServerCount);
  replace_manager(site, 1500ms);
  expect_stable_site(site, 1, 6s);
  EXPECT_EQ(count_stored_servers(site, pb::SERVER_STATE_UP), kServerCount - 1);
}

TEST(LargeSite, ServerThatDiesWithManagerIsDownAfterConnectionAllowance) {
  ModelSite site(make_options());
  site.kill_server((site.get_manager_index() + kServerCount / 2) % kServerCount);
  replace_manager(site, 1500ms);
  site.world.run_for(3500ms);
  EXPECT_EQ(count_stored_servers(site, pb::SERVER_STATE_DOWN), 2);
}

TEST(LargeSite, RackThatDiesWithManagerIsDownSoonAfterOtherServersHaveReported) {
  constexpr std::size_t kRackSize = 10;
  ModelSite site(make_options());
  for (std::size_t index = 1; index < kRackSize; ++index) {
    site.kill_server((site.get_manager_index() + kServerCount / 2 + index) % kServerCount);
  }
  replace_manager(site, 1500ms);
  site.world.run_for(1800ms);
  EXPECT_EQ(count_stored_servers(site, pb::SERVER_STATE_DOWN), kRackSize);
}

TEST(LargeSite, StartingServerGetsMapFromRelayOrElseFromEtcd) {
  ModelSite site(make_options());
  const auto count_relayed_reads = [&] {
    std::uint64_t count = 0;
    for (const ModelSite::Server& server : site.servers) {
      if (!server.fixture) continue;
      for (const auto& [name, call_count] : server.fixture->get_rpc_server().get_call_counts()) {
        if (name.ends_with("ReadStoredMap")) count += call_count;
      }
    }
    return count;
  };
  EXPECT_GE(count_relayed_reads(), kServerCount - kServerCount / 16);

  for (std::size_t index = 15; index < kServerCount; index += 16) site.kill_server(index);
  site.start_server(0, site.options.map);
  EXPECT_TRUE(site.world.run_until([&] { return site.get_map(0).version() > 0; }, 4s));
}

TEST(LargeSite, MinorityThatCannotReachManagerDoesNotDeposeIt) {
  constexpr std::size_t kBlockedCount = kServerCount * 3 / 10;
  ModelSite site(make_options());
  const std::size_t manager_index = site.get_manager_index();
  for (std::size_t distance = 1; distance <= kBlockedCount; ++distance) {
    site.world.get_network().set_blocked(site.get_host((manager_index + distance) % kServerCount).get_name(),
                                         site.get_host(manager_index).get_name(), true);
  }
  expect_stable_site(site, kBlockedCount, 15s);
  EXPECT_EQ(count_stored_servers(site, pb::SERVER_STATE_DOWN), kBlockedCount);
}

TEST(LargeSite, ManagerIsReplacedAlthoughMostWitnessesDiedWithIt) {
  ModelSite site(make_options());
  const std::size_t manager_index = site.get_manager_index();
  for (std::size_t distance = 1; distance <= kServerCount * 3 / 4; ++distance) {
    site.kill_server((manager_index + distance) % kServerCount);
  }
  replace_manager(site, 15s);
}

TEST(LargeSite, SlowManagerCatchesUpWithHeartbeats) {
  ModelSite site(make_options());
  // One round of heartbeats takes the manager 0.6 s, which is longer than the failure timeout.
  site.world.get_network().set_host_costs({.frame_duration = 1500us});
  expect_stable_site(site, 0, 10s);
}

}  // namespace
}  // namespace paldera
