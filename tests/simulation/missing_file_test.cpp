#include <gmock/gmock.h>

#include "metadata/service/unreplicated_copies.h"
#include "metadata/state/missing_files.h"
#include "simulation/replication_fixture.h"
#include "support/metadata_mutations.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// The primary cannot read a file that other datasets wait for.
class MissingFileTest : public ReplicationFixture {
 protected:
  MissingFileTest() {
    put_file("/b/p/first/f", 1000);
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
  }

  void replicate_later_dataset() {
    put_file("/b/p/later/f", 1000);
    cluster_.set_wan_cut(false);
    wait_until_remote_safe("/b/p/later/f");
    ASSERT_TRUE(is_ok(check_file(*north_, "/b/p/later/f")));
  }

  void put_unreadable_file(const std::string& path) {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, content_))));
    destroy_stored_data(cluster_.get_primary());
  }

  bool is_remote_safe(const std::string& path) {
    return require_value(run_task(primary_->look_up_entry(path))).is_remote_safe();
  }

  int count_held_back_datasets() {
    return require_value(cluster_.get_status(cluster_.get_north())).held_back_datasets_size();
  }

  void expect_replicated_file(const std::string& path) {
    world_.run_for(30s);
    EXPECT_TRUE(is_remote_safe(path));
    const auto reader = require_value(run_task(north_->open_file(path, RedirectPolicy::kRefuse)));
    const BufferList buffers = require_value(run_task(reader->read_range(0, content_.size())));
    EXPECT_EQ(compute_checksum(concatenate_buffers(buffers)), compute_checksum(content_));
  }

  const Buffer content_ = Buffer::copy_from(world_.get_random().generate_bytes(100'000));
};

TEST_F(MissingFileTest, FileInAProposalHoldsBackNoDatasetAndReplicatesOnceItIsReadable) {
  put_unreadable_file("/b/p/f");
  replicate_later_dataset();
  world_.run_for(30s);
  EXPECT_FALSE(is_remote_safe("/b/p/f"));
  EXPECT_TRUE(has_error(run_task(primary_->wait_until_remote_safe("/b", get_deadline())), ErrorCode::kDataLoss));
  EXPECT_EQ(count_held_back_datasets(), 1);

  ASSERT_TRUE(is_ok(run_task(primary_->put_file("/b/p/f", content_))));
  expect_replicated_file("/b/p/f");
  wait_until_remote_safe("/");
  EXPECT_EQ(count_held_back_datasets(), 0);
}

TEST_F(MissingFileTest, FileBeforeADeletionThatAWiderModeAwaitsHoldsBackNoDataset) {
  const auto change_mode = [&](std::uint32_t mode) {
    pb::Attributes change;
    change.set_mode(mode);
    ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/first", change))));
  };
  change_mode(0700);
  put_unreadable_file("/b/p/first/unreadable");
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/first/f"))));
  change_mode(0755);
  replicate_later_dataset();
  EXPECT_FALSE(run_task(north_->look_up_local_entry("/b/p/first/f")).is_ok());
  EXPECT_FALSE(is_remote_safe("/b/p/first/unreadable"));
}

TEST_F(MissingFileTest, SearchForCopiesWaitsOnlyForSealedDraftsOfTheSameSize) {
  auto writer = require_value(run_task(primary_->create_file("/b/p/first/log", {})));
  ASSERT_TRUE(is_ok(run_task(writer->set_path_claim(true, pb::DRAFT_KIND_UPLOAD))));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(content_))));
  writer->begin_seal({1, []() -> Task<bool> { co_return true; }});
  ASSERT_TRUE(is_ok(run_task(writer->set_path_reservation(true))));
  writer.reset();  // Its mount no longer answers.
  const auto search_for_size = [&](std::uint64_t size) {
    std::vector<pb::DeletedFile> files(1);
    files[0].mutable_entry()->set_path("/other/p/d/f");
    files[0].mutable_entry()->set_size(size);
    return run_task(metadata::search_site_for_copies(primary_->get_view(), primary_->get_router(), files, "",
                                                     world_.get_clock().get_deadline(3s)));
  };
  EXPECT_TRUE(is_ok(search_for_size(content_.size() + 1)));
  EXPECT_FALSE(search_for_size(content_.size()).is_ok());
}

TEST_F(MissingFileTest, RecordOfTheLossEndsTheAlert) {
  put_unreadable_file("/b/p/f");
  replicate_later_dataset();
  pb::Mutation loss;
  loss.set_dataset_path("/b/p");
  loss.mutable_record_lost_file()->set_file_id(require_value(run_task(primary_->look_up_entry("/b/p/f"))).sequence());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  world_.run_for(30s);
  EXPECT_EQ(count_held_back_datasets(), 0);
  EXPECT_FALSE(is_remote_safe("/b/p/f"));
}

TEST_F(MissingFileTest, FileOfARecreatedDatasetHoldsBackNoDataset) {
  put_unreadable_file("/b/p/d/f");
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(metadata::make_restore("/b/p/d/f")))));
  replicate_later_dataset();
  world_.run_for(30s);
  EXPECT_FALSE(is_remote_safe("/b/p/d/f"));
}

TEST_F(MissingFileTest, RollbackOfThePrimaryDoesNotForgetThatNorthLacksTheBytes) {
  put_unreadable_file("/b/p/f");
  put_file("/b/p/other/f", 1000);
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/b/p/other/f");
  roll_back_primary();
  wait_until_remote_safe("/b/p/other/f");
  world_.run_for(30s);
  EXPECT_EQ(require_value(run_task(read_dataset(*primary_, "/b/p"))).peer_missing_file_ids_size(), 1);
  EXPECT_FALSE(is_remote_safe("/b/p/f"));
}

// North has published kSkippedPath without its bytes, and a second unreadable file holds back the event that explains
// it. The snapshot has both files intact.
class SkippedFileTest : public MissingFileTest {
 protected:
  static constexpr const char* kSkippedPath = "/b/p/first/skipped";
  static constexpr const char* kBlockingPath = "/b/p/first/blocking";

  void SetUp() override {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(kSkippedPath, content_))));
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(kBlockingPath, content_))));
    roll_back_primary_ = take_snapshot(cluster_.get_primary());
    destroy_stored_data(cluster_.get_primary());
  }

  void replicate_skipped_file() {
    cluster_.set_wan_cut(false);
    world_.run_for(60s);
    ASSERT_TRUE(require_value(run_task(north_->look_up_local_entry(kSkippedPath))).is_lost());
  }

  void record_lost_file(const std::string& path) {
    pb::Mutation loss;
    loss.set_dataset_path("/b/p/first");
    loss.mutable_record_lost_file()->set_file_id(require_value(run_task(primary_->look_up_entry(path))).sequence());
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  }

  std::function<void()> roll_back_primary_;
};

TEST_F(SkippedFileTest, FileIsCopiedAfterARollbackUndoesTheRecordOfItsLoss) {
  record_lost_file(kSkippedPath);
  replicate_skipped_file();
  roll_back_primary_();
  expect_replicated_file(kSkippedPath);
  wait_until_remote_safe("/");
}

TEST_F(SkippedFileTest, FileIsCopiedAfterARollbackUndoesItsPurge) {
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kSkippedPath))));
  pb::Mutation purge;
  purge.mutable_purge_files()->set_path(kSkippedPath);
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  replicate_skipped_file();
  EXPECT_FALSE(require_value(run_task(read_dataset(*primary_, "/b/p/first"))).has_unreplicated_loss());
  roll_back_primary_();
  expect_replicated_file(kSkippedPath);
  wait_until_remote_safe("/");
}

TEST_F(SkippedFileTest, ListsAreEmptyOnceTheLossHasReplicated) {
  record_lost_file(kSkippedPath);
  replicate_skipped_file();
  record_lost_file(kBlockingPath);
  world_.run_for(30s);
  EXPECT_EQ(require_value(run_task(read_dataset(*north_, "/b/p/first"))).missing_file_ids_size(), 0);
  EXPECT_EQ(require_value(run_task(read_dataset(*primary_, "/b/p/first"))).peer_missing_file_ids_size(), 0);
  EXPECT_EQ(count_held_back_datasets(), 0);
  EXPECT_FALSE(is_remote_safe(kSkippedPath));
}

TEST_F(MissingFileTest, NorthThatIsRolledBackToBeforeTheCopyRepeatsIt) {
  put_unreadable_file("/b/p/f");
  replicate_later_dataset();
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  ASSERT_TRUE(is_ok(run_task(primary_->put_file("/b/p/f", content_))));
  expect_replicated_file("/b/p/f");
  roll_back_north();
  expect_replicated_file("/b/p/f");
}

// North has published more unreadable files of /b/p than it lists. The snapshot has them intact.
class UnlistedFileTest : public MissingFileTest {
 protected:
  static constexpr const char* kUnlistedPath = "/b/p/unlisted";

  void SetUp() override {
    for (int index = 0; index < metadata::kMaxMissingFileCount;) {
      std::vector<Task<Result<pb::Entry>>> puts;
      while (puts.size() < 256)
        puts.push_back(primary_->put_file(fmt::format("/b/p/{}", index++), Buffer::copy_from("x")));
      for (const auto& entry : run_task(wait_for_all(std::move(puts)))) ASSERT_TRUE(is_ok(entry));
    }
    for (const char* path : {kUnlistedPath, "/b/p/second", "/b/p/third"}) {
      ASSERT_TRUE(is_ok(run_task(primary_->put_file(path, content_))));
    }
    put_file("/b/p/other/f", 0);
    roll_back_primary_ = take_snapshot(cluster_.get_primary());
    destroy_stored_data(cluster_.get_primary());
    publish_listed_files();
    cluster_.set_wan_cut(false);
    wait_until_remote_safe("/b/p/other/f");
  }

  // The replicator would first fail to read each of them, which is slow in the simulator.
  void publish_listed_files() {
    const std::unique_ptr<Client> primary = connect_as_server(cluster_.get_primary());
    const std::unique_ptr<Client> north = connect_as_server(cluster_.get_north());
    for (int index = 0; index < metadata::kMaxMissingFileCount; index += 256) {
      const std::uint64_t sequence = read_proposal(*north).last_sequence() + 1;
      pb::Mutate::Request request;
      request.set_shard_id(to_integer(get_dataset_shard(north->get_settings(), "/b/p")));
      const auto events = require_value(run_task(read_event_page(*primary, "/b/p", sequence, 256)));
      for (const pb::Event& event : events) {
        pb::Mutation& mutation = *request.add_mutations();
        mutation.set_client_id(1);
        mutation.set_request_serial(event.sequence());
        mutation.set_dataset_path("/b/p");
        *mutation.mutable_apply_event()->mutable_event() = event;
        mutation.mutable_apply_event()->set_defers_content(true);
      }
      ASSERT_TRUE(is_ok(run_task(north->get_router().call_leader<pb::Mutate>(request, get_deadline()))));
    }
    ASSERT_EQ(read_proposal(*north).missing_file_ids_size(), metadata::kMaxMissingFileCount);
    // It ends the replicator that has loaded the earlier position.
    restart_site(cluster_.get_north(), pb::SITE_ROLE_REPLICA, false);
  }

  std::uint64_t get_file_id(const std::string& path) {
    return require_value(run_task(primary_->look_up_entry(path))).sequence();
  }

  pb::Dataset read_proposal(Client& client) { return require_value(run_task(read_dataset(client, "/b/p"))); }

  std::function<void()> roll_back_primary_;
};

TEST_F(UnlistedFileTest, AcknowledgementEndsBeforeTheFirstUnlistedFile) {
  const auto record_lost_file = [&](const std::string& path) {
    pb::Mutation loss;
    loss.set_dataset_path("/b/p");
    loss.mutable_record_lost_file()->set_file_id(get_file_id(path));
    ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
    world_.run_for(15s);
  };
  record_lost_file("/b/p/second");
  EXPECT_EQ(read_proposal(*primary_).remote_safe_sequence(), get_file_id(kUnlistedPath) - 1);
  record_lost_file("/b/p/0");
  EXPECT_EQ(read_proposal(*primary_).remote_safe_sequence(), get_file_id("/b/p/third") - 1);
  record_lost_file("/b/p/third");
  EXPECT_EQ(read_proposal(*primary_).remote_safe_sequence(), read_proposal(*primary_).last_sequence());
  EXPECT_FALSE(is_remote_safe(kUnlistedPath));
}

TEST_F(UnlistedFileTest, NorthThatIsRolledBackToBeforeTheCopyWithdrawsIt) {
  const auto roll_back_north = take_snapshot(cluster_.get_north());
  roll_back_primary_();
  for (const Deadline deadline = get_deadline(); !is_remote_safe(kUnlistedPath); world_.run_for(1s)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  expect_replicated_file(kUnlistedPath);
  cluster_.set_wan_cut(true);
  destroy_stored_data(cluster_.get_primary());
  roll_back_north();
  cluster_.set_wan_cut(false);
  world_.run_for(30s);
  EXPECT_FALSE(is_remote_safe(kUnlistedPath));
}

TEST_F(MissingFileTest, MoveTargetThatThePrimaryNeverGotIsAnUnreplicatedCopy) {
  put_unreadable_file("/b/p/f");
  replicate_later_dataset();
  pb::DeletedFile source;
  *source.mutable_entry() = require_value(run_task(primary_->look_up_entry("/b/p/f")));
  source.mutable_entry()->set_path("/b/p/first/source");
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_REPLICA, true);
  restart_site(cluster_.get_north(), pb::SITE_ROLE_PRIMARY, false);
  cluster_.set_wan_cut(false);
  ASSERT_TRUE(is_ok(run_task(north_->wait_until_remote_safe("/b/p/later/f", get_deadline()))));

  const auto copy_paths = require_value(run_task(
      metadata::find_unreplicated_copies(north_->get_view(), north_->get_router(), {source}, "", get_deadline())));
  EXPECT_THAT(copy_paths, testing::ElementsAre(testing::Pair(0, "/b/p/f")));
}

TEST_F(MissingFileTest, PromotedSiteAcceptsNoBytesThatItCannotCompare) {
  ASSERT_TRUE(is_ok(run_task(primary_->put_file("/b/p/d/f", content_))));
  destroy_stored_data(cluster_.get_primary());
  pb::Mutation loss;
  loss.set_dataset_path("/b/p/d");
  loss.mutable_record_lost_file()->set_file_id(require_value(run_task(primary_->look_up_entry("/b/p/d/f"))).sequence());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(loss))));
  replicate_later_dataset();
  world_.run_for(30s);
  cluster_.set_wan_cut(true);
  ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
  world_.run_for(2s);
  ASSERT_TRUE(is_ok(run_task(north_->finish_dataset("/b/p/d", false))));
  EXPECT_TRUE(has_error(run_task(north_->put_file("/b/p/d/f", content_)), ErrorCode::kConflict));
}

}  // namespace
}  // namespace paldera
