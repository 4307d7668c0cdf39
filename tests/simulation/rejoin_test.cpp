#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "metadata/service/move_targets.h"
#include "proto/handover.pb.h"
#include "proto/proposals.pb.h"
#include "proto/site_loss.pb.h"
#include "replication/handover_client.h"
#include "replication/history_merge.h"
#include "replication/reconciliation_client.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

// The returning primary has lost data, or has outdated rules.
class RejoinTest : public ReplicationFixture {
 protected:
  RejoinTest()
      : ReplicationFixture({.adjust_settings = [](pb::SiteSettings& settings) {
          settings.set_history_retention_ns(Duration(30s).count());
        }}) {}

  void promote_north() {
    wait_for_earlier_lease(*north_);
    ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
    world_.run_for(5s);
  }

  Status rejoin_primary() { return hand_over(true); }

  Status hand_over(bool is_rejoin, bool is_not_restored = true) {
    cluster_.set_wan_cut(false);
    world_.run_for(20s);
    HandoverClient handover(*primary_, is_rejoin, is_not_restored,
                            [this](std::string, pb::ReconcileDataset::Response outcome) -> Task<void> {
                              std::ranges::transform(outcome.notes(), std::back_inserter(notes_),
                                                     format_reconciliation_note);
                              co_return;
                            });
    for (const Deadline deadline = get_deadline(); world_.get_clock().get_time() < deadline; world_.run_for(100ms)) {
      ASSIGN_OR_RETURN(const std::string blocker, run_task(handover.advance_handover()));
      if (blocker.empty()) return {};
    }
    return Error{ErrorCode::kTimeout, "the handover has not ended"};
  }

  void cut_wan_at_commit(HandoverClient handover) {
    TaskGroup commit;
    commit.spawn_task([&]() -> Task<void> { (void)co_await handover.advance_handover(); });
    const ClusterView& view = cluster_.get_primary().get_server(0).get_node()->get_view();
    for (const Deadline deadline = get_deadline(); view.get_map().role() != pb::SITE_ROLE_REPLICA;
         world_.run_for(1ms)) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
    }
    cluster_.set_wan_cut(true);
    run_task(commit.join_tasks());
  }

  std::vector<std::string> notes_;
};

// The parameter is a directory above a file without an owner, which has another owner at each site.
class InheritedOwnerTest : public RejoinTest, public testing::WithParamInterface<const char*> {
 protected:
  void set_owner(Client& client, const std::string& path, std::uint32_t owner_id) {
    pb::Attributes attributes;
    attributes.set_user_id(owner_id);
    attributes.set_group_id(owner_id);
    ASSERT_TRUE(is_ok(run_task(client.set_attributes(path, attributes))));
  }
};

TEST_P(InheritedOwnerTest, RejoinDoesNotGiveTheFileToTheOwnerAtThePeer) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/s", true))));
  set_owner(*primary_, GetParam(), 8);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  set_owner(*primary_, GetParam(), 7);
  put_file("/b/p/d/s/late", 1000);
  promote_north();
  ASSERT_TRUE(is_ok(rejoin_primary()));
  const pb::Attributes attributes = require_value(run_task(north_->look_up_local_entry("/b/p/d/s/late"))).attributes();
  EXPECT_EQ(attributes.mode(), 0600U);
  EXPECT_EQ(attributes.user_id(), 7U);
  EXPECT_EQ(attributes.group_id(), 7U);
}

TEST_P(InheritedOwnerTest, ReconciliationDoesNotGiveTheFileToTheOwnerAtThePrimary) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/s", true))));
  set_owner(*primary_, GetParam(), 8);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  set_owner(*primary_, GetParam(), 7);
  put_file("/b/p/d/s/late", 1000);
  wait_until_remote_safe("/");
  roll_back_primary();
  world_.run_for(30s);
  for (const std::string& path : require_value(run_task(plan_reconciliation(*north_, "/")))) {
    ASSERT_TRUE(is_ok(run_task(run_reconciliation(*north_, path, [](const auto&) {})))) << path;
  }
  const pb::Entry entry = require_value(run_task(primary_->look_up_local_entry("/b/p/d/s/late")));
  EXPECT_EQ(entry.attributes().mode(), 0600U);
  ASSERT_TRUE(entry.attributes().has_user_id());
  EXPECT_EQ(entry.attributes().user_id(), 7U);
}

INSTANTIATE_TEST_SUITE_P(AtEachDepth, InheritedOwnerTest, testing::Values("/b/p/d/s", "/b/p/d", "/b/p"));

TEST_F(RejoinTest, ReconciliationKeepsTheOwnerIfOnlyTheModeDiffers) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  pb::Attributes access;
  access.set_user_id(7);
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d", access))));
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  access.set_mode(0750);
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d", access))));
  put_file("/b/p/d/late", 1000);
  wait_until_remote_safe("/");
  roll_back_primary();
  world_.run_for(30s);
  for (const std::string& path : require_value(run_task(plan_reconciliation(*north_, "/")))) {
    ASSERT_TRUE(is_ok(run_task(run_reconciliation(*north_, path, [](const auto&) {})))) << path;
  }
  const pb::Attributes attributes = require_value(run_task(primary_->look_up_local_entry("/b/p/d/late"))).attributes();
  EXPECT_EQ(attributes.ByteSizeLong(), 0U);
  EXPECT_EQ(require_value(run_task(primary_->look_up_local_entry("/b/p/d"))).attributes().mode(), 0750U);
}

TEST_F(RejoinTest, UnreadableFileStopsAReconciliationUntilItIsDeclaredLost) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  put_file("/b/p/d/lost", 100'000);
  put_file("/b/p/d/empty", 0);
  wait_until_remote_safe("/");
  roll_back_primary();
  destroy_stored_data(cluster_.get_north());
  world_.run_for(30s);
  const auto reconcile = [&](std::vector<std::string> lost_paths) {
    return run_task(run_reconciliation(*north_, "/b/p/d", [](const auto&) {}, std::move(lost_paths)));
  };
  const auto refusal = reconcile({"/b/p/d/empty"});
  ASSERT_TRUE(has_error(refusal, ErrorCode::kDataLoss));
  EXPECT_THAT(refusal.get_error().message,
              testing::AllOf(testing::HasSubstr("/b/p/d/lost"), testing::HasSubstr("--lost")));
  const auto outcome = require_value(reconcile({"/b/p/d/empty", "/b/p/d/lost"}));
  ASSERT_EQ(outcome.notes_size(), 1);
  EXPECT_EQ(format_reconciliation_note(outcome.notes(0)), "/b/p/d/lost: not repeated: lost_file");
  for (Client* client : {primary_.get(), north_.get()}) EXPECT_TRUE(is_ok(check_file(*client, "/b/p/d/empty")));
}

TEST_F(RejoinTest, SealedFileGetsItsNameAtAFencedSite) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  promote_north();
  const auto writer = require_value(run_task(primary_->create_file("/b/p/d/closed", {})));
  ASSERT_TRUE(is_ok(run_task(writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD))));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("bytes")))));
  writer->begin_seal({1, []() -> Task<bool> { co_return true; }});
  ASSERT_TRUE(is_ok(run_task(writer->set_path_reservation(true))));
  cluster_.set_wan_cut(false);
  while (!run_task(primary_->make_directory("/b/p/d", true)).has_error(ErrorCode::kReadOnlySite)) world_.run_for(10ms);
  EXPECT_TRUE(is_ok(run_task(writer->close_file())));
  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_FALSE(require_value(run_task(north_->look_up_local_entry("/b/p/d/closed"))).is_incomplete());
}

TEST_F(RejoinTest, OpenFileIsNotCalledAbsentAfterARollbackOfNorth) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  const std::unique_ptr<Client> client = cluster_.connect_client(cluster_.get_north());
  std::vector<std::unique_ptr<FileReader>> readers;
  for (const char* path : {"/b/p/d/file", "/b/p/new/file"}) {
    put_file(path, 100'000);
    wait_until_remote_safe("/");
    readers.push_back(require_value(run_task(client->open_file(path, RedirectPolicy::kRefuse))));
  }
  cluster_.set_wan_cut(true);
  roll_back_north();
  wait_for_earlier_lease(*north_);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ConfirmHistory>({}))));
  for (const auto& reader : readers)
    EXPECT_TRUE(has_error(run_task(reader->read_range(0, 1000)), ErrorCode::kConflict));
}

TEST_F(RejoinTest, StagedFileDoesNotPassToTheOwnerOfItsDatasetAtThePeer) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  pb::Attributes access;
  access.set_user_id(8);
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d", access))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  access.set_user_id(7);
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d", access))));
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d"))));
  put_file("/b/p/d/file", 1000);
  promote_north();
  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_EQ(require_value(run_task(north_->look_up_local_entry("/reconciled/b/p/d/file"))).attributes().user_id(), 7U);
}

TEST_F(RejoinTest, RedirectedReadFindsAnAbsentNameAbsentWhileTheReplicaCatchesUp) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/d/unreadable", 100'000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/common"))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_north();
  destroy_stored_data(cluster_.get_primary());
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  ASSERT_TRUE(has_error(run_task(north_->look_up_local_entry("/b/p/d/absent")), ErrorCode::kNotReplicated));
  EXPECT_TRUE(has_error(run_task(north_->open_file("/b/p/d/absent", RedirectPolicy::kFollow)), ErrorCode::kNotFound));
}

TEST_F(RejoinTest, SealedDraftOfAnOlderCopyDoesNotTakeTheNameOfItsClosedFile) {
  put_file("/b/p/d/common", 1000);
  auto writer = require_value(run_task(primary_->create_file("/b/p/d/file", {})));
  ASSERT_TRUE(is_ok(run_task(writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD))));
  writer->begin_seal({1, []() -> Task<bool> { co_return true; }});
  ASSERT_TRUE(is_ok(run_task(writer->set_path_reservation(true))));
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary(), false);
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from("bytes")))));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  writer.reset();
  wait_until_remote_safe("/");
  // The lease ends before the comparison.
  cluster_.set_wan_cut(true);
  roll_back_primary();
  world_.run_for(90s);
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  ASSERT_TRUE(is_ok(run_task(run_reconciliation(*north_, "/b/p/d", [](const auto&) {}))));
  EXPECT_EQ(require_value(run_task(primary_->look_up_local_entry("/b/p/d/file"))).size(), 5U);
}

TEST_F(RejoinTest, MergeAsksAHealthyPrimaryAboutNoCommonFile) {
  for (int index = 0; index < 600; ++index) put_file(fmt::format("/b/p/large/{}", index), 0);
  put_file("/b/p/small/0", 0);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  for (const char* path : {"/b/p/large/late", "/b/p/small/late"}) put_file(path, 1000);
  wait_until_remote_safe("/");
  roll_back_primary();
  world_.run_for(30s);
  const auto local_client = connect_as_server(cluster_.get_north());
  const auto primary_client = connect_as_server(cluster_.get_primary());
  const auto measure_merge = [&](const std::string& path) {
    const TimePoint start_time = world_.get_clock().get_time();
    pb::ReconcileDataset::Response progress;
    EXPECT_TRUE(is_ok(run_task(merge_history_into_primary(*local_client, *primary_client, path, {}, progress))));
    EXPECT_EQ(progress.merged_count(), 1U);
    return to_seconds(world_.get_clock().get_time() - start_time);
  };
  const double small_seconds = measure_merge("/b/p/small");
  const double large_seconds = measure_merge("/b/p/large");
  EXPECT_LT(large_seconds, 3 * small_seconds);
}

TEST_F(RejoinTest, RejoinWaitsForAPeerThatHasOnlyItsConfiguredRole) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  promote_north();
  ASSERT_TRUE(is_ok(rejoin_primary()));
  SimulatedSite& north = cluster_.get_north();
  north.kill_processes();
  world_.run_for(1s);
  for (std::size_t index = 0; index < north.get_server_count(); ++index) {
    world_.get_network().set_blocked(north.get_server(index).get_host().get_name(), north.get_etcd_host_name(), true);
    north.get_server(index).start_process();
  }
  world_.run_for(10s);
  const auto blocker = run_task(HandoverClient(*primary_, true, /*is_not_restored=*/true).advance_handover());
  EXPECT_THAT(require_value(blocker), testing::HasSubstr("does not know its role"));
}

TEST_F(RejoinTest, ListingOfACheckedDatasetFailsAfterARollbackOfNorth) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/d/late", 1000);
  wait_until_remote_safe("/");
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path("/b/p/d");
  const std::uint64_t sequence = require_value(run_task(check_dataset_copy(*north_, request))).complete_sequence();
  EXPECT_EQ(require_value(run_task(north_->list_with_event({.path = "/b/p/d"}, sequence))).entries_size(), 2);
  cluster_.set_wan_cut(true);
  roll_back_north();
  wait_for_earlier_lease(*north_);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ConfirmHistory>({}))));
  EXPECT_TRUE(has_error(run_task(north_->list_with_event({.path = "/b/p/d"}, sequence)), ErrorCode::kConflict));
}

TEST_F(RejoinTest, FencedSiteKeepsStagedAndSetAsideFilesUntilItIsTheReplica) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p", true))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/staged"))));
  const std::vector<std::string> paths = {"/b/p/staged/s/file", "/b/p/taken/file"};
  for (const std::string& path : paths) put_file(path, 100'000);
  promote_north();
  ASSERT_TRUE(is_ok(run_task(north_->stage_dataset("/b/p/taken"))));
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  ASSERT_NE(require_value(run_task(HandoverClient(*primary_, true, /*is_not_restored=*/true).advance_handover())), "");
  cluster_.set_wan_cut(true);
  world_.run_for(3min);
  for (const std::string& path : paths) EXPECT_TRUE(is_ok(check_file(*primary_, path))) << path;
  EXPECT_EQ(require_value(run_task(primary_->list_directory({.path = "/b/p/staged"}))).entries_size(), 1);

  ASSERT_TRUE(is_ok(rejoin_primary()));
  world_.run_for(10min);
  std::uint64_t stored_bytes = 0;
  for (std::size_t index = 0; index < cluster_.get_primary().get_server_count(); ++index) {
    const ChunkStore& store = cluster_.get_primary().get_server(index).get_node()->get_chunk_store();
    for (const LocalChunk& chunk : store.list_chunks({}, SIZE_MAX)) {
      if (!is_log_segment(chunk.chunk_id.segment_id)) stored_bytes += chunk.length;
    }
  }
  EXPECT_LT(stored_bytes, 500'000U) << "expected only the two copies below /reconciled, in a 3+3 code";
}

// North is promoted after /b/p was reconciled, and before /b/p/d was.
class InterruptedReconciliationTest : public RejoinTest {
 protected:
  void make_and_remove_directory(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->make_directory(path, true))));
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(path))));
  }

  void reconcile_proposal_and_promote_north() {
    cluster_.set_wan_cut(false);
    ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_north(),
                                         [](const auto& status) { return status.diverged_dataset_count() == 2; }));
    world_.run_for(5s);
    ASSERT_TRUE(is_ok(run_task(run_reconciliation(*north_, "/b/p", [](const auto&) {}))));
    cluster_.set_wan_cut(true);
    promote_north();
    for (const char* path : {"/", "/b", "/b/p", "/b/p/d"}) {
      ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false)))) << path;
    }
  }
};

// North is lost after a rejoin has discarded the histories of /b/p and its datasets.
class InterruptedRejoinTest : public RejoinTest {
 protected:
  void put_and_purge_file(const std::string& path) {
    put_file(path, 1000);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
    pb::Mutation purge;
    purge.mutable_purge_files()->set_path(path);
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  }

  void discard_histories() {
    put_and_purge_file("/b/p/trimmed/purged");
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/trimmed"))));
    world_.run_for(3min);
    ASSERT_NE(read_primary_dataset("/b/p/trimmed").trimmed_sequence(), 0);
    put_and_purge_file("/b/p/d/purged");
    for (const auto& [path, size] : common_sizes_) put_file(path, size);
    wait_until_remote_safe("/");
    world_.run_for(5s);
    cluster_.set_wan_cut(true);
    for (const char* path : {"/b/p/d/late", "/b/p/trimmed/late", "/b/p/new/late"}) put_file(path, 1000);
    promote_north();
    cluster_.set_wan_cut(false);
    world_.run_for(20s);
    ASSERT_NE(require_value(run_task(HandoverClient(*primary_, true, /*is_not_restored=*/true).advance_handover())),
              "");
  }

  pb::Dataset read_primary_dataset(const std::string& path) {
    return require_value(run_task(read_dataset(*connect_as_server(cluster_.get_primary()), path)));
  }

  void expect_common_files(Client& client) {
    for (const auto& [path, size] : common_sizes_) EXPECT_TRUE(is_ok(check_file(client, path))) << path;
  }

  const std::vector<std::string> merged_paths_ = {"/b/p", "/b/p/d", "/b/p/trimmed"};
  const std::map<std::string, std::size_t> common_sizes_ = {{"/b/p/notes", 1000},
                                                            {"/b/p/d/empty", 0},
                                                            {"/b/p/d/a/b/large", 5'000'000},
                                                            {"/b/p/idle/file", 1000},
                                                            {"/b/p/trimmed/file", 1000}};
};

TEST_F(InterruptedRejoinTest, AdminReadsDiscardedHistoriesAtTheFencedSite) {
  ASSERT_NO_FATAL_FAILURE(discard_histories());
  cluster_.set_wan_cut(true);
  world_.run_for(3min);
  for (const std::string& path : merged_paths_) ASSERT_EQ(read_primary_dataset(path).last_sequence(), 0) << path;
  expect_common_files(*primary_);
  ASSERT_EQ(read_primary_dataset("/b/p/new").last_sequence(), 0);
  EXPECT_TRUE(is_ok(check_file(*primary_, "/b/p/new/late")));
  EXPECT_EQ(require_value(run_task(primary_->list_directory({.path = "/b/p/d"}))).entries_size(), 3);
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/b/p/d/unknown")), ErrorCode::kNotReplicated));
}

TEST_F(InterruptedRejoinTest, PromotionRestoresTheCommonEvents) {
  ASSERT_NO_FATAL_FAILURE(discard_histories());
  ASSERT_NO_FATAL_FAILURE(cut_wan_at_commit(HandoverClient(*primary_, true, /*is_not_restored=*/true)));
  for (const std::string& path : merged_paths_) {
    const pb::Dataset dataset = read_primary_dataset(path);
    ASSERT_LT(dataset.last_sequence(), dataset.reusable_sequence()) << path;
  }
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(3min);
  // North may have bound the name to other bytes.
  EXPECT_TRUE(has_error(check_file(*primary_, "/b/p/d/a/b/large"), ErrorCode::kPrimaryUnreachable));
  for (const std::string& path : merged_paths_) {
    EXPECT_THAT(read_primary_dataset(path).missing_file_ids(), testing::IsEmpty()) << path;
    ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset(path, false)))) << path;
  }
  expect_common_files(*primary_);
}

TEST_F(InterruptedRejoinTest, NorthRejoinsTheSiteThatHasRestoredTheCommonEvents) {
  ASSERT_NO_FATAL_FAILURE(discard_histories());
  ASSERT_NO_FATAL_FAILURE(cut_wan_at_commit(HandoverClient(*primary_, true, /*is_not_restored=*/true)));
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  std::swap(primary_, north_);
  ASSERT_TRUE(is_ok(rejoin_primary()));
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  world_.run_for(3min);
  for (Client* client : {primary_.get(), north_.get()}) {
    expect_common_files(*client);
    EXPECT_TRUE(is_ok(check_file(*client, "/b/p/d/late")));
  }
}

// The rejoin discards the history of /b/p/merged, and keeps that of /b/p/equal.
TEST_F(RejoinTest, PromotionDuringRejoinFindsTheMissingTargetsOfOwnDeletions) {
  const std::map<std::string, std::string> expected_targets = {{"/b/p/equal/source", "/b/p/archive/first"},
                                                               {"/b/p/merged/source", "/b/p/archive/second"}};
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/archive"))));
  for (const auto& [source_path, target_path] : expected_targets) {
    for (const std::string& path : {source_path, target_path}) {
      ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, Buffer::copy_from(source_path)))));
    }
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(source_path))));
  }
  put_file("/b/p/merged/deleted", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/merged/deleted"))));
  for (const char* path : {"/b/p/equal", "/b/p/merged"}) wait_until_remote_safe(path);
  world_.run_for(5s);
  cluster_.set_wan_cut(true);
  put_file("/b/p/merged/late", 1000);
  promote_north();
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  ASSERT_NE(require_value(run_task(HandoverClient(*primary_, true, /*is_not_restored=*/true).advance_handover())), "");
  ASSERT_NO_FATAL_FAILURE(cut_wan_at_commit(HandoverClient(*primary_, true, /*is_not_restored=*/true)));
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  std::vector<pb::DeletedFile> files;
  ASSERT_TRUE(is_ok(run_task(visit_deleted_files(*primary_, "/", [&](pb::DeletedFile file) -> Task<Status> {
    files.push_back(std::move(file));
    co_return Status{};
  }))));
  ASSERT_EQ(files.size(), 3);
  std::map<std::string, std::string> missing_targets;
  for (const auto& [index, target_path] : require_value(run_task(
           metadata::find_missing_move_targets(primary_->get_view(), primary_->get_router(), files, get_deadline())))) {
    missing_targets.emplace(files[index].entry().path(), target_path);
  }
  EXPECT_EQ(missing_targets, expected_targets);
}

TEST_F(RejoinTest, PrimaryRefusesToRecordAMoveTarget) {
  put_file("/b/p/d/file", 1000);
  pb::Mutation mutation;
  mutation.set_dataset_path("/b/p/d");
  mutation.mutable_record_move_target()->mutable_move_target()->set_path("/b/p/archive/file");
  EXPECT_TRUE(has_error(run_task(primary_->apply_mutation(mutation)), ErrorCode::kConflict));
}

TEST_F(RejoinTest, RepeatedFinishLeavesAnOpenDatasetOpen) {
  put_file("/b/p/d/first", 1000);
  pb::Mutation finish;
  finish.set_dataset_path("/b/p/d");
  finish.mutable_finish_dataset()->set_requires_repetition(true);
  EXPECT_TRUE(has_error(run_task(primary_->apply_mutation(finish)), ErrorCode::kConflict));
  EXPECT_EQ(require_value(run_task(read_dataset(*primary_, "/b/p/d"))).state(), pb::DATASET_STATE_OPEN);
}

TEST_F(InterruptedReconciliationTest, DatasetDoesNotWaitForADiscardedEventOfItsParent) {
  put_file("/b/p/common", 1000);
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/common", "/b/p/0"))));
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(
        is_ok(run_task(primary_->rename_entry(fmt::format("/b/p/{}", index), fmt::format("/b/p/{}", index + 1)))));
  }
  put_file("/b/p/d/file", 1000);
  wait_until_remote_safe("/");
  roll_back_primary();
  reconcile_proposal_and_promote_north();
  ASSERT_TRUE(is_ok(rejoin_primary()));
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  EXPECT_TRUE(is_ok(check_file(*primary_, "/b/p/d/file")));
}

TEST_F(InterruptedReconciliationTest, ParentDoesNotWaitForADiscardedEventOfItsDataset) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  put_file("/b/p/notes", 1000);
  put_file("/b/p/d/file", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  for (int index = 0; index < 5; ++index) make_and_remove_directory(fmt::format("/b/p/d/{}", index));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/common"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  reconcile_proposal_and_promote_north();
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  EXPECT_TRUE(is_ok(check_file(*primary_, "/b/p/notes")));
}

TEST_F(RejoinTest, PromotedSiteKeepsItsProposalRules) {
  put_file("/b/p/d/first", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  promote_north();
  pb::ChangeProposals::Request closure;
  closure.add_paths("/b/p");
  closure.set_is_closed(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ChangeProposals>(closure))));

  ASSERT_TRUE(is_ok(rejoin_primary()));
  world_.run_for(30s);
  EXPECT_TRUE(
      has_error(run_task(north_->put_file("/b/p/new/file", Buffer::copy_from("x"))), ErrorCode::kPermissionDenied));
}

TEST_F(RejoinTest, UnreadableFileStopsTheRejoinUntilItIsRecordedAsLost) {
  put_file("/b/p/d/common", 100'000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  pb::Mutation record;
  record.set_dataset_path("/b/p/d");
  record.mutable_record_lost_file()->set_file_id(put_file("/b/p/d/lost", 100'000).sequence());
  destroy_stored_data(cluster_.get_primary());
  put_file("/b/p/d/intact", 100'000);
  promote_north();

  ASSERT_TRUE(has_error(rejoin_primary(), ErrorCode::kDataLoss));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(record))));
  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_THAT(notes_, testing::ElementsAre("/b/p/d/lost: not repeated: lost_file"));
  world_.run_for(5s);
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  world_.run_for(3min);
  for (Client* client : {primary_.get(), north_.get()}) {
    for (const char* path : {"/b/p/d/common", "/b/p/d/intact"}) EXPECT_TRUE(is_ok(check_file(*client, path))) << path;
  }
}

TEST_F(RejoinTest, FileThatNorthAcknowledgedAndLostReturnsAfterNorthRemovedItsDataset) {
  put_file("/b/p/d/deleted", 1000);
  wait_until_remote_safe("/");
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  put_file("/b/p/d/acknowledged", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_north();
  promote_north();
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", true))));
  ASSERT_TRUE(is_ok(run_task(north_->delete_file("/b/p/d/deleted"))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/d");
  ASSERT_TRUE(is_ok(run_task(north_->apply_mutation(purge))));
  ASSERT_TRUE(is_ok(run_task(north_->remove_directory("/b/p/d"))));
  world_.run_for(3min);

  ASSERT_TRUE(is_ok(rejoin_primary()));
  world_.run_for(1min);
  for (Client* client : {primary_.get(), north_.get()}) EXPECT_TRUE(is_ok(check_file(*client, "/b/p/d/acknowledged")));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/deleted")), ErrorCode::kNotFound));
}

TEST_F(RejoinTest, OlderCopyReturnsItsFilesButRejoinsOnlyAfterTheInterruptedDatasetsAreFinished) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  world_.run_for(10s);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  world_.run_for(30s);
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/lost", 1000);
  promote_north();
  roll_back_primary();
  put_file("/b/p/d/returned", 1000);

  const Status refusal = hand_over(true, /*is_not_restored=*/false);
  ASSERT_TRUE(has_error(refusal, ErrorCode::kConflict));
  EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("older copy"));
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/d/returned")));
  EXPECT_TRUE(has_error(check_file(*north_, "/b/p/d/lost"), ErrorCode::kPrimaryUnreachable));
  for (const char* path : {"/", "/b", "/b/p", "/b/p/d"})
    ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false))));
  EXPECT_TRUE(is_ok(hand_over(true, /*is_not_restored=*/false)));
}

TEST_F(RejoinTest, FileThatIsRecordedAsLostIsCopiedAgain) {
  put_file("/b/p/d/common", 1000);
  pb::Mutation record;
  record.set_dataset_path("/b/p/d");
  record.mutable_record_lost_file()->set_file_id(put_file("/b/p/d/lost", 1000).sequence());
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(record))));
  promote_north();
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  ASSERT_NE(require_value(run_task(HandoverClient(*primary_, true, /*is_not_restored=*/true).advance_handover())), "");
  const auto server_client = connect_as_server(cluster_.get_primary());
  EXPECT_THAT(require_value(run_task(list_reusable_files(*server_client, "/b/p/d", 1, 10))), testing::ElementsAre(1));
  ASSERT_TRUE(is_ok(rejoin_primary()));
  world_.run_for(10s);
  EXPECT_TRUE(is_ok(check_file(*primary_, "/b/p/d/lost")));
}

TEST_F(RejoinTest, SiteWithANewReplicaRefusesARejoin) {
  cluster_.set_wan_cut(true);
  promote_north();
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  pb::AcceptHandover::Request request;
  request.set_is_rejoin(true);
  const auto former_primary_client = connect_as_server(cluster_.get_north());
  EXPECT_TRUE(has_error(run_task(former_primary_client->call_site<pb::AcceptHandover>(request)), ErrorCode::kConflict));
}

TEST_F(RejoinTest, RejoinIsRefusedIfNorthNamesAnotherPeer) {
  promote_north();
  world_.run_for(20s);
  SimulatedSite& north = cluster_.get_north();
  for (std::size_t index = 0; index < north.get_server_count(); ++index) {
    north.get_server(index).get_options().configured_map.mutable_peer()->set_site_name("third");
  }
  restart_site(north, pb::SITE_ROLE_PRIMARY, false);
  const Status refusal = rejoin_primary();
  ASSERT_TRUE(has_error(refusal, ErrorCode::kConflict));
  EXPECT_THAT(refusal.get_error().message, testing::HasSubstr("third"));
}

TEST_F(RejoinTest, SiteThatIsPromotedDuringItsCatchUpReplicatesAnotherHistoryLater) {
  for (int index = 0; index < 20; ++index) put_file(fmt::format("/b/p/d/common{}", index), 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/late", 1000);
  promote_north();
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", true))));
  cluster_.set_wan_cut(false);
  world_.run_for(20s);
  // The first step merges the dataset, and the second commits the rejoin. The WAN fails at the commit.
  HandoverClient handover(*primary_, true, /*is_not_restored=*/true);
  ASSERT_NE(require_value(run_task(handover.advance_handover())), "");
  ASSERT_NO_FATAL_FAILURE(cut_wan_at_commit(handover));
  ASSERT_EQ(require_value(run_task(read_dataset(*connect_as_server(cluster_.get_primary()), "/b/p/d"))).last_sequence(),
            0);
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(5s);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, false);
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_PRIMARY, false);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", true))));
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(fmt::format("/b/p/d/common{}", index)))));
  }
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  for (const char* path : {"/", "/b", "/b/p"}) ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset(path, false))));
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::ResumePurges>({}))));
  ASSERT_TRUE(is_ok(hand_over(false)));
  world_.run_for(5s);

  for (int index = 0; index < 20; ++index) put_file(fmt::format("/b/p/d/new{}", index), 1000, north_.get());
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));
  EXPECT_TRUE(is_ok(check_file(*primary_, "/b/p/d/new19")));
}

TEST_F(RejoinTest, UnreadableDeletedFileStopsTheRejoinUntilItIsRecordedAsLost) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  pb::Mutation record;
  record.set_dataset_path("/b/p/d");
  record.mutable_record_lost_file()->set_file_id(put_file("/b/p/d/deleted", 100'000).sequence());
  put_file("/b/p/d/purged", 100'000);
  for (const char* path : {"/b/p/d/deleted", "/b/p/d/purged"})
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  pb::Mutation purge;
  purge.set_dataset_path("/b/p/d");
  purge.mutable_purge_files()->set_path("/b/p/d/purged");
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  destroy_stored_data(cluster_.get_primary());
  promote_north();

  ASSERT_TRUE(has_error(rejoin_primary(), ErrorCode::kDataLoss));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(record))));
  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_THAT(notes_, testing::ElementsAre("/b/p/d/deleted: not repeated: lost_file"));
  for (const char* path : {"/b/p/d/purged", "/reconciled/b/p/d/purged"}) {
    EXPECT_FALSE(run_task(north_->look_up_local_entry(path)).is_ok()) << path;
  }
}

TEST_F(RejoinTest, UnreadableStagedFileStopsTheRejoinUntilItIsDeleted) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/staged"))));
  put_file("/b/p/staged/lost", 100'000);
  destroy_stored_data(cluster_.get_primary());
  put_file("/b/p/staged/intact", 100'000);
  promote_north();

  ASSERT_TRUE(has_error(rejoin_primary(), ErrorCode::kDataLoss));
  EXPECT_TRUE(has_error(run_task(primary_->delete_file("/b/p/d/common")), ErrorCode::kReadOnlySite));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/staged/lost"))));
  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_THAT(notes_, testing::Contains("/b/p/staged/intact is stored as /reconciled/b/p/staged/intact"));
}

TEST_F(RejoinTest, StagingDatasetsOfThePromotedSiteGainNoEntry) {
  put_file("/b/p/common/f", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/directory/f", 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->make_symlink("/b/p/d/link", "directory"))));
  promote_north();
  for (const char* path : {"/b/p/d", "/reconciled/b/p"}) ASSERT_TRUE(is_ok(run_task(north_->stage_dataset(path))));

  ASSERT_TRUE(is_ok(rejoin_primary()));
  for (const char* path : {"/b/p/d", "/reconciled/b/p"}) {
    EXPECT_TRUE(require_value(run_task(north_->list_directory({.path = path}))).entries().empty()) << path;
  }
  EXPECT_THAT(notes_, testing::IsSupersetOf({testing::StartsWith("/b/p/d/directory/f is stored as /reconciled/"),
                                             testing::StartsWith("/b/p/d/link is stored as /reconciled/")}));
}

TEST_F(RejoinTest, DeletedLinkIsSetAsideAndPurgedEmptyFileIsNot) {
  put_file("/b/p/d/common", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/empty", 0);
  ASSERT_TRUE(is_ok(run_task(primary_->make_symlink("/b/p/d/link", "common"))));
  for (const char* path : {"/b/p/d/empty", "/b/p/d/link"}) ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path("/b/p/d/empty");
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  promote_north();

  ASSERT_TRUE(is_ok(rejoin_primary()));
  EXPECT_THAT(notes_, testing::ElementsAre("/b/p/d/link is stored as /reconciled/b/p/d/link"));
}

// A known issue, like the next three: see journal/bug-site-loss-before-merged-files-return.md.
TEST_F(InterruptedRejoinTest, PromotionLosesMergedFileThatHasNotReplicatedBack) {
  ASSERT_NO_FATAL_FAILURE(discard_histories());
  ASSERT_NO_FATAL_FAILURE(cut_wan_at_commit(HandoverClient(*primary_, true, /*is_not_restored=*/true)));
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  const bool has_merged_file = check_file(*primary_, "/b/p/d/late").is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_merged_file), "has_merged_file");
}

TEST_F(RejoinTest, FencedSiteCannotBePromotedAfterTheLossOfItsPeer) {
  promote_north();
  world_.run_for(20s);
  cluster_.get_north().kill_processes();
  wait_for_earlier_lease(*primary_);
  const bool is_promoted = run_task(primary_->call_site<pb::DeclarePrimaryLost>({})).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promoted), "is_promoted");
}

TEST_F(RejoinTest, EmptyFileThatIsMovedToAnotherNameCountsAsDeleted) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/archive"))));
  for (const char* path : {"/b/p/d/source", "/b/p/archive/target"}) put_file(path, 0);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/source"))));
  wait_until_remote_safe("/b/p/d");
  bool is_move_source = false;
  ASSERT_TRUE(is_ok(run_task(visit_deleted_files(*north_, "/", [&](pb::DeletedFile file) -> Task<Status> {
    is_move_source = file.has_move_target();
    co_return Status{};
  }))));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_move_source), "is_move_source");
}

TEST_F(RejoinTest, BareFileIdOpensAnotherFileAfterARollback) {
  put_file("/b/p/d/common", 1000);
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  cluster_.set_wan_cut(true);
  const std::uint64_t file_id = put_file("/b/p/d/lost", 1000).sequence();
  cluster_.get_primary().kill_processes();
  cluster_.set_wan_cut(false);
  roll_back_primary();
  put_file("/b/p/d/other", 1000);
  const bool is_refused = !run_task(primary_->open_file_by_id("/b/p/d", file_id)).is_ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused), "is_refused");
}

}  // namespace
}  // namespace paldera
