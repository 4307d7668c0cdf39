#include <gmock/gmock.h>

#include "base/path.h"
#include "proto/hardware.pb.h"
#include "replication/reconciliation_client.h"
#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class RollbackTest : public ReplicationFixture {
 protected:
  RollbackTest() : ReplicationFixture({.wan_bytes_per_second = 500'000}) {}

  Status put_text(const std::string& path, std::string_view text) {
    return to_status(run_task(primary_->put_file(path, Buffer::copy_from(text))));
  }
  void store_text(const std::string& path, std::string_view text) { ASSERT_TRUE(is_ok(put_text(path, text))) << path; }

  Result<std::string> read_text(Client& client, const std::string& path) {
    ASSIGN_OR_RETURN(const auto reader, run_task(client.open_file(path, RedirectPolicy::kRefuse)));
    ASSIGN_OR_RETURN(const BufferList buffers, run_task(reader->read_range(0, reader->get_entry().size())));
    return std::string(concatenate_buffers(buffers).as_string_view());
  }

  void expect_text_at_both_sites(const std::string& path, std::string_view text) {
    for (Client* client : {primary_.get(), north_.get()}) {
      const Result<std::string> actual = read_text(*client, path);
      EXPECT_EQ(actual.is_ok() ? *actual : actual.get_error().message, text) << path;
    }
  }

  void purge_file(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
    pb::Mutation purge;
    purge.mutable_purge_files()->set_path(path);
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  }

  void wait_for_diverged_datasets(const std::set<std::string>& paths) {
    for (const auto& site : cluster_.get_sites()) {
      EXPECT_TRUE(cluster_.wait_for_status(
          *site, [&](const auto& status) { return status.diverged_dataset_count() == paths.size(); }, 15s));
    }
    for (Client* client : {primary_.get(), north_.get()}) {
      EXPECT_EQ(require_value(run_task(list_diverged_datasets(*client))), paths);
    }
  }

  void reconcile_and_replicate() {
    ASSERT_TRUE(is_ok(run_task(reconcile_site(*north_))));
    wait_until_remote_safe("/");
    wait_for_diverged_datasets({});
  }

  // Reconciles the dataset until North has discarded its history.
  void promote_north_at_discard(const std::string& dataset_path) {
    pb::ReconcileDataset::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(north_->get_settings(), dataset_path)));
    request.set_dataset_path(dataset_path);
    ASSERT_TRUE(is_ok(run_task(north_->get_router().call_leader<pb::ReconcileDataset>(request, get_deadline()))));
    const std::unique_ptr<Client> client = connect_as_server(cluster_.get_north());
    for (const Deadline deadline = get_deadline();
         require_value(run_task(read_dataset(*client, dataset_path))).is_diverged(); world_.run_for(5ms)) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
    }
    cluster_.set_wan_cut(true);
    ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
    world_.run_for(5s);
  }

  Status wait_briefly_until_remote_safe(const std::string& path) {
    return run_task(primary_->wait_until_remote_safe(path, world_.get_clock().get_deadline(5s)));
  }
};

TEST_F(RollbackTest, BothSitesRefuseEveryDivergedDatasetAndReconciliationKeepsBothHistories) {
  for (const char* name : {"same", "longer", "idle", "purged", "intact"})
    store_text(fmt::format("/b/p/{}/1", name), "1");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  for (const char* name : {"same", "longer", "idle", "new"}) store_text(fmt::format("/b/p/{}/2", name), "north");
  purge_file("/b/p/purged/1");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  for (const char* path : {"/b/p/same/2", "/b/p/longer/2", "/b/p/longer/3"}) store_text(path, "other");
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({"/b/p", "/b/p/idle", "/b/p/longer", "/b/p/new", "/b/p/purged", "/b/p/same"});

  for (const char* path : {"/b/p/same/2", "/b/p/longer/3", "/b/p/idle/2", "/b/p/new/2", "/b/p/purged/1"}) {
    EXPECT_TRUE(has_error(read_text(*primary_, path), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(read_text(*north_, path), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_FALSE(wait_briefly_until_remote_safe(path).is_ok()) << path;
    EXPECT_TRUE(has_error(put_text(std::string(path) + "x", "later"), ErrorCode::kReadOnlySite)) << path;
  }
  store_text("/b/p/intact/2", "2");
  wait_until_remote_safe("/b/p/intact/2");
  // North must not attach a new dataset to its own event of the same number in the parent.
  store_text("/b/p/newer/1", "1");
  EXPECT_FALSE(wait_briefly_until_remote_safe("/b/p/newer/1").is_ok());

  reconcile_and_replicate();
  for (const char* path : {"/b/p/same/2", "/b/p/longer/2", "/b/p/longer/3"}) expect_text_at_both_sites(path, "other");
  for (const char* path : {"/b/p/idle/2", "/b/p/new/2", "/reconciled/b/p/same/2", "/reconciled/b/p/longer/2"}) {
    expect_text_at_both_sites(path, "north");
  }
  for (const char* path : {"/b/p/same/1", "/b/p/purged/1", "/b/p/newer/1"}) expect_text_at_both_sites(path, "1");
  store_text("/b/p/same/4", "4");
  wait_until_remote_safe("/b/p/same/4");
}

TEST_F(RollbackTest, ReconciliationKeepsRenamedAndDeletedFilesLinksAndFilesOfAFinishedDataset) {
  for (const char* path : {"/b/p/d/1", "/b/p/finished/1"}) store_text(path, "1");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  for (const char* path : {"/b/p/d/x/renamed", "/b/p/d/deleted", "/b/p/d/equal", "/b/p/finished/2", "/c/q/e/1"}) {
    store_text(path, path);
  }
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/x", "/b/p/d/y"))));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/deleted"))));
  ASSERT_TRUE(is_ok(run_task(primary_->make_symlink("/b/p/d/link", "1"))));
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/empty", false))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  store_text("/b/p/d/equal", "/b/p/d/equal");
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/finished", false))));
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({"/", "/b/p/d", "/b/p/finished", "/c", "/c/q", "/c/q/e"});

  reconcile_and_replicate();
  expect_text_at_both_sites("/b/p/d/y/renamed", "/b/p/d/x/renamed");
  expect_text_at_both_sites("/reconciled/b/p/d/deleted", "/b/p/d/deleted");
  expect_text_at_both_sites("/reconciled/b/p/finished/2", "/b/p/finished/2");
  expect_text_at_both_sites("/c/q/e/1", "/c/q/e/1");
  EXPECT_TRUE(has_error(read_text(*primary_, "/reconciled/b/p/d/equal"), ErrorCode::kNotFound));
  EXPECT_EQ(require_value(run_task(north_->look_up_entry("/b/p/d/link"))).symlink_target(), "1");
  EXPECT_TRUE(is_ok(run_task(north_->look_up_entry("/b/p/d/empty"))));
}

// North has kOwnPaths, and kConflictingPath with other bytes than the primary. Its reconciliation has started.
class RunningReconciliationTest : public RollbackTest {
 protected:
  static constexpr const char* kOwnPaths[] = {"/b/p/d/small", "/b/p/d/large", "/b/p/d/later", "/b/p/d/x/later"};
  static constexpr const char* kConflictingPath = "/b/p/d/conflict";

  void SetUp() override {
    put_file(kOwnPaths[0], 1000);
    put_file(kOwnPaths[1], 10'000'000);
    wait_until_remote_safe("/");
    const auto roll_back_primary = take_snapshot(cluster_.get_primary());
    put_file(kOwnPaths[2], 1'000'000);
    put_file(kOwnPaths[3], 1000);
    store_text(kConflictingPath, "north");
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
    roll_back_primary();
    store_text(kConflictingPath, "other");
    cluster_.set_wan_cut(false);
    wait_for_diverged_datasets({"/b/p/d"});
    pb::ReconcileDataset::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(north_->get_settings(), "/b/p/d")));
    request.set_dataset_path("/b/p/d");
    ASSERT_TRUE(is_ok(run_task(north_->get_router().call_leader<pb::ReconcileDataset>(request, get_deadline()))));
  }

  pb::Dataset read_north_dataset() { return require_value(run_task(read_dataset(*server_client_, "/b/p/d"))); }

  void expect_north_files(Client& client) {
    for (const char* path : kOwnPaths) ASSERT_TRUE(is_ok(check_file(client, path))) << path;
    if (require_value(read_text(client, kConflictingPath)) == "north") return;
    ASSERT_EQ(require_value(read_text(client, std::string("/reconciled") + kConflictingPath)), "north");
  }

  std::unique_ptr<Client> server_client_ = connect_as_server(cluster_.get_north());
};

TEST_F(RunningReconciliationTest, NorthHasEveryFileWhenItsHistoryIsReplaced) {
  for (const Deadline deadline = get_deadline(); read_north_dataset().is_diverged(); world_.run_for(5ms)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(3min);  // The discarded history is released.
  expect_north_files(*north_);
}

TEST_F(RunningReconciliationTest, PromotionDuringTheFetchKeepsTheDivergedHistory) {
  for (const Deadline deadline = get_deadline(); read_north_dataset().replacement_sequence() < 2; world_.run_for(5ms)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(5s);
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", true))));
  EXPECT_EQ(read_north_dataset().replacement_sequence(), 0);
  world_.run_for(3min);  // The replacement is released.
  expect_north_files(*north_);
}

TEST_F(RunningReconciliationTest, FailedFetchReleasesThePartialReplacement) {
  for (const Deadline deadline = get_deadline(); read_north_dataset().replacement_sequence() < 2; world_.run_for(5ms)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  cluster_.set_wan_cut(true);
  for (const Deadline deadline = world_.get_clock().get_deadline(15min);
       read_north_dataset().replacement_sequence() != 0; world_.run_for(5s)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  world_.run_for(30s);  // The replacement is released.
  cluster_.set_wan_cut(false);
  reconcile_and_replicate();
  expect_north_files(*north_);
}

TEST_F(RunningReconciliationTest, ReconciliationIsRepeatedAfterARestartOfNorth) {
  for (const Deadline deadline = get_deadline(); read_north_dataset().replacement_sequence() < 2; world_.run_for(5ms)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, false);
  reconcile_and_replicate();
  world_.run_for(3min);
  expect_north_files(*north_);
}

// The parameter is a dataset that must be reconciled before the new datasets below /reconciled can replicate.
class SetAsideAncestorTest : public RollbackTest, public testing::WithParamInterface<const char*> {};

TEST_P(SetAsideAncestorTest, NorthHasAConflictingFileWhenItsHistoryIsReplaced) {
  const std::string dataset_path = GetParam();
  const std::string path = join_path(dataset_path, "notes");
  const std::string text(1'000'000, 'n');
  store_text(join_path(dataset_path, "common"), "common");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  store_text(path, text);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  store_text(path, "other");
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({dataset_path});

  promote_north_at_discard(dataset_path);
  std::vector<std::string> copy_paths;
  ASSERT_TRUE(is_ok(run_task(north_->visit_directory(dataset_path, [&](pb::Entry entry) -> Task<Status> {
    if (entry.size() == text.size()) copy_paths.push_back(entry.path());
    co_return Status{};
  }))));
  ASSERT_EQ(copy_paths.size(), 1);
  EXPECT_TRUE(require_value(read_text(*north_, copy_paths[0])) == text);
}

INSTANTIATE_TEST_SUITE_P(Datasets, SetAsideAncestorTest, testing::Values("/reconciled", "/reconciled/reconciled"));

// /reconciled is finished at the primary. The parameter says whether the dataset that gets its entries has diverged
// too.
class FinishedSetAsideAncestorTest : public RollbackTest, public testing::WithParamInterface<bool> {};

TEST_P(FinishedSetAsideAncestorTest, NorthHasAConflictingFileWhenItsHistoryIsReplaced) {
  const bool is_target_diverged = GetParam();
  const std::string text(1'000'000, 'n');
  store_text("/reconciled/common", "common");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  store_text("/reconciled/notes", text);
  std::set<std::string> diverged_paths = {"/reconciled"};
  std::string copy_directory = "/reconciled/reconciled";
  if (is_target_diverged) {
    store_text(join_path(copy_directory, "file"), "north");
    diverged_paths.insert(copy_directory);
    copy_directory = fmt::format("/reconciled-{:016x}",
                                 require_value(run_task(read_dataset(*primary_, "/reconciled"))).last_digest());
  }
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  store_text("/reconciled/notes", "other");
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/reconciled", false))));
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets(diverged_paths);

  promote_north_at_discard("/reconciled");
  const auto events = require_value(run_task(read_event_page(*north_, copy_directory, 1, 1)));
  ASSERT_EQ(events.size(), 1);
  EXPECT_TRUE(require_value(read_text(*north_, events[0].path())) == text);
}

INSTANTIATE_TEST_SUITE_P(Targets, FinishedSetAsideAncestorTest, testing::Bool());

TEST_F(RollbackTest, FileOfAFinishedDatasetReplicatesWhileAnotherBeamlineHoldsBackTheRoot) {
  store_text("/b/p/d/first", "first");
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/other/directory", true))));
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  store_text("/b/p/d/later", "north");
  store_text("/other/file", "north");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  for (const char* path : {"/other/directory", "/other"})
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(path))));
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({"/b/p/d", "/other"});

  ASSERT_TRUE(is_ok(run_task(run_reconciliation(*north_, "/b/p/d", [](const auto&) {}))));
  EXPECT_EQ(require_value(read_text(*north_, "/reconciled/b/p/d/later")), "north");
}

TEST_F(RollbackTest, ReconciliationReportsALastingWanCutAndSurvivesAShortOne) {
  constexpr int kFileCount = 200;
  store_text("/b/p/d/common", "common");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  for (int index = 0; index < kFileCount; ++index) store_text(fmt::format("/b/p/d/{}", index), "north");
  wait_until_remote_safe("/");
  roll_back_primary();
  wait_for_diverged_datasets({"/b/p/d"});

  Clock& clock = world_.get_clock();
  const auto reconcile_during_cut = [&](Duration cut_duration) {
    TaskGroup fault;
    bool has_started_cut = false;
    return run_task(run_reconciliation(*north_, "/b/p/d", [&](const auto& progress) {
      if (progress.merged_count() == 0 || std::exchange(has_started_cut, true)) return;
      fault.spawn_task([&]() -> Task<void> {
        cluster_.set_wan_cut(true);
        co_await clock.sleep_for(cut_duration);
        cluster_.set_wan_cut(false);
      });
    }));
  };
  EXPECT_TRUE(has_error(reconcile_during_cut(4min), ErrorCode::kTimeout));
  cluster_.set_wan_cut(false);
  EXPECT_TRUE(is_ok(reconcile_during_cut(20s)));
  reconcile_and_replicate();
  for (int index = 0; index < kFileCount; ++index) expect_text_at_both_sites(fmt::format("/b/p/d/{}", index), "north");
}

TEST_F(RollbackTest, ReconciliationSurvivesASecondWanCutWhileItComparesMergedFiles) {
  constexpr int kFileCount = 300;
  const std::string content(100'000, 'n');
  store_text("/b/p/d/common", "common");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  for (int index = 0; index < kFileCount; ++index) {
    store_text(fmt::format("/b/p/d/{}", index), content);
    wait_until_remote_safe("/b/p/d");
  }
  roll_back_primary();
  wait_for_diverged_datasets({"/b/p/d"});

  TaskGroup faults;
  std::vector<std::uint64_t> counts_at_cut;
  EXPECT_TRUE(is_ok(run_task(run_reconciliation(*north_, "/b/p/d", [&](const auto& progress) {
    const std::uint64_t merged_count = progress.merged_count();
    const bool starts_first_cut = counts_at_cut.empty() && merged_count > 2 * kFileCount / 3;
    const bool starts_second_cut =
        counts_at_cut.size() == 1 && merged_count > 0 && merged_count < counts_at_cut.front();
    if (!starts_first_cut && !starts_second_cut) return;
    counts_at_cut.push_back(merged_count);
    faults.spawn_task([this]() -> Task<void> {
      cluster_.set_wan_cut(true);
      co_await world_.get_clock().sleep_for(75s);
      cluster_.set_wan_cut(false);
    });
  }))));
  ASSERT_EQ(counts_at_cut.size(), 2U);
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({});
}

TEST_F(RollbackTest, FileThatIsLostAtThePrimaryDoesNotBlockAReconciliation) {
  store_text("/b/p/d/common", "common");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  store_text("/b/p/d/later", "north");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  pb::Mutation loss;
  loss.set_dataset_path("/b/p/d");
  loss.mutable_record_lost_file()->set_file_id(put_file("/b/p/d/lost", 1000).sequence());
  destroy_stored_data(cluster_.get_primary());
  cluster_.set_wan_cut(false);
  wait_for_diverged_datasets({"/b/p/d"});

  ASSERT_TRUE(is_ok(run_task(reconcile_site(*north_))));
  EXPECT_EQ(require_value(read_text(*north_, "/b/p/d/common")), "common");
  EXPECT_EQ(require_value(read_text(*north_, "/b/p/d/later")), "north");
  world_.run_for(10s);
  EXPECT_FALSE(wait_briefly_until_remote_safe("/b/p/d/lost").is_ok());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  wait_until_remote_safe("/b/p/d/later");
  expect_text_at_both_sites("/b/p/d/later", "north");
}

TEST_F(RollbackTest, PrimaryThatIsRolledForwardAgainNeedsNoReconciliation) {
  store_text("/b/p/d/1", "1");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  store_text("/b/p/d/2", "2");
  wait_until_remote_safe("/");
  const auto roll_forward_primary = take_snapshot(cluster_.get_primary());
  roll_back_primary();
  wait_for_diverged_datasets({"/b/p/d"});
  roll_forward_primary();
  wait_for_diverged_datasets({});
  expect_text_at_both_sites("/b/p/d/2", "2");
}

TEST_F(RollbackTest, NorthAndClientsThatKeepRunningFollowAPrimaryWhoseEpochsAndMapVersionWereRolledBack) {
  SimulatedSite& site = cluster_.get_primary();
  const ShardId shard_id = get_dataset_shard(site.get_configured_map().settings(), "/b/p/d");
  store_text("/b/p/d/1", "1");
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(site);
  const std::unique_ptr<Client> client = cluster_.connect_client(site);
  // Each takeover raises the epoch and the map version. The last one leaves the shard on another server.
  const ServerId first_leader_id{site.get_shard_record(shard_id).leader_id()};
  for (int count = 0; count < 4; ++count) {
    site.get_server(first_leader_id).start_process();
    ASSERT_TRUE(cluster_.wait_until_ready(site));
    world_.run_for(10s);
    site.get_server(first_leader_id).kill_process();
    world_.run_for(30s);
  }
  ASSERT_TRUE(is_ok(run_task(client->look_up_entry("/b/p/d/1"))));
  ASSERT_TRUE(client->get_view().is_server_down(first_leader_id));
  const pb::ShardLogRecord discarded_record = site.get_shard_record(shard_id);

  roll_back_primary();
  world_.run_for(20s);
  ASSERT_LT(site.get_shard_record(shard_id).epoch(), discarded_record.epoch());
  ASSERT_NE(site.get_shard_record(shard_id).leader_id(), discarded_record.leader_id());
  EXPECT_EQ(client->get_view().get_map().version(), primary_->get_view().get_map().version());
  EXPECT_FALSE(client->get_view().is_server_down(first_leader_id));
  EXPECT_TRUE(is_ok(run_task(client->put_file("/b/p/d/2", Buffer::copy_from("2")))));
  store_text("/b/p/d/3", "3");
  wait_until_remote_safe("/");
  expect_text_at_both_sites("/b/p/d/3", "3");
}

TEST_F(RollbackTest, ClientReplacesItsMapIfARolledBackSiteReachesTheSameVersion) {
  SimulatedSite& site = cluster_.get_primary();
  const auto roll_back_primary = take_snapshot(site);
  const auto raise_map_version = [&](std::uint64_t version) {
    const std::unique_ptr<Client> admin = cluster_.connect_client(site);
    for (; admin->get_view().get_map().version() < version; world_.run_for(3s)) {
      pb::SetRebalancing::Request request;
      request.set_is_paused(!admin->get_view().get_map().is_rebalancing_paused());
      ASSERT_TRUE(is_ok(run_task(admin->call_site<pb::SetRebalancing>(request))));
    }
    ASSERT_EQ(admin->get_view().get_map().version(), version);
  };
  raise_map_version(primary_->get_view().get_map().version() + 10);
  const ServerId server_id = site.get_server(0).get_id();
  site.get_server(server_id).kill_process();
  world_.run_for(20s);
  const std::unique_ptr<Client> client = cluster_.connect_client(site, "paused");
  ASSERT_TRUE(client->get_view().is_server_down(server_id));

  world_.get_host("paused").get_clock().set_paused(true);
  roll_back_primary();
  world_.run_for(20s);
  raise_map_version(client->get_view().get_map().version());
  world_.get_host("paused").get_clock().set_paused(false);
  world_.run_for(10s);
  EXPECT_FALSE(client->get_view().is_server_down(server_id));
}

TEST_F(RollbackTest, FirstEventOfEachLeadershipHasARandomId) {
  store_text("/b/p/d/1", "1");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  const auto write_second_event = [&] {
    store_text("/b/p/d/2", "2");
    return require_value(run_task(read_event_page(*primary_, "/b/p/d", 2, 1))).at(0);
  };
  cluster_.set_wan_cut(true);
  const pb::Event first = write_second_event();
  roll_back_primary();
  EXPECT_NE(write_second_event().leadership_id(), first.leadership_id());
}

TEST_F(RollbackTest, RolledBackNorthNeverServesTheOldBytesOfAReusedName) {
  store_text("/b/p/d/f", "old");
  wait_until_remote_safe("/");
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/d/large", 10'000'000);
  purge_file("/b/p/d/f");
  wait_until_remote_safe("/");
  store_text("/b/p/d/f", "new");
  wait_until_remote_safe("/");
  roll_back_north();
  EXPECT_TRUE(has_error(read_text(*north_, "/b/p/d/f"), ErrorCode::kNotReplicated));
  EXPECT_FALSE(require_value(run_task(primary_->look_up_entry("/b/p/d/f"))).is_remote_safe());

  // North remembers what it lacks without the primary.
  cluster_.set_wan_cut(true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, false);
  EXPECT_TRUE(has_error(read_text(*north_, "/b/p/d/f"), ErrorCode::kUnavailable));
  EXPECT_TRUE(
      require_value(run_task(read_dataset(*connect_as_server(cluster_.get_north()), "/b/p/d"))).has_outdated_names());
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/");
  expect_text_at_both_sites("/b/p/d/f", "new");
  wait_for_diverged_datasets({});
}

TEST_F(RollbackTest, RunningWaitCoversTheFilesThatNorthLosesMeanwhile) {
  for (const char* path : {"/b/p/lost/first", "/b/p/awaited/first"}) put_file(path, 10);
  wait_until_remote_safe("/");
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/lost/large", 8'000'000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/awaited/small", 10);
  TaskGroup tasks;
  tasks.spawn_task([this]() -> Task<void> {
    const Status status = co_await primary_->wait_until_remote_safe("/b/p", get_deadline());
    EXPECT_TRUE(is_ok(status));
  });
  world_.run_for(1s);
  roll_back_north();
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(world_.run_until([&] { return tasks.get_task_count() == 0; }, 3min));
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/lost/large")));
}

TEST_F(RollbackTest, FileThatWasRecordedAsLostIsNotRemoteSafeOnceNorthHasLostItToo) {
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  pb::Mutation loss;
  loss.set_dataset_path("/b/p/d");
  loss.mutable_record_lost_file()->set_file_id(put_file("/b/p/d/f", 1000).sequence());
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  destroy_stored_data(cluster_.get_primary());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  roll_back_north();
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                       [](const auto& status) { return status.backlog_event_count() == 0; }));
  EXPECT_FALSE(require_value(run_task(primary_->look_up_entry("/b/p/d/f"))).is_remote_safe());
}

}  // namespace
}  // namespace paldera
