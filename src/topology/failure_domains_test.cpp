#include "topology/failure_domains.h"

#include <gmock/gmock.h>

#include "support/matchers.h"
#include "support/server_fixture.h"
#include "support/test_racks.h"
#include "topology/placement.h"

namespace paldera {
namespace {

pb::ClusterMap make_host_map(std::uint32_t host_count, std::uint32_t servers_per_host) {
  pb::ClusterMap map = make_test_cluster_map(host_count * servers_per_host, 10, 4);
  for (pb::ServerInfo& server : *map.mutable_servers()) {
    server.set_address(fmt::format("host{}:{}", (server.server_id() - 1) / servers_per_host, server.server_id()));
  }
  return map;
}

pb::ClusterMap make_rack_map(std::uint32_t rack_count, std::uint32_t servers_per_rack) {
  pb::ClusterMap map = make_test_cluster_map(rack_count * servers_per_rack, 10, 4);
  assign_server_groups(*map.mutable_settings()->mutable_racks(), map.servers_size(), servers_per_rack);
  return map;
}

// Over many segments, the most chunks in one of the consecutive groups of `group_size` servers.
int count_max_group_chunks(const pb::ClusterMap& map, std::uint32_t group_size) {
  const ClusterView view(map);
  SeededRandom random(1);
  int max_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::map<std::uint32_t, int> counts;
    for (const ServerId server_id : require_value(choose_servers(view, {.server_count = 14}, random))) {
      EXPECT_FALSE(view.is_server_down(server_id));
      max_count = std::max(max_count, ++counts[(to_integer(server_id) - 1) / group_size]);
    }
  }
  return max_count;
}

void mark_servers_down(pb::ClusterMap& map, int server_count) {
  for (int index = 0; index < server_count; ++index) map.mutable_servers(index)->set_state(pb::SERVER_STATE_DOWN);
}

TEST(FailureDomains, HostFollowsFromTheAddressUnlessItIsLoopbackOrConfigured) {
  EXPECT_EQ(get_host_name("", "Node1:7400"), "node1");
  EXPECT_EQ(get_host_name("", "[fd00::1]:7400"), "fd00::1");
  EXPECT_EQ(get_host_name("", "127.0.0.1:7400"), "");
  EXPECT_EQ(get_host_name("node2", "127.0.0.1:7400"), "node2");
}

TEST(FailureDomains, ChunksShareAHostOnlyIfTheHostsAreTooFew) {
  EXPECT_EQ(count_max_group_chunks(make_host_map(14, 3), 3), 1);
  EXPECT_EQ(count_max_group_chunks(make_host_map(7, 4), 4), 2);
  EXPECT_TRUE(FailureDomains(make_host_map(7, 4)).has_enough_hosts());
  EXPECT_EQ(count_max_group_chunks(make_host_map(6, 4), 4), 3);
  EXPECT_FALSE(FailureDomains(make_host_map(6, 4)).has_enough_hosts());
}

TEST(FailureDomains, FailedHostNeverMakesAnotherExceedItsLimit) {
  pb::ClusterMap map = make_host_map(14, 3);
  mark_servers_down(map, 3);
  EXPECT_EQ(count_max_group_chunks(map, 3), 2);

  SeededRandom random(1);
  const PlacementRequest request{.server_count = 14, .excluded_servers = {ServerId{1}, ServerId{2}, ServerId{3}}};
  EXPECT_TRUE(has_error(choose_servers(ClusterView(make_host_map(7, 3)), request, random), ErrorCode::kUnavailable));
}

TEST(FailureDomains, RacksHoldTwoChunksUntilTooFewAreUp) {
  pb::ClusterMap map = make_rack_map(8, 5);
  EXPECT_EQ(count_max_group_chunks(map, 5), 2);
  mark_servers_down(map, 5);
  EXPECT_EQ(count_max_group_chunks(map, 5), 2);
  mark_servers_down(map, 10);
  EXPECT_EQ(count_max_group_chunks(map, 5), 3);
}

TEST(FailureDomains, RacksHaveNoLimitIfTheLossOfOneCannotBeSurvived) {
  EXPECT_EQ(FailureDomains(make_rack_map(4, 10)).get_max_rack_chunk_count(), 4);
  EXPECT_EQ(FailureDomains(make_rack_map(3, 10)).get_max_rack_chunk_count(), 10);
}

TEST(FailureDomains, RackOfASuspectedServerIsAvoidedUntilTheMapKnowsTheFailure) {
  pb::ClusterMap map = make_rack_map(8, 5);
  SeededRandom random(1);
  const auto count_rack_uses = [&] {
    const ClusterView view(map);
    std::size_t count = 0;
    for (int round = 0; round < 20; ++round) {
      const auto server_ids = choose_servers(view, {.server_count = 14, .excluded_servers = {ServerId{1}}}, random);
      count += std::ranges::count_if(*server_ids, [](ServerId server_id) { return server_id <= ServerId{5}; });
    }
    return count;
  };
  EXPECT_EQ(count_rack_uses(), 0);
  mark_servers_down(map, 1);
  EXPECT_GT(count_rack_uses(), 20);
}

TEST(FailureDomains, EveryServerGetsAnEqualShareOfChunks) {
  const ClusterView view(make_rack_map(8, 5));
  SeededRandom random(1);
  std::map<ServerId, int> counts;
  for (int round = 0; round < 10'000; ++round) {
    for (const ServerId server_id : require_value(choose_servers(view, {.server_count = 14}, random)))
      ++counts[server_id];
  }
  ASSERT_EQ(counts.size(), 40);
  for (const auto& [server_id, count] : counts) EXPECT_NEAR(count, 3500, 200);
}

}  // namespace
}  // namespace paldera
