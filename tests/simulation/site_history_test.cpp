#include <gmock/gmock.h>

#include "base/path.h"
#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "proto/site_loss.pb.h"
#include "replication/handover_client.h"
#include "replication/site_identity.h"
#include "rpc/conversions.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

// What a site may answer after a rejoin, a rollback or a promotion.
class SiteHistoryTest : public ReplicationFixture {
 protected:
  static constexpr Duration kRetention = 30s;

  SiteHistoryTest()
      : ReplicationFixture(
            {.adjust_settings = [](pb::SiteSettings& settings) { settings.set_retention_ns(kRetention.count()); }}) {}

  void promote_north() {
    ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
    world_.run_for(5s);
  }

  void rejoin_primary() {
    cluster_.set_wan_cut(false);
    world_.run_for(20s);
    HandoverClient handover(*primary_, true, /*is_not_restored=*/true);
    for (const Deadline deadline = get_deadline(); !require_value(run_task(handover.advance_handover())).empty();) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
      world_.run_for(100ms);
    }
  }

  void put_bytes(const std::string& path, std::string_view bytes) {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, Buffer::copy_from(bytes)))));
  }

  Status record_lost_file(Client& client, const pb::Entry& entry) {
    pb::Mutation mutation;
    mutation.set_dataset_path(std::string(get_parent_path(entry.path())));
    mutation.mutable_record_lost_file()->set_file_id(entry.sequence());
    mutation.mutable_record_lost_file()->set_creation_unix_ns(entry.creation_unix_ns());
    return to_status(run_task(client.apply_mutation(mutation)));
  }

  Status check_copy_at_north(const std::string& dataset_path) {
    pb::CheckDatasetCopy::Request request;
    request.set_dataset_path(dataset_path);
    return from_proto(require_value(run_task(check_dataset_copy(*north_, request))).incompleteness());
  }

  std::size_t count_deleted_files() {
    std::size_t file_count = 0;
    EXPECT_TRUE(is_ok(run_task(visit_deleted_files(*primary_, "/", [&](pb::DeletedFile) -> Task<Status> {
      ++file_count;
      co_return Status{};
    }))));
    return file_count;
  }
};

TEST_F(SiteHistoryTest, IdsAndListingsOfADiscardedHistoryAreRefused) {
  put_bytes("/b/p/d/a", "common");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/a", "/b/p/d/b"))));
  // Equal bytes leave only the time to tell the files apart.
  for (const char* path : {"/b/p/d/c", "/b/p/d/d", "/b/p/d/e"}) put_bytes(path, "frame");
  const pb::Entry entry = require_value(run_task(primary_->look_up_entry("/b/p/d/c")));
  ListRequest listing{.path = "/b/p/d", .limit = 1};
  listing.select_snapshot(require_value(run_task(primary_->list_directory(listing))));
  promote_north();
  rejoin_primary();
  put_file("/b/p/d/f", 10, north_.get());
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/", get_deadline()))));

  EXPECT_TRUE(has_error(run_task(primary_->open_listed_file(entry.path(), entry.sequence(), entry.creation_unix_ns())),
                        ErrorCode::kConflict));
  const auto reader = primary_->open_file_with_layout("/b/p/d", entry, {});
  EXPECT_TRUE(has_error(run_task(reader->read_range(0, 1)), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run_task(primary_->list_directory(listing)), ErrorCode::kExpired));
  EXPECT_TRUE(has_error(record_lost_file(*north_, entry), ErrorCode::kConflict));
}

TEST_F(SiteHistoryTest, RolledBackPrimaryLacksAnEventThatIsBeingCopied) {
  put_bytes("/b/p/d/a", "common");
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  cluster_.set_wan_cut(true);
  const pb::Entry entry = put_file("/b/p/d/b", 10);
  const pb::Event event = require_value(run_task(read_event_page(*primary_, "/b/p/d", entry.sequence(), 1))).at(0);
  EXPECT_TRUE(is_ok(run_task(check_peer_has_event(*primary_, "/b/p/d", event))));
  roll_back_primary();
  EXPECT_TRUE(has_error(run_task(check_peer_has_event(*primary_, "/b/p/d", event)), ErrorCode::kConflict));
  put_file("/b/p/d/c", 10);
  EXPECT_TRUE(has_error(run_task(check_peer_has_event(*primary_, "/b/p/d", event)), ErrorCode::kConflict));
}

TEST_F(SiteHistoryTest, RejoinEndsOnlyWhenTheCommonFilesAndTheirAncestorsAreBack) {
  for (const char* path : {"/b/p/interrupted/common", "/b/p/idle/common"}) put_file(path, 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  for (const char* path : {"/b/p/interrupted/late", "/b/p/new/late", "/c/p/new/late"}) put_file(path, 1000);
  promote_north();
  rejoin_primary();
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(5s);
  std::vector<std::string> paths;
  ASSERT_TRUE(is_ok(run_task(primary_->walk_tree("/", [&](pb::Entry entry) -> Task<Status> {
    paths.push_back(entry.path());
    co_return Status{};
  }))));
  EXPECT_THAT(paths, testing::IsSupersetOf({"/b/p/interrupted/common", "/b/p/idle/common"}));
}

TEST_F(SiteHistoryTest, SourceOfAMoveStaysWhileItsCopyIsRecordedAsLost) {
  put_bytes("/b/p/source/f", "moved");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_bytes("/b/p/target/f", "moved");
  destroy_stored_data(cluster_.get_primary());
  ASSERT_TRUE(is_ok(record_lost_file(*primary_, require_value(run_task(primary_->look_up_entry("/b/p/target/f"))))));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/source/f"))));
  cluster_.set_wan_cut(false);
  world_.run_for(3 * kRetention);
  EXPECT_EQ(count_deleted_files(), 1);
}

TEST_F(SiteHistoryTest, EqualDeletedFilesDoNotHoldEachOtherBack) {
  cluster_.set_wan_cut(true);
  for (const char* path : {"/b/p/first/f", "/b/p/second/f"}) {
    put_bytes(path, "equal");
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  }
  world_.run_for(2 * kRetention);
  EXPECT_EQ(count_deleted_files(), 0);
}

TEST_F(SiteHistoryTest, RolledBackNorthRefusesReadsUntilItReachesThePrimary) {
  put_bytes("/b/p/d/f", "old");
  wait_until_remote_safe("/");
  const std::function<void()> roll_back_north = take_snapshot(cluster_.get_north());
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/f"))));
  wait_until_remote_safe("/");
  put_file("/b/p/d/f", 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_north();
  world_.run_for(20s);
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/f")), ErrorCode::kUnavailable));
  cluster_.set_wan_cut(false);
  world_.run_for(40s);
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/d/f")));
}

TEST_F(SiteHistoryTest, PrimaryCallsNamesAbsentThroughARollingRestartDuringACut) {
  put_file("/b/p/d/f", 10);
  world_.run_for(10s);
  SimulatedSite& primary = cluster_.get_primary();
  restart_site(primary, pb::SITE_ROLE_PRIMARY, false);
  world_.run_for(30s);
  cluster_.set_wan_cut(true);
  for (std::size_t index = 0; index < primary.get_server_count(); ++index) {
    primary.get_server(index).kill_process();
    world_.run_for(1s);
    primary.get_server(index).start_process();
    ASSERT_TRUE(cluster_.wait_until_ready(primary));
  }
  EXPECT_TRUE(has_error(run_task(primary_->look_up_entry("/b/p/d/absent")), ErrorCode::kNotFound));
}

TEST_F(SiteHistoryTest, ReplacedNorthOfTheSameNameAcknowledgesNothing) {
  world_.run_for(10s);
  pb::Mutation mutation;
  mutation.set_dataset_path("/b/p/d");
  identify_site(*connect_as_server(cluster_.get_north()), *mutation.mutable_acknowledge_events());
  restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, true);
  put_file("/b/p/d/first", 10);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/second", 10);
  const pb::Dataset dataset = require_value(run_task(read_dataset(*primary_, "/b/p/d")));
  mutation.mutable_acknowledge_events()->set_sequence(dataset.last_sequence());
  mutation.mutable_acknowledge_events()->set_digest(dataset.last_digest());
  EXPECT_FALSE(run_task(connect_as_server(cluster_.get_primary())->apply_mutation(mutation)).is_ok());
  EXPECT_FALSE(require_value(run_task(primary_->look_up_entry("/b/p/d/second"))).is_remote_safe());
}

TEST_F(SiteHistoryTest, SiteThatIsPromotedJustAfterItsRejoinServesNoEarlierBytesOfAReusedName) {
  put_bytes("/b/p/d/f", "old");
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  promote_north();
  const auto server_client = connect_as_server(cluster_.get_north());
  ASSERT_TRUE(is_ok(run_task(server_client->delete_file("/b/p/d/f"))));
  put_file("/b/p/d/f", 1000, server_client.get());
  rejoin_primary();
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(primary_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(5s);
  const Status status = check_file(*primary_, "/b/p/d/f");
  EXPECT_TRUE(status.is_ok() || status.has_error(ErrorCode::kPrimaryUnreachable));
}

TEST_F(SiteHistoryTest, NorthKeepsServingThroughARollingRestartDuringACut) {
  put_file("/b/p/d/f", 10);
  wait_until_remote_safe("/");
  world_.run_for(10s);
  cluster_.set_wan_cut(true);
  SimulatedSite& north = cluster_.get_north();
  for (std::size_t index = 0; index < north.get_server_count(); ++index) {
    north.get_server(index).kill_process();
    world_.run_for(1s);
    north.get_server(index).start_process();
    ASSERT_TRUE(cluster_.wait_until_ready(north));
  }
  world_.run_for(10s);
  EXPECT_TRUE(is_ok(check_file(*north_, "/b/p/d/f")));
}

TEST_F(SiteHistoryTest, FinishBeforeThePromotionDoesNotMakeAnUnsealedDatasetComplete) {
  for (const char* path : {"/b/p/sealed/a", "/b/p/restorable/a"}) put_file(path, 10);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/restorable/a"))));
  for (const char* path : {"/b/p", "/b/p/sealed", "/b/p/restorable"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset(path, false))));
  }
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  promote_north();
  // A deletion at the promoted site hides nothing.
  ASSERT_TRUE(is_ok(run_task(north_->delete_file("/b/p/sealed/a"))));
  EXPECT_TRUE(is_ok(check_copy_at_north("/b/p/sealed")));
  for (const char* path : {"/b/p/sealed/a", "/b/p/restorable/other"}) {
    EXPECT_TRUE(has_error(run_task(north_->look_up_entry(path)), ErrorCode::kNotFound)) << path;
  }
  for (const std::string path : {"/b/p", "/b/p/restorable"}) {
    EXPECT_TRUE(has_error(check_copy_at_north(path), ErrorCode::kPrimaryUnreachable)) << path;
    EXPECT_TRUE(has_error(run_task(north_->look_up_name(path + "/a")), ErrorCode::kPrimaryUnreachable)) << path;
    ASSERT_TRUE(is_ok(run_task(north_->finish_dataset(path, false))));
    EXPECT_TRUE(is_ok(check_copy_at_north(path))) << path;
    EXPECT_FALSE(require_value(run_task(north_->look_up_name(path + "/a"))).entry) << path;
  }
}

TEST_F(SiteHistoryTest, PurgeAtAPromotedSiteDoesNotMakeADatasetComplete) {
  put_file("/b/p/d/a", 10);
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/a"))));
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  promote_north();
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::ResumePurges>({}))));
  world_.run_for(2 * kRetention);
  ASSERT_GT(require_value(run_task(read_dataset(*north_, "/b/p/d"))).last_sequence(), 3);
  EXPECT_TRUE(has_error(check_copy_at_north("/b/p/d"), ErrorCode::kPrimaryUnreachable));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/a")), ErrorCode::kPrimaryUnreachable));
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", false))));
  EXPECT_TRUE(is_ok(check_copy_at_north("/b/p/d")));
  EXPECT_TRUE(has_error(run_task(north_->look_up_entry("/b/p/d/a")), ErrorCode::kNotFound));
}

TEST_F(SiteHistoryTest, PromotedSiteRefusesAFileThatThePrimaryMayHaveRewritten) {
  put_bytes("/b/p/d/f", "old");
  wait_until_remote_safe("/");
  ASSERT_TRUE(is_ok(record_lost_file(*primary_, require_value(run_task(primary_->look_up_entry("/b/p/d/f"))))));
  world_.run_for(2s);
  // The first attempt announces the rewrite.
  cluster_.set_wan_cut(true);
  ASSERT_FALSE(run_task(primary_->put_file("/b/p/d/f", Buffer::copy_from("old"))).is_ok());
  cluster_.set_wan_cut(false);
  world_.run_for(10s);
  cluster_.set_wan_cut(true);
  put_bytes("/b/p/d/f", "old");
  promote_north();
  const auto reader = run_task(north_->open_file("/b/p/d/f", RedirectPolicy::kRefuse));
  EXPECT_TRUE(has_error(reader, ErrorCode::kNotReplicated));
}

}  // namespace
}  // namespace paldera
