#include <gmock/gmock.h>

#include "proto/proposals.pb.h"
#include "rpc/conversions.h"
#include "simulation/client_fixture.h"
#include "support/metadata_mutations.h"
#include "topology/proposal_refusals.h"

namespace paldera {
namespace {

class QuotaTest : public ClientFixture {
 protected:
  QuotaTest()
      : ClientFixture({.adjust_settings = [](pb::SiteSettings& settings) {
          settings.set_chunk_size_bytes(kGiB);
          pb::BeamlineSettings& beamline = *settings.add_beamlines();
          beamline.set_name("limited");
          beamline.set_quota_bytes(kMiB);
        }}) {
    put_random_file("/b/p/d/first", 1000);
    put_random_file("/limited/p/d/first", 1000);
    pb::ChangeProposals::Request request;
    request.add_paths("/b/p");
    request.set_quota_bytes(kMiB);
    EXPECT_TRUE(is_ok(run_task(client_->call_site<pb::ChangeProposals>(request))));
  }

  Status put_small_file(const std::string& directory) {
    return to_status(run_task(client_->put_file(fmt::format("{}/{}", directory, ++file_count_), generate_data(10))));
  }

  void set_etcd_reachable(bool is_reachable) {
    SimulatedSite& site = cluster_.get_primary();
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      world_.get_network().set_blocked(site.get_server(index).get_host().get_name(), site.get_etcd_host_name(),
                                       !is_reachable);
    }
  }

  Result<pb::OpenSegment::Response> open_segment(const std::string& dataset_path) {
    pb::OpenSegment::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(client_->get_settings(), dataset_path)));
    request.set_dataset_path(dataset_path);
    request.set_client_id(kClientId);
    request.set_continues_file(true);
    return run_task(client_->get_router().call_leader<pb::OpenSegment>(request, get_time() + 10s));
  }

  // Without an open_duration_ns, as a client of format 2 sends it.
  Status apply_raw_mutation(const std::string& dataset_path, pb::Mutation mutation) {
    mutation.set_dataset_path(dataset_path);
    mutation.set_client_id(kClientId);
    mutation.set_request_serial(++request_serial_);
    pb::Mutate::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(client_->get_settings(), dataset_path)));
    *request.add_mutations() = std::move(mutation);
    ASSIGN_OR_RETURN(const auto response,
                     run_task(client_->get_router().call_leader<pb::Mutate>(request, get_time() + 10s)));
    return from_proto(response.results(0).status());
  }

  // The rows are not appended, which the quota does not depend on.
  void save_draft(const std::string& dataset_path, std::uint64_t draft_id, pb::DraftKind kind,
                  std::uint64_t row_count) {
    const std::uint64_t segment_id = require_value(open_segment(dataset_path)).location().segment().segment_id();
    std::vector<pb::Extent> extents;
    for (std::uint64_t index = 0; index < row_count; ++index) {
      extents.push_back(metadata::make_extent(index * kRowBytes, segment_id, index * kRowBytes / 3, kRowBytes / 3));
    }
    const pb::Mutation write =
        metadata::make_draft_write(dataset_path + "/draft", draft_id, kind, row_count * kRowBytes, extents);
    ASSERT_TRUE(is_ok(apply_raw_mutation(dataset_path, write)));
    world_.run_for(12s);
  }

  void discard_draft(const std::string& dataset_path, std::uint64_t draft_id) {
    pb::Mutation mutation;
    mutation.mutable_discard_draft()->set_draft_id(draft_id);
    ASSERT_TRUE(is_ok(apply_raw_mutation(dataset_path, mutation)));
    world_.run_for(3s);
  }

 private:
  static constexpr std::uint64_t kClientId = 7;
  std::uint64_t request_serial_ = 0;
  int file_count_ = 0;
};

TEST_F(QuotaTest, RefusalBeginsAndEndsWithoutEtcdAndIsStoredAfterwards) {
  set_etcd_reachable(false);
  for (const bool restores_etcd : {false, true}) {
    const std::string path = fmt::format("/b/p/d/large_{}", restores_etcd);
    put_random_file(path, kMiB);
    world_.run_for(3s);
    EXPECT_TRUE(has_error(put_small_file("/b/p/d"), ErrorCode::kFull));
    world_.run_for(10s);
    EXPECT_TRUE(has_error(apply_raw_mutation("/b/p/d", metadata::make_close("/b/p/d/raw")), ErrorCode::kFull));
    if (restores_etcd) {
      const std::uint64_t version = client_->get_view().get_map().version();
      set_etcd_reachable(true);
      world_.run_for(30s);
      EXPECT_GT(client_->get_view().get_map().version(), version);
      EXPECT_TRUE(has_error(put_small_file("/b/p/d"), ErrorCode::kFull));
    }
    ASSERT_TRUE(is_ok(run_task(client_->delete_file(path))));
    world_.run_for(3s);
    EXPECT_TRUE(is_ok(put_small_file("/b/p/d")));
  }
}

TEST_F(QuotaTest, OnlyAnAdminKeyRestoresAFileAtAQuota) {
  pb::CreateKey::Request request;
  for (const pb::Permission permission : {pb::PERMISSION_WRITE, pb::PERMISSION_DELETE}) {
    pb::Grant& grant = *request.mutable_key()->add_grants();
    grant.set_permission(permission);
    grant.set_path_prefix("/");
  }
  const std::string access_key = require_value(run_task(client_->call_site<pb::CreateKey>(request))).key().access_key();
  world_.run_for(2s);
  const auto user = require_value(connect_client(cluster_.get_primary().make_client_options(access_key)));
  for (const std::string dataset_path : {"/b/p/d", "/limited/p/d"}) {
    pb::Mutation restore;
    restore.mutable_restore_file()->set_path(dataset_path + "/first");
    ASSERT_TRUE(is_ok(run_task(client_->delete_file(dataset_path + "/first"))));
    ASSERT_TRUE(is_ok(run_task(user->apply_mutation(restore))));
    ASSERT_TRUE(is_ok(run_task(client_->delete_file(dataset_path + "/first"))));
    put_random_file(dataset_path + "/large", kMiB);
    world_.run_for(20s);
    EXPECT_TRUE(has_error(run_task(user->apply_mutation(restore)), ErrorCode::kFull)) << dataset_path;
    EXPECT_TRUE(is_ok(run_task(client_->apply_mutation(restore)))) << dataset_path;
  }
}

TEST_F(QuotaTest, MultipartPartsCountUntilTheyAreDiscardedAlsoAtANewLeader) {
  for (const std::string dataset_path : {"/b/p/d", "/limited/p/d"}) {
    save_draft(dataset_path, 1, pb::DRAFT_KIND_MULTIPART, 2);
    EXPECT_TRUE(has_error(put_small_file(dataset_path), ErrorCode::kFull));
    const ShardId shard_id = get_dataset_shard(client_->get_settings(), dataset_path);
    SimulatedServer& leader = get_server(cluster_.get_primary().get_shard_record(shard_id).leader_id());
    leader.kill_process();
    world_.run_for(10s);
    leader.start_process();
    world_.run_for(20s);
    EXPECT_TRUE(has_error(put_small_file(dataset_path), ErrorCode::kFull));
    discard_draft(dataset_path, 1);
    EXPECT_TRUE(is_ok(put_small_file(dataset_path)));
  }
}

TEST_F(QuotaTest, OpenFilesCountOnlyBeyondTheHardLimitAndThenGetNoMoreRows) {
  for (const std::string dataset_path : {"/b/p/d", "/limited/p/d"}) {
    save_draft(dataset_path, 1, pb::DRAFT_KIND_UPLOAD, kGiB / kRowBytes);
    EXPECT_TRUE(is_ok(put_small_file(dataset_path)));
    save_draft(dataset_path, 2, pb::DRAFT_KIND_UPLOAD, 3);
    EXPECT_TRUE(has_error(open_segment(dataset_path), ErrorCode::kFull));
    for (const std::uint64_t draft_id : {1, 2}) discard_draft(dataset_path, draft_id);
    EXPECT_TRUE(is_ok(put_small_file(dataset_path)));
  }
}

TEST_F(QuotaTest, ClosedProposalRefusesAFileWithoutAnOpenDurationOnceTheCommandHasReturned) {
  pb::ChangeProposals::Request request;
  request.add_paths("/b/p");
  request.set_is_closed(true);
  ASSERT_TRUE(is_ok(run_task(client_->call_site<pb::ChangeProposals>(request))));
  const Duration failure_timeout = client_->get_view().get_failure_timeout();
  world_.run_for(kMapPropagationFactor * failure_timeout);
  const pb::Mutation registration = metadata::make_draft_write("/b/p/d/open", 1, pb::DRAFT_KIND_UPLOAD, 0);
  EXPECT_TRUE(is_ok(apply_raw_mutation("/b/p/d", registration)));
  world_.run_for((kOldClientCloseNoticeFactor - kMapPropagationFactor) * failure_timeout);
  EXPECT_TRUE(
      has_error(apply_raw_mutation("/b/p/d", metadata::make_close("/b/p/d/new")), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(is_ok(apply_raw_mutation("/b/p/d", metadata::make_draft_close("/b/p/d/open", 1, 0))));
}

}  // namespace
}  // namespace paldera
