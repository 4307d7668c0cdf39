#include "client/remote_safety.h"
#include "replication/compared_shards.h"
#include "simulation/replication_fixture.h"
#include "status/health.h"

namespace paldera {
namespace {

// What the sites answer while either of them may be an older copy.
class RestartedSiteTest : public ReplicationFixture {
 protected:
  static constexpr char kPath[] = "/b/p/d/sub/f";

  Status put_text(const std::string& path, std::string_view text) {
    return to_status(run_task(primary_->put_file(path, Buffer::copy_from(text))));
  }

  void restart_each_server(SimulatedSite& site) {
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      site.get_server(index).kill_process();
      world_.run_for(1s);
      site.get_server(index).start_process();
      ASSERT_TRUE(cluster_.wait_until_ready(site));
    }
  }

  bool has_history_alert(SimulatedSite& site) {
    return std::ranges::any_of(
        assess_health(require_value(cluster_.get_status(site))).findings,
        [](const auto& finding) { return std::string_view(finding.condition->name) == "history_unknown"; });
  }

  // Asks the primary about kPath and its ancestors, which North has acknowledged, in every way.
  void expect_remote_safety(bool is_expected) {
    const pb::Entry file = require_value(run_task(primary_->look_up_entry(kPath)));
    std::vector<pb::Entry> entries{
        file, require_value(run_task(primary_->open_file_by_id("/b/p/d", file.sequence())))->get_entry()};
    for (const char* path : {"/", "/b/p", "/b/p/d", "/b/p/d/sub"}) {
      entries.push_back(
          require_value(run_task(primary_->list_directory({.path = path, .computes_directory_safety = true})))
              .entries(0));
    }
    for (const pb::Entry& entry : entries) {
      EXPECT_EQ(entry.is_remote_safe(), is_expected) << entry.path();
      EXPECT_TRUE(is_entry_acknowledged(entry)) << entry.path();
      EXPECT_EQ(run_task(primary_->wait_until_remote_safe(entry.path(), TimePoint{})).is_ok(), is_expected)
          << entry.path();
    }
    pb::ReadEvents::Request request;
    request.set_dataset_path("/b/p/d");
    request.set_from_sequence(file.sequence());
    request.set_limit(1);
    request.set_includes_remote_safety(true);
    const auto page = require_value(run_task(primary_->read_events(request)));
    EXPECT_EQ(page.is_remote_safe(0), is_expected);
    EXPECT_EQ(page.dataset().remote_safe_sequence(), is_expected ? file.sequence() : 0);
    EXPECT_EQ(page.dataset().acknowledged_sequence(), file.sequence());
  }
};

TEST_F(RestartedSiteTest, RemoteSafetyEndsWithTheLeaseAndReturnsWithTheContact) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  world_.run_for(3 * kReplicaLeaseDuration);
  cluster_.set_wan_cut(true);
  world_.run_for(kReplicaLeaseDuration / 2);
  expect_remote_safety(true);
  world_.run_for(kReplicaLeaseDuration / 2);
  expect_remote_safety(false);
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_primary())).backlog_event_count(), 0);

  TaskGroup tasks;
  tasks.spawn_task([this]() -> Task<void> {
    co_await world_.get_clock().sleep_for(70s);
    cluster_.set_wan_cut(false);
  });
  wait_until_remote_safe("/");
  EXPECT_EQ(tasks.get_task_count(), 0);
  expect_remote_safety(true);
}

TEST_F(RestartedSiteTest, RestartsWithTheWanUpRefuseNoWriteAndInterruptNoRemoteSafety) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  SimulatedSite& primary = cluster_.get_primary();
  restart_each_server(primary);
  expect_remote_safety(true);
  for (const auto& site : cluster_.get_sites()) (void)snapshot_site(world_, *site);
  expect_remote_safety(true);
  (void)snapshot_site(world_, primary);
  EXPECT_FALSE(require_value(run_task(primary_->look_up_name("/b/p/d/new"))).entry);
  (void)snapshot_site(world_, primary);
  EXPECT_TRUE(is_ok(put_text("/b/p/d/new", "new")));
}

TEST_F(RestartedSiteTest, RolledBackNorthServesNobodyWhileThePrimaryHasALease) {
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_north();
  const auto call_briefly = [&](auto call) {
    return to_status(
        run_task(run_with_deadline(world_.get_clock(), world_.get_clock().get_deadline(5s), std::move(call))));
  };
  EXPECT_FALSE(call_briefly(north_->call_site<pb::DeclarePrimaryLost>({})).is_ok());
  EXPECT_FALSE(call_briefly(north_->call_site<pb::ConfirmHistory>({})).is_ok());
  expect_remote_safety(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  expect_remote_safety(false);
  cluster_.set_wan_cut(false);
  for (int count = 0; count < 100; ++count, world_.run_for(100ms)) {
    ASSERT_FALSE(require_value(run_task(primary_->look_up_entry(kPath))).is_remote_safe());
  }
}

TEST_F(RestartedSiteTest, ConfirmedNorthServesReadsAndGrantsNoLease) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  SimulatedSite& north = cluster_.get_north();
  restart_site(north, pb::SITE_ROLE_REPLICA, false);
  EXPECT_TRUE(has_error(check_file(*north_, kPath), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_history_alert(north));
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ConfirmHistory>({}))));
  EXPECT_TRUE(is_ok(check_file(*north_, kPath)));
  EXPECT_FALSE(has_history_alert(north));
  EXPECT_TRUE(require_value(run_task(connect_as_server(north)->call_site<pb::ExchangeComparedShards>({})))
                  .shards()
                  .shard_ids()
                  .empty());
}

TEST_F(RestartedSiteTest, RolledBackPrimaryServesNobodyUntilNorthHasComparedIt) {
  for (const char* path : {"/b/p/d/reused", "/b/p/intact/a"}) ASSERT_TRUE(is_ok(put_text(path, "old")));
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary(), /*establishes_history=*/false);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/reused"))));
  wait_until_remote_safe("/");
  for (const char* path : {"/b/p/d/reused", "/b/p/d/later", "/b/p/new/later"})
    ASSERT_TRUE(is_ok(put_text(path, "new")));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  for (const char* path : {"/b/p/d/reused", "/b/p/d/later", "/b/p/new/later", "/b/q"}) {
    EXPECT_TRUE(has_error(run_task(primary_->look_up_entry(path)), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(run_task(primary_->look_up_name(path)), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(check_file(*primary_, path), ErrorCode::kPrimaryUnreachable)) << path;
  }
  EXPECT_TRUE(has_error(run_task(primary_->list_directory({.path = "/b/p/d"})), ErrorCode::kPrimaryUnreachable));
  EXPECT_FALSE(put_text("/b/p/d/later", "other").is_ok());
  EXPECT_FALSE(run_task(primary_->make_directory("/b/p/d/later", false)).is_ok());
  EXPECT_TRUE(has_history_alert(cluster_.get_primary()));

  cluster_.set_wan_cut(false);
  ASSERT_TRUE(is_ok(put_text("/b/p/intact/b", "new")));
  world_.run_for(40s);
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/b/p/d/later")), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/b/q")), ErrorCode::kNotFound));
  EXPECT_FALSE(has_history_alert(cluster_.get_primary()));
}

TEST_F(RestartedSiteTest, WritersLookupAtARolledBackPrimaryWaitsForAReachableNorth) {
  put_file("/b/p/d/a", 10);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary(), /*establishes_history=*/false);
  put_file("/b/p/d/b", 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  TaskGroup tasks;
  tasks.spawn_task([this]() -> Task<void> {
    co_await world_.get_clock().sleep_for(2s);
    cluster_.set_wan_cut(false);
  });
  EXPECT_FALSE(require_value(run_task(primary_->look_up_name("/b/p/other/f"))).entry);
  EXPECT_TRUE(has_error(run_task(primary_->look_up_name("/b/p/d/b")), ErrorCode::kPrimaryUnreachable));
}

TEST_F(RestartedSiteTest, ConfirmationOfAPrimaryGivesNoLeaseAndLastsUntilAllServersStop) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  SimulatedSite& primary = cluster_.get_primary();
  const auto roll_back_primary = take_snapshot(primary, /*establishes_history=*/false);
  expect_remote_safety(false);
  restart_each_server(primary);
  EXPECT_TRUE(is_ok(put_text("/b/p/e/first", "first")));
  roll_back_primary();
  EXPECT_FALSE(put_text("/b/p/e/first", "other").is_ok());
}

TEST_F(RestartedSiteTest, FollowerWaitsUntilARestartedPrimaryIsCompared) {
  put_file(kPath, 10);
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary(), /*establishes_history=*/false);
  cluster_.set_wan_cut(true);
  roll_back_primary();
  std::optional<Status> outcome;
  std::uint64_t event_count = 0;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    outcome = to_status(co_await primary_->follow_dataset("/b/p/d", 1, [&](pb::Event) -> Task<Status> {
      ++event_count;
      co_return Status{};
    }));
  });
  world_.run_for(45s);
  EXPECT_EQ(event_count, 0U);
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  EXPECT_GT(event_count, 0U);
  EXPECT_FALSE(outcome);
}

class BackloggedRestartTest : public ReplicationFixture {
 protected:
  explicit BackloggedRestartTest(std::uint64_t link_rate = 1'000'000)
      : ReplicationFixture({.wan_bytes_per_second = link_rate,
                            .adjust_settings = [](pb::SiteSettings& settings) { settings.set_shard_count(1); }}) {}

  // Returns whether the primary is compared within a minute of a restart that follows the WAN's return by `delay`.
  bool restart_behind_backlog(Duration delay) {
    constexpr int kDatasetCount = 250;
    for (int index = 0; index < kDatasetCount; ++index) put_file(fmt::format("/b/p/d{}/first", index), 0);
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
    for (int index = 0; index < 30 * kDatasetCount; ++index) {
      put_file(fmt::format("/b/p/d{}/{}", index % kDatasetCount, index), 10'000);
    }
    cluster_.set_wan_cut(false);
    world_.run_for(delay);
    SimulatedSite& site = cluster_.get_primary();
    site.kill_processes();
    world_.run_for(1s);
    for (std::size_t index = 0; index < site.get_server_count(); ++index) site.get_server(index).start_process();
    EXPECT_TRUE(cluster_.wait_until_ready(site));
    const bool is_compared =
        cluster_.wait_for_status(site, [](const auto& status) { return !status.has_history_wait_seconds(); }, 1min);
    // More datasets remain than are active, so the queue has not emptied.
    EXPECT_GT(require_value(cluster_.get_status(site)).backlog_bytes(), 100U * 300'000);
    return is_compared;
  }
};

TEST_F(BackloggedRestartTest, PrimaryIsComparedWhileDatasetsWaitForASlot) { EXPECT_TRUE(restart_behind_backlog(2s)); }

class CongestedRestartTest : public BackloggedRestartTest {
 protected:
  CongestedRestartTest() : BackloggedRestartTest(200'000) {}
};

TEST_F(CongestedRestartTest, PrimaryIsComparedWithinAMinute) { EXPECT_TRUE(restart_behind_backlog(20s)); }

}  // namespace
}  // namespace paldera
