#include <gmock/gmock.h>

#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "replication/surviving_datasets.h"
#include "rpc/conversions.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class SiteLossTest : public ReplicationFixture {
 protected:
  static constexpr Duration kRetention = 30s;

  explicit SiteLossTest(std::uint64_t seed = 1)
      : ReplicationFixture(
            {.seed = seed, .wan_bytes_per_second = 2'000'000, .adjust_settings = [](pb::SiteSettings& settings) {
               settings.set_retention_ns(kRetention.count());
             }}) {}

  // Returns the datasets of the operator's report.
  std::map<std::string, pb::Dataset> promote_north() {
    const auto response = require_value(run_task(north_->call_site<pb::DeclarePrimaryLost>({})));
    world_.run_for(2s);
    return require_value(run_task(list_surviving_datasets(*north_, response.map_version())));
  }

  Status check_copy(Client& client, const std::string& dataset_path) {
    pb::CheckDatasetCopy::Request request;
    request.set_dataset_path(dataset_path);
    ASSIGN_OR_RETURN(const auto response, run_task(check_dataset_copy(client, request)));
    return from_proto(response.incompleteness());
  }
  Status check_copy_at_north(const std::string& dataset_path) { return check_copy(*north_, dataset_path); }

  // Returns a file that has bytes, and whose dataset has been finished before the shard knew of it.
  std::unique_ptr<FileWriter> finish_with_open_file(Client& client, const std::string& dataset_path) {
    put_file(dataset_path + "/first", 0, &client);
    auto writer = require_value(run_task(client.create_file(dataset_path + "/open", {})));
    EXPECT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("bytes")))));
    EXPECT_TRUE(is_ok(run_task(client.finish_dataset(dataset_path, false))));
    return writer;
  }

  std::set<std::string> list_deleted_paths_at_north() {
    std::set<std::string> paths;
    EXPECT_TRUE(is_ok(run_task(visit_deleted_files(*north_, "/", [&](pb::DeletedFile file) -> Task<Status> {
      paths.insert(file.entry().path());
      co_return Status{};
    }))));
    return paths;
  }

  Status restore_at_north(const std::string& path) {
    pb::Mutation mutation;
    mutation.mutable_restore_file()->set_path(path);
    return to_status(run_task(north_->apply_mutation(mutation)));
  }

  // Leaves /a/p/open/unreplicated at the primary only.
  void lose_primary() {
    put_file("/a/p/open/safe", 300'000);
    put_file("/a/p/finished/safe", 1000);
    ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p/finished", false))));
    wait_until_remote_safe("/a");
    cluster_.set_wan_cut(true);
    put_file("/a/p/open/unreplicated", 1000);
    promote_north();
  }
};

TEST_F(SiteLossTest, NorthServesAloneAndAcceptsOnlyNewDatasets) {
  lose_primary();
  EXPECT_TRUE(is_ok(check_file(*north_, "/a/p/open/safe")));
  const Result<pb::Entry> unknown = run_task(north_->look_up_entry("/a/p/open/unreplicated"));
  ASSERT_TRUE(has_error(unknown, ErrorCode::kPrimaryUnreachable));
  EXPECT_THAT(unknown.get_error().message, testing::HasSubstr("primary lost after sequence 1 of dataset /a/p/open"));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/unknown/x")), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/finished/absent")), ErrorCode::kNotFound));

  EXPECT_TRUE(has_error(run_task(north_->put_file("/a/p/open/unreplicated", Buffer::copy_from("x"))),
                        ErrorCode::kReadOnlySite));
  ASSERT_TRUE(is_ok(run_task(north_->declare_new_directory("/a/p/new"))));
  EXPECT_TRUE(is_ok(run_task(north_->put_file("/a/p/new/file", Buffer::copy_from("x")))));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/new/absent")), ErrorCode::kNotFound));
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p/open", true))));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/open/unreplicated")), ErrorCode::kNotFound));
}

TEST_F(SiteLossTest, NorthCallsOnlyAWholeDatasetComplete) {
  for (const char* path : {"/a/p/open/a", "/a/p/finished/a", "/a/p/restorable/a"}) put_file(path, 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/restorable/a"))));
  for (const char* path : {"/a/p", "/a/p/finished", "/a/p/restorable"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset(path, false))));
  }
  wait_until_remote_safe("/");
  for (const char* path : {"/", "/a/p", "/a/p/open", "/a/p/restorable"}) EXPECT_TRUE(is_ok(check_copy_at_north(path)));
  put_file("/a/p/open/b", 8'000'000);
  EXPECT_TRUE(has_error(check_copy_at_north("/a/p/open"), ErrorCode::kNotReplicated));

  cluster_.set_wan_cut(true);
  for (const char* path : {"/a/p", "/a/p/open", "/a/p/restorable"}) {
    EXPECT_TRUE(has_error(check_copy_at_north(path), ErrorCode::kPrimaryUnreachable)) << path;
  }
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/finished")));

  promote_north();
  EXPECT_TRUE(has_error(check_copy_at_north("/a/p/open"), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/finished")));
  ASSERT_TRUE(is_ok(run_task(north_->declare_new_directory("/a/p/new"))));
  put_file("/a/p/new/a", 1000, north_.get());
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/new")));
}

TEST_F(SiteLossTest, DatasetWhoseSealHasEndedIsNotCompleteDuringACut) {
  put_file("/a/p/d/old", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p/d", false))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/a/p/d/old", "/a/p/d/new")), ErrorCode::kNameNotReleased));
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/d")));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/a/p/d/old", "/a/p/d/new"))));
  EXPECT_TRUE(has_error(check_copy_at_north("/a/p/d"), ErrorCode::kPrimaryUnreachable));
}

TEST_F(SiteLossTest, SealedDatasetGainsARecoveredFileOnlyAfterNorthKnows) {
  const std::unique_ptr<FileWriter> connected_writer = finish_with_open_file(*primary_, "/a/p/connected");
  EXPECT_TRUE(has_error(run_task(connected_writer->close_file()), ErrorCode::kDatasetFinished));
  EXPECT_TRUE(is_ok(run_task(primary_->look_up_entry("/a/p/connected/.recovered/open"))));

  const std::unique_ptr<FileWriter> writer = finish_with_open_file(*primary_, "/a/p/d");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kDatasetFinished));
  world_.run_for(2min);
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/d")));
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/a/p/d/.recovered")), ErrorCode::kNotFound));

  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/d");
  cluster_.set_wan_cut(true);
  EXPECT_EQ(require_value(run_task(north_->look_up_entry("/a/p/d/.recovered/open"))).size(), 5);
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/d")));
}

TEST_F(SiteLossTest, DatasetThatWasAbortedWithAnOpenFileIsCompleteOnlyAfterItsRecovery) {
  const auto writer = require_value(run_task(primary_->create_file("/a/p/d/open", {})));
  writer->keep_draft_current([] {});
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("bytes")))));
  world_.run_for(2s);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p/d", true))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kDatasetFinished));
  EXPECT_TRUE(is_ok(run_task(primary_->look_up_entry("/a/p/d/.recovered/open"))));
  EXPECT_TRUE(has_error(check_copy_at_north("/a/p/d"), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/.recovered/open")), ErrorCode::kPrimaryUnreachable));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(is_ok(check_copy_at_north("/a/p/d")));
}

TEST_F(SiteLossTest, DatasetOfWhichNorthHasOnlyTheEntryIsReportedAndUnknown) {
  put_file("/a/p/retaken/a", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/retaken/a"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/a/p/retaken"))));
  const std::array<std::string, 2> paths{"/a/p/retaken", "/a/p/scan"};
  for (const std::string& path : paths) ASSERT_TRUE(is_ok(run_task(primary_->make_directory(path, false))));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/a/p", false))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  for (const std::string& path : paths) put_file(path + "/frame", 1000);
  const std::map<std::string, pb::Dataset> datasets = promote_north();
  // Otherwise the parent would make every name unknown.
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p", false))));
  for (const std::string& path : paths) {
    ASSERT_TRUE(datasets.contains(path)) << path;
    EXPECT_EQ(datasets.at(path).state(), pb::DATASET_STATE_OPEN) << path;
    EXPECT_TRUE(has_error(check_copy_at_north(path), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(run_task(north_->look_up_entry(path + "/frame")), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(run_task(north_->look_up_name(path + "/frame")), ErrorCode::kPrimaryUnreachable)) << path;
  }
}

TEST_F(SiteLossTest, NamesOfNewDatasetAreFreeOnceItsParentIsFinished) {
  lose_primary();
  EXPECT_TRUE(has_error(run_task(north_->look_up_name("/a/p/new")), ErrorCode::kPrimaryUnreachable));
  ASSERT_TRUE(is_ok(run_task(north_->declare_new_directory("/a/p/new"))));
  const Result<NameState> file = run_task(north_->look_up_name("/a/p/new/frame"));
  ASSERT_TRUE(is_ok(file));
  EXPECT_TRUE(is_ok(file->creation_status));
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p", false))));
  const Result<NameState> directory = run_task(north_->look_up_name("/a/p/other"));
  ASSERT_TRUE(is_ok(directory));
  EXPECT_FALSE(directory->entry);
  EXPECT_TRUE(has_error(run_task(north_->look_up_name("/a/p/open/unreplicated")), ErrorCode::kPrimaryUnreachable));
}

TEST_F(SiteLossTest, DatasetThatAWriterCreatesAtAPromotedSiteIsAsCompleteAsItsParent) {
  const auto expect_completeness = [&](const std::string& dataset_path, bool is_complete) {
    EXPECT_TRUE(has_error(run_task(north_->look_up_entry(dataset_path + "/lost")),
                          is_complete ? ErrorCode::kNotFound : ErrorCode::kPrimaryUnreachable))
        << dataset_path;
    const Status status = check_copy_at_north(dataset_path);
    EXPECT_TRUE(is_complete ? is_ok(status) : has_error(status, ErrorCode::kPrimaryUnreachable)) << dataset_path;
  };
  lose_primary();
  ASSERT_TRUE(is_ok(run_task(north_->make_directory("/a/p/made", false))));
  for (const char* path : {"/a/p/written/f", "/a/p/ended/f", "/a/p/removed/f", "/a/q/nested/f"}) {
    put_file(path, 1000, north_.get());
  }
  ASSERT_TRUE(is_ok(run_task(north_->delete_file("/a/p/removed/f"))));
  ASSERT_TRUE(is_ok(run_task(north_->remove_directory("/a/p/removed"))));
  const std::array<std::string, 4> paths{"/a/p/made", "/a/p/written", "/a/p/ended", "/a/p/removed"};
  for (const std::string& path : paths) expect_completeness(path, false);

  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p/ended", false))));
  for (const std::string& path : paths) expect_completeness(path, path == "/a/p/ended");
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p", false))));
  for (const std::string& path : paths) expect_completeness(path, true);
  expect_completeness("/a/q/nested", false);
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a", false))));
  expect_completeness("/a/q/nested", true);
}

TEST_F(SiteLossTest, WriterFindsNamesFreeOnlyBelowAFinishedParent) {
  put_file("/a/p/removed/f", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/removed/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/a/p/removed"))));
  lose_primary();
  const auto look_up_name = [&](const std::string& path) { return run_task(north_->look_up_name(path)); };
  for (const char* path : {"/a/p/made", "/a/p/made/lost", "/a/p/removed/lost", "/a/p/open/unreplicated"}) {
    EXPECT_TRUE(has_error(look_up_name(path), ErrorCode::kPrimaryUnreachable)) << path;
  }
  put_file("/a/p/retaken/f", 1000, north_.get());
  ASSERT_TRUE(is_ok(run_task(north_->delete_file("/a/p/retaken/f"))));
  ASSERT_TRUE(is_ok(run_task(north_->remove_directory("/a/p/retaken"))));
  const std::array<std::string, 2> dataset_paths{"/a/p/made", "/a/p/retaken"};
  for (const std::string& dataset_path : dataset_paths) {
    ASSERT_TRUE(is_ok(run_task(north_->make_directory(dataset_path, false))));
    put_file(dataset_path + "/new", 1000, north_.get());
    EXPECT_TRUE(has_error(look_up_name(dataset_path + "/lost"), ErrorCode::kPrimaryUnreachable)) << dataset_path;
  }
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/a/p", false))));
  for (const std::string& dataset_path : dataset_paths) {
    EXPECT_TRUE(is_ok(require_value(look_up_name(dataset_path + "/lost")).creation_status)) << dataset_path;
  }
  EXPECT_TRUE(has_error(look_up_name("/a/p/open/unreplicated"), ErrorCode::kPrimaryUnreachable));
}

TEST_F(SiteLossTest, FinishOfAnAdminSealsADatasetAtAPromotedSite) {
  lose_primary();
  put_file("/a/p/continued/f", 1000, north_.get());
  for (const char* path : {"/a/p/open", "/a/p/continued"}) {
    ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false))));
    EXPECT_TRUE(require_value(run_task(read_local_dataset(*north_, path))).is_sealed()) << path;
  }
}

TEST_F(SiteLossTest, WriteAtAPromotedSiteThatHasReplicatedNothingHidesNoLostFile) {
  cluster_.set_wan_cut(true);
  put_file("/a/p/d/lost", 1000);
  promote_north();
  put_file("/a/p/d/new", 1000, north_.get());
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/lost")), ErrorCode::kPrimaryUnreachable));
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/", false))));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/d/lost")), ErrorCode::kNotFound));
}

TEST_F(SiteLossTest, PurgesAreSuspendedUntilTheOperatorResumesThem) {
  put_file("/a/p/d/deleted", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/d/deleted"))));
  wait_until_remote_safe("/");
  EXPECT_TRUE(has_error(run_task(north_->call_site<pb::ResumePurges>({})), ErrorCode::kConflict));
  cluster_.set_wan_cut(true);
  promote_north();
  world_.run_for(2 * kRetention);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  world_.run_for(2 * kRetention);
  EXPECT_THAT(list_deleted_paths_at_north(), testing::ElementsAre("/a/p/d/deleted"));
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  world_.run_for(5s);
  EXPECT_THAT(list_deleted_paths_at_north(), testing::IsEmpty());
}

// A new client takes the map from any server, and refuses writes or purges by it.
TEST_F(SiteLossTest, EveryServerHasTheMapWhenAPromotionOrAResumptionOfPurgesReturns) {
  const auto count_servers = [&](const std::function<bool(const pb::ClusterMap&)>& predicate) {
    std::size_t server_count = 0;
    for (std::size_t index = 0; index < cluster_.get_north().get_server_count(); ++index) {
      server_count += predicate(cluster_.get_north().get_server(index).get_node()->get_view().get_map()) ? 1 : 0;
    }
    return server_count;
  };
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  EXPECT_EQ(count_servers([](const pb::ClusterMap& map) { return map.role() != pb::SITE_ROLE_PROMOTED; }), 0U);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  EXPECT_EQ(count_servers([](const pb::ClusterMap& map) { return !map.has_resumed_purges(); }), 0U);
}

// An unreadable file holds the target's dataset back.
TEST_F(SiteLossTest, SourceOfAMoveIsPurgedOnlyWhenNorthHasItsTarget) {
  const auto put_bytes = [&](const std::string& path, std::string_view bytes) {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, Buffer::copy_from(bytes)))));
  };
  put_bytes("/a/p/source/moved", "first");
  put_bytes("/a/p/source/moved twice", "second");
  put_bytes("/a/p/source/deleted", "third");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  const pb::Entry unreadable = put_file("/a/p/target/unreadable", 1000);
  destroy_stored_data(cluster_.get_primary());
  put_bytes("/a/p/target/moved", "first");
  put_bytes("/a/p/between/moved twice", "second");
  for (const char* name : {"moved", "moved twice", "deleted"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(fmt::format("/a/p/source/{}", name)))));
  }
  put_bytes("/a/p/target/moved twice", "second");
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/between/moved twice"))));
  cluster_.set_wan_cut(false);
  world_.run_for(3 * kRetention);
  EXPECT_THAT(list_deleted_paths_at_north(),
              testing::ElementsAre("/a/p/between/moved twice", "/a/p/source/moved", "/a/p/source/moved twice"));

  pb::Mutation loss;
  loss.set_dataset_path("/a/p/target");
  loss.mutable_record_lost_file()->set_file_id(unreadable.sequence());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  world_.run_for(kRetention);
  EXPECT_THAT(list_deleted_paths_at_north(), testing::IsEmpty());
}

TEST_F(SiteLossTest, OnlyTheSourceOfAMoveWhoseTargetWasLostOutlastsTheResumptionOfPurges) {
  const auto put_bytes = [&](const std::string& path, std::string_view bytes) {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, Buffer::copy_from(bytes)))));
  };
  const std::array<std::string, 4> names{"arrived", "lost", "staged", "deleted"};
  for (const std::string& name : names) put_bytes("/a/p/source/" + name, name);
  pb::Mutation staging;
  staging.set_dataset_path("/a/p/staging");
  staging.mutable_stage_dataset();
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/a/p/staging", true))));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(staging))));
  wait_until_remote_safe("/a/p/source");
  cluster_.set_wan_cut(true);
  put_file("/a/p/lost/unreadable", 1000);
  destroy_stored_data(cluster_.get_primary());
  put_file("/a/p/arrived/backlog", 20'000'000);
  put_bytes("/a/p/arrived/f", "arrived");
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/a/p/arrived/f", "/a/p/arrived/renamed"))));
  put_bytes("/a/p/lost/f", "lost");
  put_bytes("/a/p/staging/f", "staged");
  for (const std::string& name : names) ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/a/p/source/" + name))));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/a/p/source");
  wait_until_remote_safe("/a/p/arrived");
  cluster_.set_wan_cut(true);
  promote_north();
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  world_.run_for(3 * kRetention);
  EXPECT_THAT(list_deleted_paths_at_north(), testing::ElementsAre("/a/p/source/lost", "/a/p/source/staged"));
}

class SiteLossDuringMovesTest : public SiteLossTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  SiteLossDuringMovesTest() : SiteLossTest(GetParam()) {}
};

// Each move is a copy and a deletion, as mv makes them. The primary is lost at a random time during their replication.
TEST_P(SiteLossDuringMovesTest, EveryFileIsReadableOrReportedAndRestorable) {
  constexpr int kMoveCount = 6;
  const auto get_source_path = [](int index) { return fmt::format("/a/p/source{}/f{}", index / 2, index); };
  const auto get_target_path = [](int index) { return fmt::format("/a/p/target{}/f{}", index % 2, index); };
  for (int index = 0; index < kMoveCount; ++index) put_file(get_source_path(index), 1000);
  wait_until_remote_safe("/");
  put_file("/a/p/target0/backlog", 1 + world_.get_random().generate_below(8'000'000));
  for (int index = 0; index < kMoveCount; ++index) {
    put_file(get_target_path(index), 1000);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(get_source_path(index)))));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/a/p/source0"))));
  world_.run_for(std::chrono::milliseconds(world_.get_random().generate_below(1500)));
  cluster_.get_primary().kill_processes();
  const std::map<std::string, pb::Dataset> datasets = promote_north();
  world_.run_for(2 * kRetention);

  const std::set<std::string> deleted_paths = list_deleted_paths_at_north();
  for (int index = 0; index < kMoveCount; ++index) {
    if (check_file(*north_, get_target_path(index)).is_ok()) continue;
    const auto target = datasets.find(fmt::format("/a/p/target{}", index % 2));
    EXPECT_EQ((target != datasets.end() ? target->second : datasets.at("/a/p")).state(), pb::DATASET_STATE_OPEN);
    if (deleted_paths.contains(get_source_path(index))) EXPECT_TRUE(is_ok(restore_at_north(get_source_path(index))));
    EXPECT_TRUE(is_ok(check_file(*north_, get_source_path(index)))) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteLossDuringMovesTest, testing::Range<std::uint64_t>(1, 9));

TEST_F(SiteLossTest, ReturningPrimaryIsFencedAndMergesNothing) {
  lose_primary();
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  EXPECT_TRUE(
      has_error(run_task(primary_->put_file("/a/p/open/more", Buffer::copy_from("x"))), ErrorCode::kReadOnlySite));
  EXPECT_TRUE(is_ok(check_file(*primary_, "/a/p/open/unreplicated")));
  EXPECT_FALSE(run_task(primary_->look_up_entry("/a/p/open/unreplicated"))->is_remote_safe());
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/a/p/open/unreplicated")), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(primary_->call_site<pb::DeclarePrimaryLost>({})), ErrorCode::kConflict));
}

TEST_F(SiteLossTest, EmptySiteIsFilledFromThePromotedSurvivor) {
  lose_primary();
  ASSERT_TRUE(is_ok(run_task(north_->declare_new_directory("/a/p/new"))));
  put_file("/a/p/new/file", 5000, north_.get());
  put_file("/a/p/new/purged", 5000, north_.get());
  ASSERT_TRUE(is_ok(run_task(north_->delete_file("/a/p/new/purged"))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/a/p/new");
  ASSERT_TRUE(is_ok(run_task(north_->apply_mutation(purge))));

  put_file("/a/p/continued/file", 5000, north_.get());

  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  for (const char* path : {"/a/p/open/safe", "/a/p/finished/safe", "/a/p/new/file"}) {
    EXPECT_TRUE(is_ok(check_file(*primary_, path))) << path;
  }
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/a/p/new/purged")), ErrorCode::kNotFound));
  // What the lost primary may have held stays unknown at both sites.
  for (Client* client : {primary_.get(), north_.get()}) {
    EXPECT_TRUE(has_error(run_task(client->look_up_entry("/a/p/open/unreplicated")), ErrorCode::kPrimaryUnreachable));
    EXPECT_TRUE(has_error(run_task(client->look_up_entry("/a/p/continued/lost")), ErrorCode::kPrimaryUnreachable));
    EXPECT_TRUE(has_error(check_copy(*client, "/a/p/continued"), ErrorCode::kPrimaryUnreachable));
  }
}

// The new replica stops at the unreadable recovered file, after a finish whose seal ended without an announcement.
TEST_F(SiteLossTest, NewReplicaDoesNotTrustASealThatHasEndedSince) {
  lose_primary();
  EXPECT_TRUE(has_error(run_task(finish_with_open_file(*north_, "/a/p/d")->close_file()), ErrorCode::kDatasetFinished));
  ASSERT_TRUE(is_ok(run_task(north_->rename_entry("/a/p/d/first", "/a/p/d/renamed"))));
  destroy_stored_data(cluster_.get_north());
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  Client& replica = *primary_;
  ASSERT_EQ(require_value(run_task(read_dataset(replica, "/a/p/d"))).state(), pb::DATASET_STATE_FINISHED);

  EXPECT_TRUE(has_error(run_task(replica.look_up_entry("/a/p/d/renamed")), ErrorCode::kNotReplicated));
  pb::ResolveAtPrimary::Request request;
  request.set_path("/a/p/d/renamed");
  EXPECT_TRUE(is_ok(run_task(replica.call_site<pb::ResolveAtPrimary>(request))));
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(check_copy(replica, "/a/p/d"), ErrorCode::kPrimaryUnreachable));
}

TEST_F(SiteLossTest, EmptyReplacementOfNorthIsFilledAgain) {
  put_file("/a/p/d/file", 300'000);
  wait_until_remote_safe("/");
  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, true);
  world_.run_for(20s);
  wait_until_remote_safe("/");
  EXPECT_TRUE(is_ok(check_file(*north_, "/a/p/d/file")));
}

TEST_F(SiteLossTest, NorthThatIsRolledBackAsAWholeFetchesTheLaterFilesAgain) {
  put_file("/a/p/d/old", 1000);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/a/p/d/new", 300'000);
  put_file("/a/p/other/new", 1000);
  wait_until_remote_safe("/");
  roll_back_north();
  world_.run_for(20s);
  for (const char* path : {"/a/p/d/old", "/a/p/d/new", "/a/p/other/new"}) {
    EXPECT_TRUE(is_ok(check_file(*north_, path))) << path;
  }
}

}  // namespace
}  // namespace paldera
