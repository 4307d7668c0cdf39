#include "manager/site_state.h"

#include <gmock/gmock.h>

#include "support/server_fixture.h"

namespace paldera {
namespace {

class MapDeltaTest : public testing::Test {
 protected:
  void install_map(std::uint64_t version) {
    map_.set_version(version);
    view_.update_map(map_);
    state_.update_health(TimePoint{});
  }

  pb::SendHeartbeat::Response get_response(std::uint64_t known_version, TimePoint now = {}) {
    pb::SendHeartbeat::Request request;
    request.set_map_version(known_version);
    pb::SendHeartbeat::Response response;
    state_.fill_response(request, response, now);
    return response;
  }

  int count_sent_servers(std::uint64_t known_version, TimePoint now = {}) {
    return get_response(known_version, now).map().servers_size();
  }

  pb::ClusterMap map_ = make_test_cluster_map(8);
  ClusterView view_{map_};
  SiteState state_{view_, ServerId{}, TimePoint{}};
};

TEST_F(MapDeltaTest, SendsOnlyChangedServers) {
  map_.mutable_servers(3)->set_state(pb::SERVER_STATE_DOWN);
  install_map(1);
  EXPECT_EQ(count_sent_servers(0), 1);
}

TEST_F(MapDeltaTest, SendsDevicesOnlyIfTheyChanged) {
  map_.mutable_servers(3)->add_devices()->set_device_id(7);
  install_map(1);
  map_.mutable_servers(3)->set_state(pb::SERVER_STATE_DOWN);
  install_map(2);
  EXPECT_EQ(get_response(0).map().servers(0).devices_size(), 1);
  EXPECT_TRUE(get_response(0).same_device_server_ids().empty());
  EXPECT_EQ(get_response(1).map().servers(0).devices_size(), 0);
  EXPECT_EQ(get_response(1).map().servers(0).state(), pb::SERVER_STATE_DOWN);
  EXPECT_THAT(get_response(1).same_device_server_ids(), testing::ElementsAre(4));
}

TEST_F(MapDeltaTest, SendsAllServersToHolderOfSkippedVersion) {
  install_map(2);
  EXPECT_EQ(count_sent_servers(1), 8);
}

TEST_F(MapDeltaTest, BoundsTheBytesSentAtOnce) {
  map_ = make_test_cluster_map(500);
  install_map(2);
  std::size_t sent_bytes = 0;
  for (int index = 0; index < 5000; ++index) sent_bytes += count_sent_servers(1) > 0 ? map_.ByteSizeLong() : 0;
  EXPECT_GT(sent_bytes, kMiB);
  EXPECT_LT(sent_bytes, 4 * kMiB);
  EXPECT_EQ(count_sent_servers(1, TimePoint{} + 100ms), 500);
}

TEST_F(MapDeltaTest, SendsLessWhileManyHeartbeatsAreLate) {
  map_ = make_test_cluster_map(500);
  install_map(2);
  const auto count_maps = [&](TimePoint now) {
    int map_count = 0;
    while (count_sent_servers(1, now) > 0) ++map_count;
    return map_count;
  };
  const int normal_count = count_maps(TimePoint{});
  TimePoint now{};
  for (; !state_.get_health().has_mass_silence(); now += 100ms) {
    ASSERT_LT(now, TimePoint{10s});
    state_.update_health(now);
  }
  const int congested_count = count_maps(now);
  EXPECT_GT(congested_count, 0);
  EXPECT_LT(congested_count, normal_count / 3);
}

TEST(SiteState, KeepsStoredStateOfServerThatHasNotReported) {
  pb::ClusterMap map = make_test_cluster_map(8);
  for (pb::ServerInfo& server : *map.mutable_servers()) server.set_state(pb::SERVER_STATE_UP);
  ClusterView view(map);
  SiteState state(view, ServerId{}, TimePoint{});

  map.set_version(1);
  map.mutable_servers(3)->set_state(pb::SERVER_STATE_RECONCILING);
  state.apply_server_changes(map);
  EXPECT_EQ(map.servers(3).state(), pb::SERVER_STATE_RECONCILING);
  view.update_map(map);
  state.update_health(TimePoint{});
  EXPECT_EQ(state.get_health().get_state(ServerId{4}), pb::SERVER_STATE_RECONCILING);
}

class CapacityRefusalTest : public testing::Test {
 protected:
  // Each server reports 2 disks with space for `chunk_count` chunks in all. Returns whether new files are then refused.
  bool is_refusing_at(const std::array<std::uint64_t, 8>& used_counts, std::uint64_t chunk_count = 100) {
    ++serial_;
    for (std::uint32_t index = 0; index < used_counts.size(); ++index) {
      pb::SendHeartbeat::Request request;
      request.set_server_id(index + 1);
      request.set_serial(serial_);
      request.set_program_format_version(view_.get_format_version());
      *request.mutable_configuration() = view_.get_map();
      request.mutable_load()->set_capacity_total_bytes(chunk_count * view_.get_settings().chunk_size_bytes());
      request.mutable_load()->set_capacity_used_bytes(used_counts[index] * view_.get_settings().chunk_size_bytes());
      for (const pb::Tier tier : {pb::TIER_FLASH, pb::TIER_CAPACITY, pb::TIER_CAPACITY}) {
        pb::DeviceInfo& device = *request.mutable_device_list()->add_devices();
        device.set_device_id(10 * index + request.device_list().devices_size());
        device.set_tier(tier);
      }
      EXPECT_TRUE(state_.record_heartbeat(request, now_).is_ok());
    }
    state_.update_admission(now_);
    return !state_.get_admission().get_refusals().empty();
  }

  ClusterView view_{make_test_cluster_map(8, 4, 3)};
  SiteState state_{view_, ServerId{}, TimePoint{}};
  std::uint64_t serial_ = 0;
  TimePoint now_{};
};

TEST_F(CapacityRefusalTest, OutlastsAMoveFromTheFullestServers) {
  EXPECT_TRUE(is_refusing_at({96, 96, 94, 94, 94, 94, 94, 92}));
  EXPECT_TRUE(is_refusing_at({96, 94, 94, 94, 94, 94, 94, 94}));
}

TEST_F(CapacityRefusalTest, OutlastsTheSecondCopiesOfRunningMoves) {
  EXPECT_FALSE(is_refusing_at({94, 94, 94, 94, 94, 94, 94, 94}));
  EXPECT_TRUE(is_refusing_at({96, 96, 96, 96, 96, 96, 96, 96}));
  EXPECT_TRUE(is_refusing_at({94, 94, 94, 94, 94, 94, 94, 94}));
}

TEST_F(CapacityRefusalTest, EndsTwoChunksPerDiskBelowTheRefusalLevel) {
  EXPECT_TRUE(is_refusing_at({951, 951, 951, 951, 951, 951, 951, 951}, 1000));
  EXPECT_TRUE(is_refusing_at({947, 947, 947, 947, 947, 947, 947, 947}, 1000));
  EXPECT_FALSE(is_refusing_at({945, 945, 945, 945, 945, 945, 945, 945}, 1000));
  EXPECT_FALSE(is_refusing_at({949, 949, 949, 949, 949, 949, 949, 949}, 1000));
}

TEST_F(CapacityRefusalTest, EndsAMinuteAfterATransientPeak) {
  EXPECT_TRUE(is_refusing_at({97, 97, 97, 97, 97, 97, 97, 97}));
  now_ += 59s;
  EXPECT_TRUE(is_refusing_at({93, 93, 93, 93, 93, 93, 93, 93}));
  now_ += 2s;
  EXPECT_FALSE(is_refusing_at({93, 93, 93, 93, 93, 93, 93, 93}));
}

TEST_F(CapacityRefusalTest, EndsBelowTheWatermarkOnDisksOfFewChunks) {
  EXPECT_TRUE(is_refusing_at({8, 8, 8, 8, 8, 8, 8, 8}, 8));
  EXPECT_FALSE(is_refusing_at({7, 7, 7, 7, 7, 7, 7, 7}, 8));
}

}  // namespace
}  // namespace paldera
