// The names of a staging dataset, its finish, and what the replica site says about it.
#include "client/dataset_copy.h"
#include "replication/reconciliation_client.h"
#include "rpc/conversions.h"
#include "simulation/staging_fixture.h"

namespace paldera {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StagingDataset : public StagingFixture {
 protected:
  using StagingFixture::StagingFixture;

  pb::Dataset read_dataset(const std::string& path = "/b/p/d") {
    return require_value(run_task(read_local_dataset(*other_, path)));
  }
  Status restore_file(const std::string& path) {
    pb::Mutation mutation;
    mutation.mutable_restore_file()->set_path(path);
    return to_status(run_task(primary_->apply_mutation(mutation)));
  }
  void purge_file(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
    pb::Mutation purge;
    purge.mutable_purge_files()->set_path(path);
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  }
};

TEST_F(StagingDataset, NamesAreReplacedAndReusedWithoutTheWanAndWithoutEvents) {
  cluster_.set_wan_cut(true);
  const TimePoint start_time = world_.get_clock().get_time();
  put_random_file("/b/p/d/a/f", 100);
  const std::string bytes = put_random_file("/b/p/d/a/f.tmp", 200);
  EXPECT_TRUE(
      has_error(run_task(primary_->rename_entry("/b/p/d/a/f.tmp", "/b/p/d/a/f", true)), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/a/f.tmp", "/b/p/d/a/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/b", false))));
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/b/p/d/b", "/b/p/d/a")), ErrorCode::kNotEmpty));
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/b/p/d/b", "/b/p/d/a/f")), ErrorCode::kNotDirectory));
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/b/p/d/a/f", "/b/p/d/b")), ErrorCode::kIsDirectory));
  EXPECT_TRUE(has_error(run_task(primary_->rename_entry("/b/p/d/a", "/b/p/d/a/c")), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/a", "/b/p/d/b"))));
  for (int round = 0; round < 3; ++round) {
    put_random_file("/b/p/d/a", 10);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/a"))));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->make_symlink("/b/p/d/a", "b/f"))));
  EXPECT_LT(world_.get_clock().get_time() - start_time, 1s);
  EXPECT_THAT(list_paths(*other_, "/b/p/d"), ElementsAre("a", "b", "b/f"));
  EXPECT_TRUE(has_contents(*other_, "/b/p/d/b/f", bytes));
  EXPECT_EQ(read_dataset().last_sequence(), 0);
  EXPECT_EQ(read_dataset().size_bytes(), 200);
  EXPECT_TRUE(has_error(run_task(primary_->remove_directory("/b/p/d")), ErrorCode::kNotEmpty));
}

TEST_F(StagingDataset, HardLinksShareTheFileAndThenItsSpaceUntilTheLastIsPurged) {
  std::string model = put_random_file("/b/p/d/f", 2 * kRowBytes);
  for (const char* path : {"/b/p/d/g", "/b/p/d/h", "/b/p/d/i"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->make_hard_link("/b/p/d/f", path))));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/f"))));
  const auto writer = open_writer("/b/p/d/g");
  write_random_bytes(*writer, model, model.size(), kRowBytes);
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  const pb::Entry entry = look_up_entry("/b/p/d/h");
  EXPECT_EQ(entry.staged().link_count(), 3);
  EXPECT_EQ(entry.inode_number(), look_up_entry("/b/p/d/g").inode_number());
  EXPECT_EQ(read_dataset().size_bytes(), 3 * model.size());

  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  wait_until_remote_safe("/b/p/d");
  EXPECT_EQ(look_up_entry("/b/p/d/g").inode_number(), entry.inode_number());
  EXPECT_NE(look_up_entry("/b/p/d/h").inode_number(), entry.inode_number());
  for (const char* path : {"/b/p/d/g", "/b/p/d/i", "/b/p/d/h"}) {
    world_.run_for(3min);
    EXPECT_EQ(get_stored_bytes(), model.size());
    EXPECT_TRUE(has_contents(*other_, path, model));
    EXPECT_TRUE(has_contents(*north_, path, model));
    purge_file(path);
  }
  world_.run_for(1min);
  EXPECT_EQ(get_stored_bytes(), 0);
}

// A segment has four rows, so the deleted file leaves a quarter of one dead, which is then compacted.
TEST_F(StagingDataset, CompactionMovesTheRowsThatFinishedLinksShare) {
  const std::string bytes = put_random_file("/b/p/d/f", 3 * kRowBytes);
  put_random_file("/b/p/d/deleted", kRowBytes);
  for (const char* path : {"/b/p/d/g", "/b/p/d/h"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->make_hard_link("/b/p/d/f", path))));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  wait_until_remote_safe("/b/p/d");
  purge_file("/b/p/d/f");
  purge_file("/b/p/d/deleted");
  world_.run_for(5min);
  EXPECT_GT(require_value(cluster_.get_status(cluster_.get_primary())).relocated_bytes(), 0);
  EXPECT_EQ(get_stored_bytes(), bytes.size());
  for (const char* path : {"/b/p/d/g", "/b/p/d/h"}) EXPECT_TRUE(has_contents(*other_, path, bytes));
}

TEST_F(StagingDataset, NorthRedirectsOrRefusesAndNothingIsRemoteSafe) {
  const std::string bytes = put_random_file("/b/p/d/s/f", 100);
  world_.run_for(10s);
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/s/f")), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(north_->list_directory({.path = "/b/p/d/s"})), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/s/g")), ErrorCode::kNotFound));
  EXPECT_TRUE(has_contents(*require_value(run_task(north_->open_file("/b/p/d/s/f", RedirectPolicy::kFollow))), bytes));
  pb::CheckDatasetCopy::Request check;
  check.set_dataset_path("/b/p/d");
  EXPECT_TRUE(has_error(from_proto(require_value(run_task(check_dataset_copy(*north_, check))).incompleteness()),
                        ErrorCode::kNotReplicated));
  EXPECT_FALSE(look_up_entry("/b/p/d/s/f").is_remote_safe());
  for (const char* path : {"/b/p/d/s/f", "/b/p/d/s", "/b/p/d", "/b"}) {
    const Status status = run_task(primary_->wait_until_remote_safe(path, get_deadline()));
    ASSERT_TRUE(has_error(status, ErrorCode::kNotReplicated)) << path;
    EXPECT_THAT(status.get_error().message, HasSubstr("paldera finish"));
  }
  EXPECT_TRUE(has_error(run_task(north_->wait_until_remote_safe("/b/p", get_deadline())), ErrorCode::kNotReplicated));
  const pb::SiteStatus status = require_value(cluster_.get_status(cluster_.get_primary()));
  EXPECT_EQ(status.staged_bytes(), 100);
  EXPECT_NEAR(status.oldest_staged_age_seconds(), 10, 5);

  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/s/f")), ErrorCode::kPrimaryUnreachable));
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(5s);
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/s/f")), ErrorCode::kPrimaryUnreachable));
}

TEST_F(StagingDataset, FinishNamesAnOpenFileAndAnAbortKeepsItsLastVersion) {
  std::string model;
  const auto writer = open_writer("/b/p/d/s/open");
  write_random_bytes(*writer, model, 0, 3000);
  ASSERT_TRUE(is_ok(run_task(writer->sync_file())));
  const Status refusal = run_task(other_->finish_dataset("/b/p/d", false));
  ASSERT_TRUE(has_error(refusal, ErrorCode::kNotEmpty));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("/b/p/d/s/open"));
  put_random_file("/b/p/d/later", 1);

  ASSERT_TRUE(is_ok(run_task(other_->finish_dataset("/b/p/d", true))));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("late")))));
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kExpired));
  wait_until_remote_safe("/b/p/d");
  EXPECT_TRUE(has_contents(*north_, "/b/p/d/s/open", model));
  EXPECT_TRUE(require_value(run_task(north_->look_up_entry("/b/p/d/s/open"))).is_incomplete());
  EXPECT_TRUE(has_error(run_task(primary_->open_staged_file("/b/p/d/later", {})), ErrorCode::kDatasetFinished));
  EXPECT_EQ(require_value(cluster_.get_status(cluster_.get_primary())).staged_bytes(), 0);
}

TEST_F(StagingDataset, OrdinaryDatasetRefusesChangesAndNamesTheCommand) {
  put_random_file("/b/p/ordinary/f", 10);
  put_random_file("/b/p/ordinary/g", 10);
  for (const Status& status : {to_status(run_task(primary_->open_staged_file("/b/p/ordinary/f", {}))),
                               to_status(run_task(primary_->rename_entry("/b/p/ordinary/f", "/b/p/ordinary/g"))),
                               to_status(run_task(primary_->make_hard_link("/b/p/ordinary/f", "/b/p/ordinary/h"))),
                               to_status(run_task(primary_->put_file("/b/p/ordinary/f", Buffer::copy_from("x"))))}) {
    ASSERT_FALSE(status.is_ok());
    EXPECT_THAT(status.get_error().message, HasSubstr("paldera stage"));
  }
  EXPECT_TRUE(has_error(run_task(primary_->stage_dataset("/b/p/ordinary")), ErrorCode::kNotEmpty));
  EXPECT_TRUE(has_error(run_task(primary_->stage_dataset("/b/p")), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d"))));
}

// North would otherwise serve the deleted file while the primary has other bytes under its name.
TEST_F(StagingDataset, NameOfAnEarlierDatasetWaitsForItsAcknowledgement) {
  put_random_file("/b/p/old/f", 10);
  wait_until_remote_safe("/b/p/old");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/old/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/old"))));
  EXPECT_TRUE(has_error(run_task(primary_->open_staged_file("/b/p/old/f", {.creates_file = true})),
                        ErrorCode::kNameNotReleased));
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  put_random_file("/b/p/old/f", 20);
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/old/f")), ErrorCode::kNotReplicated));
}

TEST_F(StagingDataset, FileDeletedBeforeTheStagingIsRestoredAfterTheFinish) {
  const std::string bytes = put_random_file("/b/p/old/f", 10);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/old/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/old"))));
  const Status refusal = restore_file("/b/p/old/f");
  ASSERT_TRUE(has_error(refusal, ErrorCode::kNotFound));
  EXPECT_THAT(refusal.get_error().message, HasSubstr("paldera finish"));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/old", false))));
  ASSERT_TRUE(is_ok(restore_file("/b/p/old/f")));
  EXPECT_TRUE(has_contents(*other_, "/b/p/old/f", bytes));
}

TEST_F(StagingDataset, RemovedDatasetReturnsAsAnOrdinaryOneWithoutTheWan) {
  put_random_file("/b/p/d/f", 10);
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  const std::string bytes = put_random_file("/b/p/d/f", 20);
  EXPECT_FALSE(look_up_entry("/b/p/d/f").has_staged());
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/b");
  EXPECT_TRUE(has_contents(*north_, "/b/p/d/f", bytes));
}

TEST_F(StagingDataset, AcknowledgedDraftIsRecoveredAsAStagedFile) {
  const auto writer = require_value(run_task(primary_->create_file("/b/p/d/f", {})));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("saved")))));
  ASSERT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
  EXPECT_TRUE(has_error(run_task(primary_->finish_dataset("/b/p/d", false)), ErrorCode::kNotEmpty));
  ASSERT_TRUE(is_ok(run_task(writer->end_draft_lease(false))));
  EXPECT_TRUE(look_up_entry("/b/p/d/.recovered/f").has_staged());
  EXPECT_TRUE(has_contents(*other_, "/b/p/d/.recovered/f", "saved"));
}

TEST_F(StagingDataset, FileBeyondRepairIsListedAsLostAndCanBeReplaced) {
  put_random_file("/b/p/d/s/f", 1000);
  destroy_stored_data(cluster_.get_primary());
  world_.run_for(30s);
  const auto lost = require_value(run_task(primary_->call_site<pb::ListLostFiles>({})));
  ASSERT_EQ(lost.files_size(), 1);
  EXPECT_EQ(lost.files(0).path(), "/b/p/d/s/f");
  EXPECT_TRUE(has_error(run_task(open_reader(*other_, "/b/p/d/s/f")->read_range(0, 1000)), ErrorCode::kDataLoss));
  put_random_file("/b/p/d/s/f", 1000);
  EXPECT_TRUE(cluster_.wait_for_status(cluster_.get_primary(),
                                       [](const auto& status) { return status.degraded_segment_count() == 0; }));
}

class ConfiguredStaging : public StagingDataset {
 protected:
  ConfiguredStaging()
      : StagingDataset({.adjust_settings = [](pb::SiteSettings& settings) {
          settings.set_backlog_limit_bytes(4 * kMiB);
          pb::BeamlineSettings& beamline = *settings.add_beamlines();
          beamline.set_name("b");
          beamline.add_staging_prefixes("processed");
          beamline.add_staging_prefixes("*/scratch");
        }}) {}
};

TEST_F(ConfiguredStaging, PrefixMakesNewDatasetsStagingDatasets) {
  for (const auto& [path, is_staged] :
       {std::pair{"/b/processed/d", true}, {"/b/p/scratch", true}, {"/b/p/raw", false}}) {
    ASSERT_TRUE(is_ok(run_task(primary_->make_directory(path, true))));
    const std::string file_path = fmt::format("{}/f", path);
    EXPECT_EQ(require_value(run_task(primary_->look_up_name(file_path))).is_staging, is_staged) << path;
    EXPECT_EQ(read_dataset(path).has_staging(), is_staged) << path;
    put_random_file(file_path, 10);
    EXPECT_EQ(look_up_entry(file_path).has_staged(), is_staged) << path;
  }
  put_random_file("/b/processed/f", 10);
  EXPECT_FALSE(look_up_entry("/b/processed/f").has_staged());
}

TEST_F(ConfiguredStaging, FinishedFilesAreRestoredAfterTheRemovalOfTheirDataset) {
  std::map<std::string, std::string> contents;
  for (const char* path : {"/b/processed/e/f", "/b/processed/e/g"}) contents[path] = put_random_file(path, 100);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/processed/e", false))));
  for (const auto& [path, expected] : contents) ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/processed/e"))));
  for (const auto& [path, expected] : contents) ASSERT_TRUE(is_ok(restore_file(path)));
  wait_until_remote_safe("/b/processed/e");
  for (const auto& [path, expected] : contents) EXPECT_TRUE(has_contents(*north_, path, expected));
}

// One dataset is a staging dataset again after the rollback, and the other would become one by its prefix.
TEST_F(ConfiguredStaging, FinishedFilesKeepTheirPathsAndBothSitesAfterARollbackOfThePrimary) {
  const std::string staged_bytes = put_random_file("/b/p/d/changed", 100);
  std::map<std::string, std::string> contents{{"/b/p/d/same", put_random_file("/b/p/d/same", 100)}};
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  for (const char* path : {"/b/p/d/changed", "/b/p/d/s/new", "/b/processed/e/f"}) {
    contents[path] = put_random_file(path, 200);
  }
  for (const char* path : {"/b/p/d", "/b/processed/e"})
    ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset(path, false))));
  wait_until_remote_safe("/b");
  roll_back_primary();
  ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_north(),
                                       [](const auto& status) { return status.diverged_dataset_count() == 4; }));
  ASSERT_TRUE(is_ok(run_task(reconcile_site(*north_))));
  wait_until_remote_safe("/");
  for (const auto& [path, expected] : contents) EXPECT_TRUE(has_contents(*north_, path, expected));
  const std::vector<std::string> paths = list_paths(*north_, "/b/p/d");
  ASSERT_THAT(paths, ElementsAre("changed", testing::StartsWith("replaced-by-reconcile."), "s", "s/new", "same"));
  EXPECT_TRUE(has_contents(*north_, "/b/p/d/" + paths[1], staged_bytes));
}

TEST_F(ConfiguredStaging, FullBacklogNeitherDelaysNorRefusesStagedWrites) {
  cluster_.set_wan_cut(true);
  const auto expect_prompt_staged_writes = [&] {
    const TimePoint start_time = world_.get_clock().get_time();
    EXPECT_TRUE(has_contents(*other_, "/b/p/d/put", put_random_file("/b/p/d/put", 3 * kRowBytes)));
    std::string model;
    const auto writer = open_writer("/b/p/d/opened");
    write_random_bytes(*writer, model, 0, 3 * kRowBytes);
    EXPECT_TRUE(is_ok(run_task(writer->close_file())));
    EXPECT_LT(world_.get_clock().get_time() - start_time, 300ms);
  };
  for (int index = 0;; ++index) {
    ASSERT_LT(index, 1000);
    const auto entry =
        run_task(primary_->put_file(fmt::format("/b/raw/d/{}", index), Buffer::allocate_zeroed(kRowBytes)));
    expect_prompt_staged_writes();
    if (entry.has_error(ErrorCode::kFull)) break;
  }
  world_.run_for(10s);
  expect_prompt_staged_writes();
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/b/raw/d/last", Buffer::copy_from("x"))), ErrorCode::kFull));
}

TEST_F(ConfiguredStaging, LongFinishIsPacedByItsBacklogAndSurvivesARestart) {
  std::map<std::string, std::string> contents;
  for (int index = 0; index < 700; ++index) {
    const std::string path = fmt::format("/b/p/d/{}/{}/{}", index % 3, index % 7, index);
    contents[path] = put_random_file(path, 8000);
  }
  const std::vector<std::string> paths = list_paths(*other_, "/b/p/d");
  const pb::ListDirectory::Response first_page = require_value(run_task(other_->list_directory({.path = "/b/p/d"})));
  const std::uint64_t stored_bytes = get_stored_bytes();
  cluster_.set_wan_cut(true);
  EXPECT_TRUE(has_error(run_task(primary_->finish_dataset("/b/p/d", false)), ErrorCode::kFull));
  EXPECT_FALSE(run_task(primary_->delete_file("/b/p/d/absent")).is_ok());
  EXPECT_LT(read_dataset().backlog_bytes(), 3 * kMiB);
  // An admin key's deletion of a file that exists would complete the finish.
  pb::CreateKey::Request key_request;
  pb::Grant& grant = *key_request.mutable_key()->add_grants();
  grant.set_permission(pb::PERMISSION_DELETE);
  grant.set_path_prefix("/b");
  const auto created = require_value(run_task(primary_->call_site<pb::CreateKey>(key_request)));
  world_.run_for(2s);
  const auto user =
      require_value(run_task(Client::connect(world_.get_host("client").get_runtime(),
                                             cluster_.get_primary().make_client_options(created.key().access_key()))));
  EXPECT_TRUE(has_error(run_task(user->delete_file("/b/p/d/0/0/0")), ErrorCode::kDatasetFinished));
  EXPECT_EQ(list_paths(*other_, "/b/p/d"), paths);

  restart_site(cluster_.get_primary(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  world_.run_for(2min);
  EXPECT_EQ(read_dataset().state(), pb::DATASET_STATE_FINISHED);
  wait_until_remote_safe("/b/p/d");
  EXPECT_EQ(list_paths(*north_, "/b/p/d"), paths);
  EXPECT_EQ(require_value(run_task(other_->list_directory({.path = "/b/p/d", .at_sequence = first_page.at_sequence()})))
                .entries_size(),
            3);
  for (const auto& [path, expected] : contents) ASSERT_TRUE(has_contents(*north_, path, expected));
  EXPECT_EQ(get_stored_bytes(), stored_bytes);
  EXPECT_EQ(read_dataset().file_count(), 700);
}

}  // namespace
}  // namespace paldera
