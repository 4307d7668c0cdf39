#include "hardware/change_policy.h"

#include <gmock/gmock.h>

#include "support/matchers.h"

namespace paldera {
namespace {

using testing::HasSubstr;

// A healthy 2+3 site of six servers, each with one flash device and two disks of 500 bytes. Five host etcd members.
class ChangePolicy : public testing::Test {
 protected:
  ChangePolicy() {
    map_.mutable_settings()->set_data_chunk_count(2);
    map_.mutable_settings()->set_parity_chunk_count(3);
    for (std::uint32_t id = 1; id <= 6; ++id) {
      pb::ServerInfo& server = *map_.add_servers();
      pb::ServerStatus& status = *facts_.status.add_servers();
      server.set_server_id(id);
      status.set_server_id(id);
      status.mutable_load()->set_capacity_total_bytes(1000);
      for (const pb::Tier tier : {pb::TIER_FLASH, pb::TIER_CAPACITY, pb::TIER_CAPACITY}) {
        pb::DeviceInfo& device = *server.add_devices();
        device.set_device_id(10 * id + server.devices_size());
        device.set_tier(tier);
        device.set_size_bytes(500);
        *status.add_devices()->mutable_info() = device;
      }
      if (id == 6) continue;
      facts_.etcd_members.emplace_back().set_server_id(id);
      facts_.etcd_members.back().set_is_healthy_voter(true);
    }
  }

  void fill_disks(std::uint64_t used_bytes) {
    for (pb::ServerStatus& server : *facts_.status.mutable_servers()) {
      for (pb::DeviceStatus& device : *server.mutable_devices()) device.mutable_counters()->set_used_bytes(used_bytes);
    }
  }

  pb::ClusterMap map_;
  SiteFacts facts_;
};

TEST_F(ChangePolicy, MaintenanceLeavesEtcdOneSpareVoter) {
  EXPECT_TRUE(is_ok(check_maintenance(map_, facts_, map_.servers(0))));
  facts_.etcd_members[1].set_is_healthy_voter(false);
  EXPECT_THAT(describe_outcome(check_maintenance(map_, facts_, map_.servers(0))), HasSubstr("only 3 of 5 etcd voters"));
  EXPECT_TRUE(is_ok(check_maintenance(map_, facts_, map_.servers(5))));
}

TEST_F(ChangePolicy, MaintenanceWaitsForAnotherServersFailedStateDirectory) {
  facts_.status.mutable_servers(5)->mutable_load()->set_is_state_directory_failed(true);
  EXPECT_THAT(describe_outcome(check_maintenance(map_, facts_, map_.servers(0))), HasSubstr("state directory"));
  EXPECT_TRUE(is_ok(check_maintenance(map_, facts_, map_.servers(5))));
}

TEST_F(ChangePolicy, OnlyTheServerOfAnIncompleteReplicaEntersMaintenance) {
  facts_.incomplete_shards.push_back({ShardId{7}, 3, {ServerId{6}}});
  EXPECT_THAT(describe_outcome(check_maintenance(map_, facts_, map_.servers(0))),
              HasSubstr("shard 7 has only 3 of 4 complete replicas"));
  EXPECT_TRUE(is_ok(check_maintenance(map_, facts_, map_.servers(5))));
  facts_.incomplete_shards.push_back({ShardId{8}, 3, {ServerId{1}}});
  EXPECT_THAT(describe_outcome(check_maintenance(map_, facts_, map_.servers(5))), HasSubstr("shard 8"));
}

TEST_F(ChangePolicy, AServerThatIsDownEntersMaintenanceOnlyIfNothingElseIsMissing) {
  map_.mutable_servers(0)->set_state(pb::SERVER_STATE_DOWN);
  facts_.status.set_degraded_segment_count(7);
  (*facts_.status.mutable_segments_by_margin())[2] = 7;
  EXPECT_TRUE(is_ok(check_maintenance(map_, facts_, map_.servers(0))));
  (*facts_.status.mutable_segments_by_margin())[1] = 1;
  EXPECT_THAT(describe_outcome(check_maintenance(map_, facts_, map_.servers(0))),
              HasSubstr("1 segments have margin 1"));
}

TEST_F(ChangePolicy, AnEvacuationNeedsSpaceOnTheRemainingServers) {
  fill_disks(375);
  EXPECT_TRUE(is_ok(check_server_evacuation(map_, facts_, map_.servers(0))));
  fill_disks(376);
  EXPECT_THAT(describe_outcome(check_server_evacuation(map_, facts_, map_.servers(0))), HasSubstr("could take"));
}

TEST_F(ChangePolicy, DeviceEvacuationIsRetriedWhileTheMapLacksAnAttachedDevice) {
  map_.mutable_servers(0)->mutable_devices()->RemoveLast();
  // The map lacks disk 13, and has disk 12 as the server's last.
  for (const DeviceId device_id : {DeviceId{13}, DeviceId{12}}) {
    EXPECT_TRUE(check_device_evacuation(map_, facts_, map_.servers(0), device_id).has_error(ErrorCode::kUnavailable));
  }
  EXPECT_TRUE(is_ok(check_device_evacuation(map_, facts_, map_.servers(1), DeviceId{22})));
  facts_.status.mutable_servers(0)->mutable_devices()->RemoveLast();
  EXPECT_TRUE(check_device_evacuation(map_, facts_, map_.servers(0), DeviceId{13}).has_error(ErrorCode::kNotFound));
}

TEST_F(ChangePolicy, FreeSpaceOnServersThatHoldEverySegmentDoesNotCount) {
  fill_disks(200);
  EXPECT_TRUE(is_ok(check_device_evacuation(map_, facts_, map_.servers(0), DeviceId{12})));
  map_.mutable_servers(5)->set_mode(pb::SERVER_MODE_EVACUATING);
  EXPECT_THAT(describe_outcome(check_device_evacuation(map_, facts_, map_.servers(0), DeviceId{12})),
              HasSubstr("could take"));
}

}  // namespace
}  // namespace paldera
