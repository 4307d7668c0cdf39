#include "simulation/replication_fixture.h"
#include "support/colliding_bytes.h"
#include "support/metadata_mutations.h"

namespace paldera {
namespace {

using BlockedEventTest = ReplicationFixture;

TEST_F(BlockedEventTest, RestoredUnreadableFileOfARemovedDatasetIsNeverRemoteSafe) {
  put_file("/b/p/first/f", 1000);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  put_file("/b/p/d/f", 100'000);
  destroy_stored_data(cluster_.get_primary());
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/f"))));
  ASSERT_TRUE(is_ok(run_task(primary_->remove_directory("/b/p/d"))));
  cluster_.set_wan_cut(false);
  world_.run_for(30s);

  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(metadata::make_restore("/b/p/d/f")))));
  EXPECT_FALSE(run_task(primary_->wait_until_remote_safe("/b/p/d/f", get_deadline())).is_ok());
}

TEST_F(BlockedEventTest, FileWhoseDraftWasRolledBackCannotBeClosed) {
  const std::unique_ptr<Client> client = cluster_.connect_client(cluster_.get_primary());
  const auto writer = require_value(run_task(client->create_file("/b/p/d/f", {})));
  const auto save_header = [&](std::string_view header) {
    ASSERT_TRUE(is_ok(run_task(writer->write_data(0, Buffer::copy_from(header)))));
    ASSERT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
  };
  save_header("header 1");
  const auto roll_back_primary = take_snapshot(cluster_.get_primary());
  save_header("header 2");
  roll_back_primary();
  world_.run_for(10s);
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kExpired));
}

TEST_F(BlockedEventTest, LostFileAcceptsOnlyBytesWithTheChecksumsOfItsCells) {
  const Buffer bytes = append_own_checksum(world_.get_random().generate_bytes(10'000));
  pb::Mutation record;
  record.set_dataset_path("/b/p/d");
  record.mutable_record_lost_file()->set_file_id(
      require_value(run_task(primary_->put_file("/b/p/d/f", bytes))).sequence());
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(record))));
  const Buffer other_bytes = append_own_checksum(world_.get_random().generate_bytes(10'000));
  EXPECT_TRUE(has_error(run_task(primary_->put_file("/b/p/d/f", other_bytes)), ErrorCode::kAlreadyExists));
  EXPECT_FALSE(require_value(run_task(primary_->put_file("/b/p/d/f", bytes))).is_lost());
}

}  // namespace
}  // namespace paldera
