// A replica that lacks the shard's state is no protection, for the status and for maintenance.
#include <gmock/gmock.h>

#include "proto/hardware.pb.h"
#include "shardlog/shard_record.h"
#include "simulation/repair_fixture.h"
#include "status/health.h"

namespace paldera {
namespace {

using testing::HasSubstr;

class IncompleteReplica : public RepairFixture {
 protected:
  static constexpr ServerId kFirstReplica{1};
  static constexpr ServerId kSecondReplica{2};

  // The first server is in maintenance, and the log of the only shard is trimmed.
  void SetUp() override {
    start_cluster({.adjust_settings = [](pb::SiteSettings& settings) {
      settings.set_shard_count(1);
      settings.set_repair_grace_ns(Duration(1h).count());
    }});
    write_drained_files(8);
    ASSERT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_MAINTENANCE)));
    get_world().run_for(5s);
    ASSERT_GT(shardlog::get_trim_position(get_site().get_shard_record(ShardId{0})), 0);
    ASSERT_FALSE(has_finding(get_status()));
  }

  Status set_mode(ServerId server_id, pb::ServerMode mode) {
    pb::SetServerMode::Request request;
    request.set_server_id(to_integer(server_id));
    request.set_mode(mode);
    request.set_maintenance_duration_ns(Duration(1h).count());
    return to_status(get_world().run_task(client_->call_site<pb::SetServerMode>(request)));
  }

  static bool has_finding(const pb::SiteStatus& status) {
    return std::ranges::any_of(assess_health(status).findings,
                               [](const auto& finding) { return finding.condition->name == "replicas_incomplete"; });
  }

  SimulatedStore& get_store() { return get_site().get_server(kFirstReplica).get_host().get_store(); }

  // The first server's store is empty, and its flushes are blocked.
  void expect_reduced_protection_until_flush() {
    get_world().run_for(2s);
    ASSERT_TRUE(wait_until_protected());
    ASSERT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_ACTIVE)));
    EXPECT_TRUE(has_finding(get_status()));
    EXPECT_EQ(get_status().domains().disks_after_host_loss(), 1);
    EXPECT_THAT(describe_outcome(set_mode(kSecondReplica, pb::SERVER_MODE_MAINTENANCE)),
                HasSubstr("shard 0 has only 3 of 4 complete replicas"));
    EXPECT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_MAINTENANCE)));
    EXPECT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_ACTIVE)));

    get_store().set_flush_blocked(false);
    ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return !has_finding(status); }));
    EXPECT_EQ(get_status().domains().disks_after_host_loss(), 2);
    EXPECT_TRUE(is_ok(set_mode(kSecondReplica, pb::SERVER_MODE_MAINTENANCE)));
  }
};

TEST_F(IncompleteReplica, ReplacedStateDirectoryCountsOnlyOnceItIsSeeded) {
  get_site().get_server(kFirstReplica).kill_process();
  get_store().replace_contents({});
  get_store().set_flush_blocked(true);
  get_site().get_server(kFirstReplica).start_process();
  expect_reduced_protection_until_flush();
}

TEST_F(IncompleteReplica, DamagedStoreCountsOnlyOnceItIsSeeded) {
  get_store().set_flush_blocked(true);
  get_store().report_damage({ErrorCode::kDataLoss, "injected damage"});
  expect_reduced_protection_until_flush();
}

TEST_F(IncompleteReplica, ChangeOfLeaderCausesNoFinding) {
  ASSERT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_ACTIVE)));
  const auto has_first_leader = [&] {
    return ServerId{get_site().get_shard_record(ShardId{0}).leader_id()} == kFirstReplica;
  };
  ASSERT_TRUE(get_world().run_until(has_first_leader, 1min));
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(has_finding(get_status()));
}

TEST_F(IncompleteReplica, RepeatedMaintenanceIsCheckedUnlessTheServerIsDown) {
  EXPECT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_MAINTENANCE)));
  get_site().get_server(kSecondReplica).kill_process();
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.degraded_segment_count() > 0; }));
  EXPECT_THAT(describe_outcome(set_mode(kFirstReplica, pb::SERVER_MODE_MAINTENANCE)),
              HasSubstr("segments are degraded"));
  get_site().get_server(kFirstReplica).kill_process();
  get_world().run_for(5s);
  EXPECT_TRUE(is_ok(set_mode(kFirstReplica, pb::SERVER_MODE_MAINTENANCE)));
}

}  // namespace
}  // namespace paldera
