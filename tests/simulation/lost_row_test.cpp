#include "base/path.h"
#include "client/row_size.h"
#include "rpc/conversions.h"
#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// No commit acknowledges a file of which the site knows that earlier rows are lost.
class LostRowTest : public ReplicationFixture {
 protected:
  static constexpr std::string_view kPath = "/a/p/d/f";

  std::unique_ptr<FileWriter> create_draft(Client& client, pb::DraftKind kind) {
    auto writer = require_value(run_task(client.create_file(std::string(kPath), {})));
    EXPECT_TRUE(is_ok(run_task(writer->append_data(content_))));
    draft_ = require_value(run_task(writer->save_draft(kind)));
    return writer;
  }

  pb::Mutation make_completion() const {
    pb::Mutation mutation;
    pb::WriteFile& write = *mutation.mutable_write_file();
    write.set_path(std::string(kPath));
    write.set_publishes(true);
    write.set_creates_parents(true);
    write.set_checksum(draft_.checksum);
    write.add_part_draft_ids(draft_.draft_id);
    return mutation;
  }

  // Unlike Client::apply_mutation(), it keeps the request id and repeats no error.
  Status send_mutation(Client& client, pb::Mutation mutation) {
    mutation.set_dataset_path(std::string(get_parent_path(kPath)));
    mutation.set_client_id(1);
    mutation.set_request_serial(1);
    pb::Mutate::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), mutation.dataset_path())));
    *request.add_mutations() = std::move(mutation);
    const auto response = require_value(run_task(client.get_router().call_leader<pb::Mutate>(request, get_deadline())));
    return from_proto(response.results(0).status());
  }

  void destroy_rows(SimulatedSite& site) {
    destroy_stored_data(site);
    world_.run_for(5s);  // Every server has reported its missing chunks.
  }

  const Buffer content_ = Buffer::copy_from(world_.get_random().generate_bytes(100'000));
  SavedDraft draft_{};
};

TEST_F(LostRowTest, CloseFails) {
  const auto writer = create_draft(*primary_, pb::DRAFT_KIND_UPLOAD);
  destroy_rows(cluster_.get_primary());
  EXPECT_TRUE(has_error(run_task(writer->close_file()), ErrorCode::kDataLoss));
  put_file("/a/p/d/intact", 100'000);
  EXPECT_TRUE(is_ok(check_file(*primary_, "/a/p/d/intact")));
}

TEST_F(LostRowTest, SyncFailsAtTheNextLeader) {
  const auto writer = create_draft(*primary_, pb::DRAFT_KIND_ACKNOWLEDGED);
  destroy_rows(cluster_.get_primary());
  restart_site(cluster_.get_primary(), pb::SITE_ROLE_PRIMARY, false);
  world_.run_for(5s);
  EXPECT_TRUE(has_error(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)), ErrorCode::kDataLoss));
}

TEST_F(LostRowTest, CloseSucceedsAfterTheLostRowsAreTruncated) {
  const auto writer = create_draft(*primary_, pb::DRAFT_KIND_UPLOAD);
  destroy_rows(cluster_.get_primary());
  ASSERT_TRUE(is_ok(run_task(writer->truncate_file(0))));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(content_))));
  EXPECT_TRUE(is_ok(run_task(writer->close_file())));
}

TEST_F(LostRowTest, MountsCloseSucceedsOnlyAfterAllLostRowsAreOverwritten) {
  const Buffer row = Buffer::copy_from(world_.get_random().generate_bytes(get_full_row_size(primary_->get_settings())));
  const auto writer = require_value(run_task(primary_->create_file(std::string(kPath), {})));
  writer->keep_draft_current([] {});
  const auto write_row = [&](std::uint64_t index) {
    const Status status = run_task(writer->write_data(index * row.size(), row));
    world_.run_for(2s);
    return status;
  };
  ASSERT_TRUE(is_ok(write_row(0)));
  ASSERT_TRUE(is_ok(write_row(1)));
  destroy_rows(cluster_.get_primary());
  ASSERT_TRUE(is_ok(write_row(0)));
  EXPECT_TRUE(has_error(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)), ErrorCode::kDataLoss));
  ASSERT_TRUE(is_ok(write_row(1)));
  EXPECT_TRUE(is_ok(run_task(writer->close_file())));
  const auto reader = require_value(run_task(primary_->open_file(std::string(kPath), RedirectPolicy::kRefuse)));
  const Buffer stored = concatenate_buffers(require_value(run_task(reader->read_range(0, kMaxFileBytes))));
  EXPECT_TRUE(stored.as_string_view() == concatenate_buffers({row, row}).as_string_view());
}

TEST_F(LostRowTest, MultipartCompletionFails) {
  const auto writer = create_draft(*primary_, pb::DRAFT_KIND_MULTIPART);
  destroy_rows(cluster_.get_primary());
  EXPECT_TRUE(has_error(send_mutation(*primary_, make_completion()), ErrorCode::kDataLoss));
}

TEST_F(LostRowTest, ReopenedStagedFileCanOnlyBeTruncated) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/a/p/d"))));
  put_file(std::string(kPath), 100'000);
  destroy_rows(cluster_.get_primary());
  const auto write_file = [&](bool truncates) {
    StagedOpenOptions options;
    options.truncates = truncates;
    const auto writer = require_value(run_task(primary_->open_staged_file(std::string(kPath), options)));
    EXPECT_TRUE(is_ok(run_task(writer->write_data(truncates ? 0 : 64 * kMiB, content_))));
    return to_status(run_task(writer->close_file()));
  };
  EXPECT_TRUE(has_error(write_file(false), ErrorCode::kDataLoss));
  world_.run_for(2min);  // The lease of the failed writer ends.
  EXPECT_TRUE(is_ok(write_file(true)));
}

TEST_F(LostRowTest, ReplicaDoesNotPublishItsLostCopy) {
  wait_until_remote_safe(put_file("/a/p/d/first", 0).path());
  cluster_.set_wan_cut(true);
  pb::ReadEvents::Request request;
  request.set_dataset_path("/a/p/d");
  request.set_limit(1);
  request.set_from_sequence(require_value(run_task(primary_->put_file(std::string(kPath), content_))).sequence());
  const std::unique_ptr<Client> server = connect_as_server(cluster_.get_north());
  const auto writer = create_draft(*server, pb::DRAFT_KIND_UPLOAD);
  destroy_rows(cluster_.get_north());

  pb::Mutation mutation;
  *mutation.mutable_apply_event()->mutable_event() =
      require_value(run_task(primary_->read_local_events(request))).events(0);
  mutation.mutable_apply_event()->set_draft_id(draft_.draft_id);
  const Status status = send_mutation(*server, mutation);
  ASSERT_TRUE(has_error(status, ErrorCode::kUnavailable));
  EXPECT_NE(status.get_error().message.find("beyond repair"), std::string::npos);
}

}  // namespace
}  // namespace paldera
