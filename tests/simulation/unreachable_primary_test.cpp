#include "proto/site_loss.pb.h"
#include "simulation/replication_fixture.h"
#include "status/health.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class UnreachablePrimaryTest : public ReplicationFixture {
 protected:
  // Sends North concurrent requests that need the primary. Returns the number that took over 100 ms.
  int count_slow_misses(ErrorCode expected_code) {
    int slow_count = 0;
    const auto look_up = [&](bool is_copy_check) -> Task<Status> {
      const TimePoint start_time = world_.get_clock().get_time();
      if (is_copy_check) {
        pb::CheckDatasetCopy::Request request;
        request.set_dataset_path("/b/p/d");
        const auto copy = co_await north_->call_site<pb::CheckDatasetCopy>(request);
        EXPECT_TRUE(copy.is_ok() && copy->is_primary_unreachable() == (expected_code != ErrorCode::kNotFound));
      } else {
        EXPECT_TRUE(has_error(co_await north_->look_up_entry("/b/p/d/absent"), expected_code));
      }
      if (world_.get_clock().get_time() - start_time > 100ms) ++slow_count;
      co_return Status{};
    };
    std::vector<Task<Status>> lookups;
    for (int index = 0; index < 30; ++index) lookups.push_back(look_up(index % 2 == 0));
    run_task(wait_for_all(std::move(lookups)));
    return slow_count;
  }
};

TEST_F(UnreachablePrimaryTest, OneMissAtATimeWaitsDuringACut) {
  put_file("/b/p/d/f", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  count_slow_misses(ErrorCode::kPrimaryUnreachable);
  world_.run_for(10s);
  EXPECT_EQ(count_slow_misses(ErrorCode::kPrimaryUnreachable), 1);
  cluster_.set_wan_cut(false);
  world_.run_for(5s);
  count_slow_misses(ErrorCode::kNotFound);
}

class BlockedWanPortTest : public ReplicationFixture {
 protected:
  // A real firewall breaks the existing connections too.
  void block_wan_addresses(ServerId server_id) {
    for (const pb::PeerServer& server : cluster_.get_north().get_configured_map().peer().servers()) {
      if (ServerId{server.server_id()} != server_id) continue;
      for (const std::string& address : server.addresses()) world_.get_network().route_address(address, link_, link_);
    }
    link_.is_cut = true;
    world_.get_network().reset_connections(cluster_.get_primary().get_server(server_id).get_host().get_name());
    world_.run_for(10s);
  }

  ServerId get_leader_id() {
    const ShardId shard_id = get_dataset_shard(primary_->get_settings(), "/b/p/d");
    return ServerId{cluster_.get_primary().get_shard_record(shard_id).leader_id()};
  }

  std::ptrdiff_t count_findings(SimulatedSite& site) {
    return std::ranges::count(assess_health(require_value(cluster_.get_status(site))).findings,
                              "wan_address_unreachable", [](const auto& finding) { return finding.condition->name; });
  }

  // The connections that the fixture's cluster destroys refer to it.
  static inline SimulatedLink link_;
};

TEST_F(BlockedWanPortTest, ShardsLeaveTheServerUntilItIsReachable) {
  put_file("/b/p/d/first", 1000);
  wait_until_remote_safe("/");
  world_.run_for(30s);
  const ServerId server_id = get_leader_id();
  link_ = {};
  block_wan_addresses(server_id);
  ASSERT_EQ(get_leader_id(), server_id);
  put_file("/b/p/d/second", 3'000'000);
  wait_until_remote_safe("/");
  world_.run_for(2min);
  EXPECT_NE(get_leader_id(), server_id);
  for (const auto& site : cluster_.get_sites()) EXPECT_EQ(count_findings(*site), 1);
  link_.is_cut = false;
  world_.run_for(2min);
  EXPECT_EQ(get_leader_id(), server_id);
  for (const auto& site : cluster_.get_sites()) EXPECT_EQ(count_findings(*site), 0);
}

TEST_F(BlockedWanPortTest, CutsMarkNoServer) {
  for (int count = 0; count < 12; ++count) {
    cluster_.set_wan_cut(count % 2 == 0);
    world_.run_for(22s);
    EXPECT_EQ(count_findings(cluster_.get_north()), 0);
  }
}

}  // namespace
}  // namespace paldera
