#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "proto/site_loss.pb.h"
#include "replication/handover_client.h"
#include "replication/history_merge.h"
#include "replication/reconciliation_client.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

enum class MergeKind { kRejoin, kReconciliation };

// The primary makes changes that the surviving site lacks, and a merge follows.
class MergedAttributesTest : public ReplicationFixture, public testing::WithParamInterface<MergeKind> {
 protected:
  void begin_lost_changes() {
    wait_until_remote_safe("/");
    if (GetParam() == MergeKind::kRejoin) return cluster_.set_wan_cut(true);
    roll_back_primary_ = take_snapshot(cluster_.get_primary());
  }

  // Returns a client of the surviving site, whose changes a promotion or a divergence does not refuse.
  std::unique_ptr<Client> end_lost_changes() {
    if (GetParam() == MergeKind::kRejoin) {
      wait_for_earlier_lease(*north_);
      EXPECT_TRUE(is_ok(run_task(north_->call_site<pb::DeclarePrimaryLost>({}))));
      world_.run_for(5s);
      return connect_as_server(cluster_.get_north());
    }
    wait_until_remote_safe("/");
    roll_back_primary_();
    world_.run_for(20s);
    return connect_as_server(cluster_.get_primary());
  }

  Status merge_histories() {
    const auto add_notes = [this](std::string, pb::ReconcileDataset::Response outcome) -> Task<void> {
      std::ranges::transform(outcome.notes(), std::back_inserter(notes_), format_reconciliation_note);
      co_return;
    };
    if (GetParam() == MergeKind::kReconciliation) {
      for (const std::string& path : require_value(run_task(plan_reconciliation(*north_, "/")))) {
        ASSIGN_OR_RETURN(auto outcome, run_task(run_reconciliation(*north_, path, [](const auto&) {})));
        run_task(add_notes(path, std::move(outcome)));
      }
      return {};
    }
    cluster_.set_wan_cut(false);
    world_.run_for(20s);
    HandoverClient handover(*primary_, true, /*is_not_restored=*/true, add_notes);
    for (const Deadline deadline = get_deadline(); world_.get_clock().get_time() < deadline; world_.run_for(100ms)) {
      ASSIGN_OR_RETURN(const std::string blocker, run_task(handover.advance_handover()));
      if (blocker.empty()) return {};
    }
    return Error{ErrorCode::kTimeout, "the handover has not ended"};
  }

  void set_access(Client& client, const std::string& path, std::optional<std::uint32_t> mode,
                  std::optional<std::uint32_t> owner_id = std::nullopt) {
    pb::Attributes attributes;
    if (mode) attributes.set_mode(*mode);
    if (owner_id) attributes.set_user_id(*owner_id);
    if (owner_id) attributes.set_group_id(*owner_id);
    ASSERT_TRUE(is_ok(run_task(client.set_attributes(path, attributes))));
  }

  pb::Attributes read_attributes(Client& client, const std::string& path) {
    return require_value(run_task(client.look_up_local_entry(path))).attributes();
  }

  std::vector<std::string> notes_;

 private:
  std::function<void()> roll_back_primary_;
};

TEST_P(MergedAttributesTest, CommonEntryIsNoMoreReadableThanInEitherHistory) {
  for (const char* name : {"inherited", "both", "widened", "regrouped", "deleted", "renamed", "moved", "s/file"}) {
    put_file(fmt::format("/b/p/d/{}", name), 10);
  }
  put_file("/b/p/private/file", 10);
  set_access(*primary_, "/b/p/d/widened", 0600);
  set_access(*primary_, "/b/p/d/regrouped", 0640, 8);
  begin_lost_changes();
  for (const char* name : {"inherited", "deleted", "renamed"})
    set_access(*primary_, fmt::format("/b/p/d/{}", name), 0600);
  for (const char* path : {"/b/p/d/s", "/b/p/private"}) set_access(*primary_, path, 0700);
  set_access(*primary_, "/b/p/d/both", 0660);
  set_access(*primary_, "/b/p/d/widened", 0644);
  set_access(*primary_, "/b/p/d/regrouped", std::nullopt, 7);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file("/b/p/d/deleted"))));
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/moved", "/b/p/d/s/moved"))));
  const auto survivor = end_lost_changes();
  set_access(*survivor, "/b/p/d/both", 0644);
  ASSERT_TRUE(is_ok(run_task(survivor->rename_entry("/b/p/d/renamed", "/b/p/d/other"))));
  ASSERT_TRUE(is_ok(merge_histories()));

  const std::map<std::string, std::uint32_t> expected_modes = {
      {"d/inherited", 0600}, {"d/both", 0640},  {"d/widened", 0600}, {"d/regrouped", 0600}, {"d/deleted", 0600},
      {"d/other", 0600},     {"d/moved", 0600}, {"d/s", 0700},       {"private", 0700},     {"d/s/file", 0}};
  for (const auto& [name, mode] : expected_modes)
    EXPECT_EQ(read_attributes(*survivor, "/b/p/" + name).mode(), mode) << name;
  EXPECT_THAT(notes_,
              testing::UnorderedElementsAre(
                  "/b/p/d/both: not repeated: set_attributes", "/b/p/d/widened: not repeated: set_attributes",
                  "/b/p/d/regrouped: not repeated: set_attributes", "/b/p/d/deleted: not repeated: delete",
                  "/b/p/d/s/moved: not repeated: rename", "/b/p/d/moved: not repeated: group_and_other_permissions"));
}

TEST_P(MergedAttributesTest, FileKeepsItsOwnerIfTheSurvivorHasWidenedItsDataset) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  set_access(*primary_, "/b/p/d", 0700, 7);
  begin_lost_changes();
  put_file("/b/p/notes", 10);
  put_file("/b/p/d/late", 10);
  const auto survivor = end_lost_changes();
  set_access(*survivor, "/b/p/d", 0755);
  ASSERT_TRUE(is_ok(merge_histories()));
  const pb::Attributes attributes = read_attributes(*survivor, "/b/p/d/late");
  EXPECT_EQ(attributes.mode(), 0600U);
  EXPECT_EQ(attributes.user_id(), 7U);
  EXPECT_EQ(read_attributes(*survivor, "/b/p/d").mode(), 0755U);
}

TEST_P(MergedAttributesTest, RemovedDatasetReturnsWithItsModeAndOwner) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  set_access(*primary_, "/b/p/d", 0700, 7);
  begin_lost_changes();
  put_file("/b/p/notes", 10);
  put_file("/b/p/d/late", 10);
  const auto survivor = end_lost_changes();
  ASSERT_TRUE(is_ok(run_task(survivor->remove_directory("/b/p/d"))));
  ASSERT_TRUE(is_ok(merge_histories()));
  EXPECT_TRUE(is_ok(check_file(*survivor, "/b/p/d/late")));
  EXPECT_EQ(read_attributes(*survivor, "/b/p/d").mode(), 0700U);
  EXPECT_EQ(read_attributes(*survivor, "/b/p/d").user_id(), 7U);
}

TEST_P(MergedAttributesTest, FileThatIsSetAsideKeepsItsInheritedOwner) {
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d", true))));
  set_access(*primary_, "/b/p/d", 0750, 7);
  begin_lost_changes();
  put_file("/b/p/d/late", 10);
  const auto survivor = end_lost_changes();
  put_file("/b/p/d/late", 20, survivor.get());
  ASSERT_TRUE(is_ok(merge_histories()));
  EXPECT_EQ(read_attributes(*survivor, "/reconciled/b/p/d/late").mode(), 0600U);
  EXPECT_EQ(read_attributes(*survivor, "/reconciled/b/p/d/late").user_id(), 7U);
}

// A known issue: see journal/bug-merge-drops-lost-chmod.md.
TEST_P(MergedAttributesTest, FormerOwnerKeepsAFileAfterALostChown) {
  put_file("/b/p/d/file", 10);
  set_access(*primary_, "/b/p/d/file", 0600, 8);
  begin_lost_changes();
  set_access(*primary_, "/b/p/d/file", std::nullopt, 7);
  const auto survivor = end_lost_changes();
  ASSERT_TRUE(is_ok(merge_histories()));
  const bool has_new_owner = read_attributes(*survivor, "/b/p/d/file").user_id() == 7;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_new_owner), "has_new_owner");
}

TEST_P(MergedAttributesTest, FileWithExtendedAttributesOfTheMaximumSizeIsMerged) {
  put_file("/b/p/common", 10);
  begin_lost_changes();
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d"))));
  put_file("/b/p/d/file", 10);
  pb::Attributes attributes;
  pb::ExtendedAttribute& attribute = *attributes.add_extended();
  attribute.set_name("user.a");
  attribute.set_value(std::string(32'000, 'x'));
  attribute.mutable_value()->append(32 * kKiB - attributes.ByteSizeLong(), 'x');
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p/d/file", attributes))));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  const auto survivor = end_lost_changes();
  ASSERT_TRUE(is_ok(merge_histories()));
  EXPECT_EQ(read_attributes(*survivor, "/b/p/d/file").extended(0).value(), attribute.value());
  set_access(*survivor, "/b/p/d/file", 0600, 7);
}

INSTANTIATE_TEST_SUITE_P(ForEachMerge, MergedAttributesTest,
                         testing::Values(MergeKind::kRejoin, MergeKind::kReconciliation));

}  // namespace
}  // namespace paldera
