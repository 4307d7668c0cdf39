#include <gmock/gmock.h>

#include "proto/proposals.pb.h"
#include "proto/site_loss.pb.h"
#include "replication/handover_client.h"
#include "replication/history_merge.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

// The returning primary has lost data, or has outdated rules.
class RejoinTest : public ReplicationFixture {
 protected:
  void promote_north() {
    ASSERT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
    world_.run_for(5s);
  }

  Status rejoin_primary() {
    cluster_.set_wan_cut(false);
    world_.run_for(20s);
    HandoverClient handover(*primary_, true, [this](std::string, pb::ReconcileDataset::Response outcome) -> Task<void> {
      std::ranges::transform(outcome.notes(), std::back_inserter(notes_), format_reconciliation_note);
      co_return;
    });
    for (const Deadline deadline = get_deadline(); world_.get_clock().get_time() < deadline; world_.run_for(100ms)) {
      ASSIGN_OR_RETURN(const std::string blocker, run_task(handover.advance_handover()));
      if (blocker.empty()) return {};
    }
    return Error{ErrorCode::kTimeout, "the rejoin has not ended"};
  }

  std::vector<std::string> notes_;
};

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

}  // namespace
}  // namespace paldera
