#include <gmock/gmock.h>

#include "manager/model_site_test.h"

namespace paldera {
namespace {

using testing::HasSubstr;

pb::ServerState get_state(ModelSite& site, std::size_t observer_index, std::size_t server_index) {
  return site.get_map(observer_index).servers(static_cast<int>(server_index)).state();
}

std::size_t count_down_servers(ModelSite& site, std::size_t observer_index) {
  return std::ranges::count(site.get_map(observer_index).servers(), pb::SERVER_STATE_DOWN, &pb::ServerInfo::state);
}

// A server at the given distance after the manager.
std::size_t get_follower_index(ModelSite& site, std::size_t distance) {
  return (site.get_manager_index() + distance) % site.servers.size();
}

void block_traffic(ModelSite& site, std::size_t source_index, std::size_t destination_index) {
  site.world.get_network().set_blocked(site.get_host(source_index).get_name(),
                                       site.get_host(destination_index).get_name(), true);
}

Status restart_server(ModelSite& site, std::size_t index, const pb::ClusterMap& configured_map) {
  site.start_server(index, configured_map);
  return site.world.run_task(site.servers[index].service->wait_for_stored_map());
}

enum class Fault { kKill, kPause, kIsolate };

class ManagerFaultTest : public testing::TestWithParam<Fault> {};

TEST_P(ManagerFaultTest, ManagerIsReplacedOnceAndMarkedDown) {
  ModelSite site({make_test_cluster_map(16)});
  const std::size_t manager_index = site.get_manager_index();
  const std::size_t observer_index = get_follower_index(site, 9);
  SimulatedHost& host = site.get_host(manager_index);
  if (GetParam() == Fault::kKill) site.kill_server(manager_index);
  host.get_clock().set_paused(GetParam() == Fault::kPause);
  site.world.get_network().set_isolated(host.get_name(), GetParam() == Fault::kIsolate);

  const TimePoint fault_time = site.world.get_clock().get_time();
  const auto get_elapsed_ms = [&] { return static_cast<int>((site.world.get_clock().get_time() - fault_time) / 1ms); };
  ASSERT_TRUE(site.world.run_until([&] { return site.get_manager_index() != manager_index; }, 1500ms));
  RecordProperty("replacement_ms", get_elapsed_ms());
  ASSERT_TRUE(site.world.run_until([&] { return count_down_servers(site, observer_index) == 1; }, 1s));
  RecordProperty("down_ms", get_elapsed_ms());
  const std::int64_t term = site.get_term();
  site.world.run_for(10s);
  EXPECT_EQ(site.get_status(observer_index).servers_up(), 15);

  host.get_clock().set_paused(false);
  site.world.get_network().heal_partitions();
  if (GetParam() == Fault::kKill) site.start_server(manager_index, site.options.map);
  const pb::ClusterMap down_map = site.get_map(observer_index);
  const auto get_entry = [&] { return site.get_map(observer_index).servers(static_cast<int>(manager_index)); };
  // Peers that report the former process as unreachable stop only when the map has the new incarnation.
  bool has_incarnation_update = false;
  const TimePoint end_time = site.world.get_clock().get_deadline(5s);
  ASSERT_TRUE(site.world.run_until(
      [&] {
        if (get_entry().state() != pb::SERVER_STATE_DOWN) return true;
        has_incarnation_update =
            get_entry().incarnation() != down_map.servers(static_cast<int>(manager_index)).incarnation();
        return false;
      },
      5s));
  site.world.run_for(end_time - site.world.get_clock().get_time());
  EXPECT_EQ(site.get_status(manager_index).servers_up(), 16);
  EXPECT_EQ(site.get_map(observer_index).version(), down_map.version() + (has_incarnation_update ? 2 : 1));
  EXPECT_EQ(site.get_term(), term);
}

INSTANTIATE_TEST_SUITE_P(Faults, ManagerFaultTest, testing::Values(Fault::kKill, Fault::kPause, Fault::kIsolate));

TEST(ManagerService, ManagerGetsGracePeriodOnlyAfterSeveralShortTerms) {
  ModelSite site({make_test_cluster_map(16)});
  const auto replace_manager = [&] {
    const std::size_t manager_index = site.get_manager_index();
    const TimePoint fault_time = site.world.get_clock().get_time();
    site.kill_server(manager_index);
    EXPECT_TRUE(site.world.run_until([&] { return site.get_manager_index() != manager_index; }, 30s));
    const Duration delay = site.world.get_clock().get_time() - fault_time;
    site.world.run_for(300ms);
    return delay;
  };
  site.world.run_for(15s);
  for (int count = 0; count < 3; ++count) EXPECT_LT(replace_manager(), 1500ms);
  EXPECT_GT(replace_manager(), 1500ms);
  EXPECT_GT(replace_manager(), 3500ms);
  site.world.run_for(30s);
  for (int count = 0; count < 2; ++count) EXPECT_LT(replace_manager(), 1500ms);
}

TEST(ManagerService, IdleSiteWritesNothingToCoordinator) {
  ModelSite site;
  const std::int64_t revision = site.etcd.revision;
  site.world.run_for(60s);
  EXPECT_EQ(site.etcd.revision, revision);
}

TEST(ManagerService, ServerThatCannotReachManagerDoesNotDeposeIt) {
  ModelSite site;
  const std::size_t follower_index = get_follower_index(site, 1);
  const std::int64_t term = site.get_term();
  block_traffic(site, follower_index, site.get_manager_index());
  site.world.run_for(30s);
  EXPECT_EQ(site.get_term(), term);
  EXPECT_EQ(get_state(site, follower_index, follower_index), pb::SERVER_STATE_DOWN);
}

TEST(ManagerService, ServerThatOnlyManagerReachesIsDownUntilHealed) {
  ModelSite site;
  const std::size_t manager_index = site.get_manager_index();
  const std::size_t isolated_index = get_follower_index(site, 2);
  for (std::size_t index = 0; index < site.servers.size(); ++index) {
    if (index != manager_index && index != isolated_index) block_traffic(site, index, isolated_index);
  }
  ASSERT_TRUE(site.world.run_until([&] { return count_down_servers(site, manager_index) != 0; }, 6s));
  const std::uint64_t map_version = site.get_map(manager_index).version();
  site.world.run_for(30s);
  EXPECT_EQ(site.get_map(manager_index).version(), map_version);
  EXPECT_EQ(get_state(site, manager_index, isolated_index), pb::SERVER_STATE_DOWN);
  site.world.get_network().heal_partitions();
  EXPECT_TRUE(site.world.run_until([&] { return count_down_servers(site, manager_index) == 0; }, 2s));
}

TEST(ManagerService, ManagerWithoutCoordinatorIsReplaced) {
  ModelSite site;
  const std::size_t manager_index = site.get_manager_index();
  site.world.get_network().set_blocked(site.get_host(manager_index).get_name(), "etcd", true);
  EXPECT_TRUE(site.world.run_until([&] { return site.get_manager_index() != manager_index; }, 6s));
  site.world.run_for(5s);
  EXPECT_EQ(site.get_status().servers_up(), 8);
}

TEST(ManagerService, AnswersStatusWithoutCoordinator) {
  ModelSite site;
  site.etcd.has_quorum = false;
  site.world.run_for(20s);
  EXPECT_EQ(site.get_status().servers_up(), 8);
  site.kill_server(get_follower_index(site, 1));
  site.world.run_for(2s);
  EXPECT_EQ(site.get_status(site.get_manager_index()).servers_up(), 7);
}

TEST(ManagerService, ConvergesWhileCoordinatorCallsTimeOut) {
  ModelSite site;
  site.etcd.timeout_probability = 0.4;
  for (int round = 0; round < 10; ++round) {
    const std::size_t manager_index = site.get_manager_index();
    site.kill_server(manager_index);
    site.world.run_for(round * 500ms);
    site.start_server(manager_index, site.options.map);
    site.world.run_for(3s);
  }
  site.etcd.timeout_probability = 0;
  site.world.run_for(10s);
  EXPECT_EQ(site.get_status().servers_up(), 8);
  for (std::size_t index = 1; index < 8; ++index) {
    EXPECT_EQ(site.get_map(index).DebugString(), site.get_map(0).DebugString());
  }
}

TEST(ManagerService, MapShowsReconcilingServersAndFailedDevices) {
  ModelSite site;
  site.servers[4].is_reconciled = false;
  site.servers[4].chunk_store.devices[2].set_is_failed(true);
  site.start_server(4, site.options.map);
  site.world.run_for(2s);
  const pb::ServerInfo server = site.get_map(1).servers(4);
  EXPECT_EQ(server.state(), pb::SERVER_STATE_RECONCILING);
  EXPECT_EQ(server.incarnation(), site.get_fixture(4).get_incarnation());
  EXPECT_TRUE(server.devices(2).is_failed());
  EXPECT_EQ(site.get_status().failed_device_count(), 1);
  site.servers[4].is_reconciled = true;
  site.world.run_for(500ms);
  EXPECT_EQ(get_state(site, 1, 4), pb::SERVER_STATE_UP);
}

TEST(ManagerService, StatusAsksShardsAndCountsAnswers) {
  ModelSite site;
  site.shards.summaries[0].set_undrained_bytes(123);
  EXPECT_EQ(site.get_status().undrained_bytes(), 123);
  site.shards.unavailable_shard_count = 1;
  const pb::SiteStatus status = site.get_status();
  EXPECT_EQ(status.undrained_bytes(), 123);
  EXPECT_EQ(status.shards_available(), 3);
  EXPECT_FALSE(status.has_seconds_until_backlog_cleared());
}

// Polls the status at the manager, while one server's messages to it are delayed by half a failure timeout.
pb::SiteStatus wait_for_status_during_delay(ModelSite& site,
                                            const std::function<bool(const pb::SiteStatus&)>& predicate) {
  const std::size_t manager_index = site.get_manager_index();
  block_traffic(site, get_follower_index(site, 1), manager_index);
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    co_await site.world.get_clock().sleep_for(site.get_fixture(manager_index).get_view().get_failure_timeout() / 2);
    site.world.get_network().heal_partitions();
  });
  const Deadline deadline = site.world.get_clock().get_deadline(10s);
  for (;;) {
    pb::SiteStatus status = site.get_status(manager_index);
    if (predicate(status)) return status;
    CHECK(site.world.get_clock().get_time() < deadline);
  }
}

ModelOptions make_options_with_long_failure_timeout() {
  ModelOptions options;
  options.map.mutable_settings()->set_failure_timeout_ns(Duration(4s).count());
  return options;
}

void configure_quota(ModelSite& site) {
  pb::ClusterMap map = site.options.map;
  pb::BeamlineSettings& beamline = *map.mutable_settings()->add_beamlines();
  beamline.set_name("new");
  beamline.set_quota_bytes(kGiB);
  for (const ModelSite::Server& server : site.servers) {
    if (server.service) server.service->update_configured_map(map);
  }
}

bool has_beamline(const pb::SiteStatus& status) { return status.beamlines_size() > 0; }

TEST(ManagerService, StatusReportsSettingOnceEveryServerHasIt) {
  ModelSite site(make_options_with_long_failure_timeout());
  configure_quota(site);
  wait_for_status_during_delay(site, has_beamline);
  for (std::size_t index = 0; index < site.servers.size(); ++index) {
    EXPECT_EQ(site.get_map(index).settings().beamlines_size(), 1) << index;
  }
}

TEST(ManagerService, StatusReportsRefusalOnceEveryGateRefuses) {
  ModelSite site(make_options_with_long_failure_timeout());
  for (ModelSite::Server& server : site.servers) server.chunk_store.load.set_is_state_directory_full(true);
  wait_for_status_during_delay(site, [](const pb::SiteStatus& status) { return status.admission_cause() == "state"; });
  for (ModelSite::Server& server : site.servers) {
    const Deadline deadline = site.world.get_clock().get_deadline(10s);
    EXPECT_TRUE(
        has_error(site.world.run_task(server.service->get_admission_gate().acquire_bytes({"b", 1, 1, true}, deadline)),
                  ErrorCode::kFull));
  }
}

TEST(ManagerService, StatusWaitsForDeadServerOnlyAfterChangeAndUntilItIsSilent) {
  ModelSite site(make_options_with_long_failure_timeout());
  const std::size_t manager_index = site.get_manager_index();
  site.kill_server(get_follower_index(site, 1));
  const TimePoint kill_time = site.world.get_clock().get_time();
  site.get_status(manager_index);
  EXPECT_LT(site.world.get_clock().get_time() - kill_time, 10ms);
  configure_quota(site);
  site.world.run_for(1s);
  EXPECT_TRUE(has_beamline(site.get_status(manager_index)));
  EXPECT_LT(site.world.get_clock().get_time() - kill_time, 4200ms);
}

TEST(ManagerService, FiveHundredServersElectOneManagerAndFitTheMap) {
  ModelSite site({.map = make_test_cluster_map(500, 10, 4), .disk_count = 24});
  EXPECT_EQ(site.get_status().servers_up(), 500);
  RecordProperty("map_bytes", static_cast<int>(site.etcd.entries["site/map"].value.size()));
  EXPECT_LT(site.etcd.entries["site/map"].value.size(), 500'000);
  const std::size_t observer_index = get_follower_index(site, 300);
  const std::int64_t revision = site.etcd.revision;
  site.kill_server(site.get_manager_index());
  site.world.run_for(3s);
  EXPECT_EQ(site.etcd.revision, revision + 2);
  EXPECT_EQ(site.get_status(observer_index).servers_up(), 499);
}

TEST(Configuration, ContradictionNamesTheSetting) {
  ModelSite site;
  site.publish_file("existing", 0, 1);
  site.world.run_for(1s);
  pb::ClusterMap map = site.options.map;
  map.mutable_settings()->set_shard_count(8);
  EXPECT_THAT(restart_server(site, 3, map).get_error().message, HasSubstr("shard_count=8"));

  map = site.options.map;
  pb::BeamlineSettings& beamline = *map.mutable_settings()->add_beamlines();
  beamline.set_name("existing");
  beamline.set_dataset_depth(2);
  EXPECT_THAT(restart_server(site, 3, map).get_error().message, HasSubstr("existing dataset_depth=2"));
  beamline.set_name("new");
  EXPECT_TRUE(is_ok(restart_server(site, 3, map)));
}

TEST(Configuration, SettingsChangeOnceMostServersHaveThem) {
  ModelSite site;
  pb::ClusterMap map = site.options.map;
  map.mutable_settings()->set_backlog_limit_bytes(kGiB);
  for (std::size_t index = 0; index < 8; ++index) {
    ASSERT_TRUE(is_ok(restart_server(site, index, map)));
    site.world.run_for(3s);
    EXPECT_EQ(site.get_map(7).settings().backlog_limit_bytes(), index < 4 ? kTiB : kGiB) << index;
  }
  ASSERT_TRUE(is_ok(restart_server(site, 0, site.options.map)));
  site.world.run_for(3s);
  EXPECT_EQ(site.get_map(0).settings().backlog_limit_bytes(), kGiB);
}

TEST(Configuration, NewDepthIsPendingUntilEveryShardHasIt) {
  ModelSite site;
  site.shards.unavailable_shard_count = 1;
  pb::ClusterMap map = site.options.map;
  pb::BeamlineSettings& beamline = *map.mutable_settings()->add_beamlines();
  beamline.set_name("new");
  beamline.set_dataset_depth(2);
  for (const ModelSite::Server& server : site.servers) server.service->update_configured_map(map);
  site.world.run_for(3s);
  EXPECT_EQ(site.get_map(0).settings().beamlines(0).pending_dataset_depth(), 2);
  EXPECT_EQ(site.get_map(0).settings().beamlines(0).dataset_depth(), 0);
  EXPECT_EQ(site.get_status().beamlines_size(), 0);

  site.shards.unavailable_shard_count = 0;
  site.world.run_for(3s);
  EXPECT_EQ(site.get_map(0).settings().beamlines(0).pending_dataset_depth(), 0);
  EXPECT_EQ(site.get_map(0).settings().beamlines(0).dataset_depth(), 2);
  EXPECT_EQ(site.get_status().beamlines_size(), 1);
}

TEST(ManagerService, NewManagerKeepsTheDownDuration) {
  ModelSite site;
  const std::size_t down_index = get_follower_index(site, 6);
  site.kill_server(down_index);
  site.world.run_for(30s);
  const std::size_t observer_index = get_follower_index(site, 3);
  site.kill_server(site.get_manager_index());
  site.world.run_for(3s);
  EXPECT_GT(site.get_status(observer_index).servers(static_cast<int>(down_index)).down_seconds(), 30);
}

TEST(Configuration, AddedServerJoins) {
  ModelSite site;
  site.add_server();
  ASSERT_TRUE(is_ok(restart_server(site, 8, make_test_cluster_map(9))));
  site.world.run_for(2s);
  EXPECT_EQ(site.get_map(2).servers(8).address(), "primary-9:7000");
  EXPECT_EQ(site.get_status().servers_up(), 9);
}

TEST(Configuration, AnotherRoleIsRefusedExceptForNewPrimary) {
  ModelOptions options;
  options.map.set_role(pb::SITE_ROLE_REPLICA);
  options.map.mutable_peer()->set_site_name("old");
  ModelSite site(options);
  pb::ClusterMap primary_map = options.map;
  primary_map.set_role(pb::SITE_ROLE_PRIMARY);
  primary_map.mutable_peer()->set_site_name("new");
  EXPECT_TRUE(has_error(restart_server(site, 1, primary_map), ErrorCode::kInvalidArgument));
  site.world.run_for(2s);
  EXPECT_EQ(site.get_map(5).role(), pb::SITE_ROLE_REPLICA);

  const auto promote_site = [](pb::ClusterMap& map) {
    map.set_role(pb::SITE_ROLE_PROMOTED);
    return Status{};
  };
  ASSERT_TRUE(is_ok(site.world.run_task(site.servers[2].service->change_map(promote_site, kNoDeadline))));
  ASSERT_TRUE(is_ok(restart_server(site, 1, options.map)));
  site.world.run_for(2s);
  EXPECT_EQ(site.get_map(5).role(), pb::SITE_ROLE_PROMOTED);

  ASSERT_TRUE(is_ok(restart_server(site, 1, primary_map)));
  site.world.run_for(3s);
  EXPECT_EQ(site.get_map(5).role(), pb::SITE_ROLE_PRIMARY);
  EXPECT_EQ(site.get_map(5).peer().site_name(), "new");
}

class KeyTest : public testing::Test {
 protected:
  Result<pb::CreateKey::Response> create_key(const std::string& path_prefix) {
    pb::CreateKey::Request request;
    request.mutable_key()->add_grants()->set_path_prefix(path_prefix);
    return site_.call_server<pb::CreateKey>(2, request);
  }
  Status revoke_key(std::string_view access_key) {
    pb::RevokeKey::Request request;
    request.set_access_key(std::string(access_key));
    return to_status(site_.call_server<pb::RevokeKey>(5, request));
  }

  ModelSite site_;
};

TEST_F(KeyTest, KeyWorksAtOnceAndRevocationReachesEveryServer) {
  const pb::AccessKey key = require_value(create_key("/a")).key();
  EXPECT_TRUE(is_ok(site_.world.run_task(site_.get_fixture(6).get_key_ring().resolve_principal(key.access_key()))));
  ASSERT_TRUE(is_ok(revoke_key(key.access_key())));
  site_.world.run_for(500ms);
  for (std::size_t index = 0; index < 8; ++index) {
    EXPECT_THAT(site_.get_fixture(index).get_key_ring().find_principal(key.access_key()).get_error().message,
                HasSubstr("revoked"));
  }
  ASSERT_TRUE(is_ok(site_.world.run_task(site_.servers[0].service->merge_keys({key}, kNoDeadline))));
  EXPECT_TRUE(require_value(site_.call_server<pb::ListKeys>(3, {})).keys(0).is_revoked());
}

TEST_F(KeyTest, ListIsEmptyForACallerThatHasAllKeysAndRevocations) {
  const std::string access_key = require_value(create_key("/a")).key().access_key();
  const auto count_listed_keys = [&](std::uint64_t known_digest) {
    pb::ListKeys::Request request;
    request.set_known_digest(known_digest);
    return require_value(site_.call_server<pb::ListKeys>(3, request)).keys_size();
  };
  EXPECT_EQ(count_listed_keys(0), 1);
  const std::uint64_t digest = site_.servers[3].service->compute_key_digest();
  EXPECT_EQ(count_listed_keys(digest), 0);
  ASSERT_TRUE(is_ok(revoke_key(access_key)));
  EXPECT_EQ(count_listed_keys(digest), 1);
}

TEST_F(KeyTest, RevocationNamesServerThatHasNotConfirmed) {
  pb::RevokeKey::Request request;
  request.set_access_key(require_value(create_key("/a")).key().access_key());
  site_.kill_server(7);
  site_.world.run_for(5s);
  const auto response = require_value(site_.call_server<pb::RevokeKey>(5, request));
  EXPECT_THAT(response.peer_status().message(), testing::EndsWith(": " + site_.options.map.servers(7).name()));
}

TEST_F(KeyTest, RestartedServerGetsMoreKeysThanOneFrameHolds) {
  std::vector<pb::AccessKey> keys(300);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    keys[index].set_access_key(fmt::format("KEY{}", index));
    keys[index].set_description(std::string(60'000, 'x'));
  }
  ASSERT_TRUE(is_ok(site_.world.run_task(site_.servers[0].service->merge_keys(keys, kNoDeadline))));
  const std::size_t index = get_follower_index(site_, 4);
  ASSERT_TRUE(is_ok(restart_server(site_, index, site_.options.map)));
  site_.world.run_for(10s);
  EXPECT_EQ(site_.servers[index].service->get_key_revision(), site_.servers[0].service->get_key_revision());
}

TEST_F(KeyTest, RefusesBadRequests) {
  EXPECT_TRUE(has_error(create_key("a/../b"), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(site_.call_server<pb::CreateKey>(0, {}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(revoke_key("UNKNOWN"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(revoke_key(kAdminAccessKey), ErrorCode::kInvalidArgument));
}

TEST_F(KeyTest, OnlyAdminKeysSeeDevicePathsInTheMap) {
  pb::DeviceInfo& failed_device = site_.servers[0].chunk_store.devices.back();
  failed_device.set_is_failed(true);
  site_.world.run_for(2s);
  const auto get_last_device = [](const pb::GetClusterMap::Response& response) {
    return *response.map().servers(0).devices().rbegin();
  };
  EXPECT_EQ(get_last_device(require_value(site_.call_server<pb::GetClusterMap>(0, {}))).path(), failed_device.path());

  const auto created = require_value(create_key("/a/proposal"));
  const auto client = RpcClient::create(site_.world.get_host("visitor").get_runtime(),
                                        {{created.key().access_key(), created.secret_key()}});
  client->set_addresses(ServerId{1}, {site_.options.map.servers(0).address()});
  const pb::DeviceInfo device = get_last_device(require_value(site_.world.run_task(
      client->call_method<pb::GetClusterMap>(ServerId{1}, {}, site_.world.get_clock().get_deadline(5s)))));
  EXPECT_TRUE(device.is_failed());
  EXPECT_EQ(device.path(), "");
}

TEST_F(KeyTest, KeySeesOnlyItsBeamlines) {
  site_.publish_file("a", 0, 1);
  site_.publish_file("b", 1, 1);
  site_.world.run_for(1s);
  const auto created = require_value(create_key("/a/proposal"));
  const auto client = RpcClient::create(site_.world.get_host("visitor").get_runtime(),
                                        {{created.key().access_key(), created.secret_key()}});
  client->set_addresses(ServerId{1}, {site_.options.map.servers(0).address()});
  const Deadline deadline = site_.world.get_clock().get_deadline(5s);
  const auto status =
      require_value(site_.world.run_task(client->call_method<pb::GetStatus>(ServerId{1}, {}, deadline)));
  ASSERT_EQ(status.status().beamlines_size(), 1);
  EXPECT_EQ(status.status().beamlines(0).name(), "a");
  const auto map =
      require_value(site_.world.run_task(client->call_method<pb::GetClusterMap>(ServerId{1}, {}, deadline)));
  EXPECT_EQ(map.map().settings().beamlines_size(), 1);
  EXPECT_EQ(site_.get_status().beamlines_size(), 2);
}

}  // namespace
}  // namespace paldera
