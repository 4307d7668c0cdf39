#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

// With one shard, datasets and their dependencies compete for the same 64 slots.
class DependencyTest : public ReplicationFixture {
 protected:
  DependencyTest()
      : ReplicationFixture({.adjust_settings = [](pb::SiteSettings& settings) { settings.set_shard_count(1); }}) {}

  // An empty file needs no segment.
  void create_datasets(std::string_view parent_path, int count) {
    std::vector<Task<Result<pb::Entry>>> puts;
    for (int index = 0; index < count; ++index) {
      puts.push_back(primary_->put_file(fmt::format("{}/d{}/f", parent_path, index), Buffer()));
    }
    for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(puts)))) ASSERT_TRUE(is_ok(entry));
  }

  bool wait_for_empty_backlog(Duration timeout) {
    return cluster_.wait_for_status(
        cluster_.get_primary(), [](const auto& status) { return status.backlog_event_count() == 0; }, timeout);
  }
};

TEST_F(DependencyTest, NewDatasetsDoNotTakeTheSlotsThatTheirParentNeeds) {
  cluster_.set_wan_cut(true);
  create_datasets("/a/p", 1500);
  cluster_.set_wan_cut(false);
  EXPECT_TRUE(wait_for_empty_backlog(25s));
}

TEST_F(DependencyTest, ParentsDoNotTakeTheSlotsThatTheirRemovedDatasetsNeed) {
  cluster_.set_wan_cut(true);
  for (int index = 0; index < 100; ++index) {
    const std::string parent_path = fmt::format("/a/p{}", index);
    create_datasets(parent_path, 1);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(parent_path + "/d0/f"))));
    ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(parent_path + "/d0"))));
    ASSERT_TRUE(is_ok(run_task(primary_->make_directory(fmt::format("{}/e{}", parent_path, index), false))));
  }
  cluster_.set_wan_cut(false);
  EXPECT_TRUE(wait_for_empty_backlog(25s));
}

TEST_F(DependencyTest, DatasetsBelowAParentThatIsHeldBackDelayNoOtherDataset) {
  cluster_.set_wan_cut(true);
  put_file("/a/p/unreadable", 1000);
  destroy_stored_data(cluster_.get_primary());
  create_datasets("/a/p", 1000);
  cluster_.set_wan_cut(false);
  world_.run_for(10s);
  put_file("/b/p/d/f", 1000);
  EXPECT_TRUE(is_ok(run_task(primary_->wait_until_remote_safe("/b/p/d/f", world_.get_clock().get_deadline(10s)))));
}

}  // namespace
}  // namespace paldera
