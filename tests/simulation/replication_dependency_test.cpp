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
  put_file("/a/p/first", 1000);
  wait_until_remote_safe("/");
  world_.run_for(10s);
  cluster_.set_wan_cut(true);
  // North publishes no event of a dataset with this mark.
  pb::Mutation::MarkHistory mark;
  mark.set_is_diverged(true);
  ASSERT_TRUE(is_ok(run_task(mark_history(*connect_as_server(cluster_.get_north()), "/a/p", mark))));
  create_datasets("/a/p", 1000);
  cluster_.set_wan_cut(false);
  world_.run_for(10s);
  put_file("/b/p/d/f", 1000);
  EXPECT_TRUE(is_ok(run_task(primary_->wait_until_remote_safe("/b/p/d/f", world_.get_clock().get_deadline(10s)))));
  EXPECT_EQ(require_value(run_task(read_dataset(*north_, "/a/p/d0"))).last_sequence(), 0);
}

// Each creation calls the shard for the proposal's entry, and that call for the beamline's.
TEST_F(DependencyTest, CreationsOfDatasetsLeaveMemoryForTheCallsThatTheyWaitFor) {
  create_datasets("/a/first", 1);
  SimulatedSite& site = cluster_.get_primary();
  for (std::size_t index = 0; index < site.get_server_count(); ++index) {
    site.get_server(index).get_options().rpc_limits.memory_bytes = 8 * kMiB;
  }
  restart_site(site, pb::SITE_ROLE_PRIMARY, false);
  std::vector<Task<Result<pb::Entry>>> puts;
  std::vector<std::unique_ptr<Client>> clients(200);
  for (auto& client : clients) client = cluster_.connect_client(site);
  for (std::size_t index = 0; index < clients.size(); ++index) {
    puts.push_back(clients[index]->put_file(fmt::format("/b{}/p/d/f", index), Buffer()));
  }
  const TimePoint start_time = world_.get_clock().get_time();
  for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(puts)))) ASSERT_TRUE(is_ok(entry));
  EXPECT_LT(to_seconds(world_.get_clock().get_time() - start_time), 10);
}

TEST_F(DependencyTest, MutationsThatWaitForVacatedNamesDelayNoOtherMutation) {
  constexpr int kNameCount = 6;
  for (int index = 0; index < kNameCount; ++index) put_file(fmt::format("/a/p/d/f{}", index), 10);
  cluster_.set_wan_cut(true);
  for (int index = 0; index < kNameCount; ++index) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(fmt::format("/a/p/d/f{}", index)))));
  }
  int refusal_count = 0;
  TaskGroup puts;
  for (int index = 0; index < kNameCount; ++index) {
    puts.spawn_task([&, index]() -> Task<void> {
      const auto entry = co_await primary_->put_file(fmt::format("/a/p/d/f{}", index), Buffer::copy_from("other"));
      refusal_count += static_cast<int>(entry.has_error(ErrorCode::kNameNotReleased));
    });
    world_.run_for(50ms);
  }
  const TimePoint start_time = world_.get_clock().get_time();
  put_file("/a/p/d/other", 10);
  EXPECT_LT(world_.get_clock().get_time() - start_time, 200ms);
  EXPECT_EQ(refusal_count, 0);
  world_.run_for(4 * primary_->get_view().get_failure_timeout());
  EXPECT_EQ(refusal_count, kNameCount);
}

}  // namespace
}  // namespace paldera
