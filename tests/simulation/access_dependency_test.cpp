#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

constexpr std::uint64_t kLinkRate = 100'000;
constexpr const char* kNewFile = "/b/p/d/new";

// The files in /b delay the events of the entry of /b/p by tens of seconds.
class AccessDependencyTest : public ReplicationFixture {
 protected:
  AccessDependencyTest() : ReplicationFixture({.disk_size_bytes = 32 * kMiB, .wan_bytes_per_second = kLinkRate}) {}

  void start_with_mode(std::uint32_t mode) {
    put_file("/b/p/d/first", 1000);
    change_mode("/b/p", mode);
    wait_until_remote_safe("/");
  }

  void change_mode(const std::string& path, std::uint32_t mode) {
    pb::Attributes change;
    change.set_mode(mode);
    ASSERT_TRUE(is_ok(run_task(primary_->set_attributes(path, change))));
  }

  std::uint32_t read_north_mode() {
    return require_value(run_task(north_->look_up_local_entry("/b/p"))).attributes().mode();
  }

  bool is_at_north(const std::string& path) { return run_task(north_->look_up_local_entry(path)).is_ok(); }

  void wait_for_north(const std::string& path) {
    for (const Deadline deadline = get_deadline(); !is_at_north(path); world_.run_for(100ms)) {
      ASSERT_LT(world_.get_clock().get_time(), deadline) << path;
    }
  }
};

TEST_F(AccessDependencyTest, FileDoesNotOvertakeAChangeOfMode) {
  start_with_mode(0755);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0770);
  put_file(kNewFile, 1000);
  wait_for_north(kNewFile);
  EXPECT_EQ(read_north_mode(), 0770U);
}

TEST_F(AccessDependencyTest, FileOvertakesOtherChangesOfItsAncestors) {
  start_with_mode(0750);
  put_file("/b/large", 8'000'000);
  pb::Attributes change;
  change.set_modification_unix_ns(1);
  ASSERT_TRUE(is_ok(run_task(primary_->set_attributes("/b/p", change))));
  change_mode("/b/p", 0750);
  put_file(kNewFile, 1000);
  wait_for_north(kNewFile);
  EXPECT_FALSE(is_at_north("/b/large"));
}

TEST_F(AccessDependencyTest, FileWaitsForAnEqualModeThatFollowsAWiderOne) {
  start_with_mode(0700);
  put_file("/b/medium", 4'000'000);
  change_mode("/b/p", 0755);
  put_file("/b/marker", 0);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0700);
  put_file(kNewFile, 1000);
  wait_for_north(kNewFile);
  EXPECT_TRUE(is_at_north("/b/large"));
  EXPECT_EQ(read_north_mode(), 0700U);
}

TEST_F(AccessDependencyTest, FileOfARemovedDatasetGetsTheLastModeOfItsAncestors) {
  start_with_mode(0755);
  cluster_.set_wan_cut(true);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0700);
  const std::uint64_t change_sequence = require_value(run_task(read_dataset(*primary_, "/b"))).last_sequence();
  const std::uint64_t file_sequence = put_file(kNewFile, 1000).sequence();
  put_file("/b/p/d/medium", 2'000'000);
  for (const char* path : {"/b/p/d/first", kNewFile, "/b/p/d/medium"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  }
  for (const char* path : {"/b/p/d", "/b/p"}) ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(path))));
  cluster_.set_wan_cut(false);
  // North may publish the file and its deletion together, so the name need never be visible.
  const auto read_north_sequence = [&](const char* path) {
    return require_value(run_task(read_dataset(*north_, path))).last_sequence();
  };
  for (const Deadline deadline = get_deadline(); read_north_sequence("/b/p/d") < file_sequence; world_.run_for(100ms)) {
    ASSERT_LT(world_.get_clock().get_time(), deadline);
  }
  EXPECT_GE(read_north_sequence("/b"), change_sequence);
  wait_until_remote_safe("/");
}

TEST_F(AccessDependencyTest, LaterChangesOfModeDoNotExtendTheWait) {
  start_with_mode(0755);
  const auto get_path = [](int index) { return fmt::format("/b/log{}", index); };
  constexpr int kBacklogCount = 10;
  for (int index = 0; index < 6 * kBacklogCount; ++index) {
    put_file(get_path(index), 200'000);
    change_mode("/b/p", index % 2 == 0 ? 0555 : 0755);
    if (index == kBacklogCount) put_file(kNewFile, 1000);
    if (index >= kBacklogCount) wait_for_north(get_path(index - kBacklogCount));
  }
  EXPECT_TRUE(is_at_north(kNewFile));
}

TEST_F(AccessDependencyTest, RestrictionInADivergedParentHoldsBackOnlyTheDatasetsBelowIt) {
  put_file("/b/q/d/first", 1000);
  start_with_mode(0755);
  const std::function<void()> roll_back_primary = take_snapshot(cluster_.get_primary());
  for (const char* path : {"/b/a", "/b/b", "/b/c"}) put_file(path, 1000);
  change_mode("/b/p", 0755);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  roll_back_primary();
  change_mode("/b/p", 0700);
  change_mode("/b/q", 0775);
  put_file(kNewFile, 1000);
  put_file("/b/q/d/new", 1000);
  cluster_.set_wan_cut(false);
  SimulatedSite& north = cluster_.get_north();
  wait_for_north("/b/q/d/new");
  EXPECT_TRUE(cluster_.wait_for_status(north, [](const auto& status) {
    return std::ranges::count(status.held_back_datasets(), "/b/p/d", &pb::HeldBackDataset::path) == 1;
  }));
  EXPECT_FALSE(is_at_north(kNewFile));
}

// The purged files would take over half of North's free space, so it skips their bytes.
TEST_F(AccessDependencyTest, SkippedFilesDoNotDelayTheirPurges) {
  start_with_mode(0755);
  cluster_.set_wan_cut(true);
  put_file("/b/large", 20'000'000);
  change_mode("/b/p", 0700);
  for (int index = 0; index < 25; ++index) {
    const std::string path = fmt::format("/b/p/d/{}", index);
    put_file(path, 4'000'000);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  }
  pb::Mutation purge;
  purge.set_dataset_path("/b/p/d");
  purge.mutable_purge_files()->set_path("/b/p/d");
  ASSERT_TRUE(is_ok(run_task(primary_->apply_mutation(purge))));
  const std::uint64_t last_sequence = require_value(run_task(read_dataset(*primary_, "/b/p/d"))).last_sequence();
  cluster_.set_wan_cut(false);
  world_.run_for(40s);
  EXPECT_EQ(require_value(run_task(read_dataset(*north_, "/b/p/d"))).last_sequence(), last_sequence);
  EXPECT_FALSE(is_at_north("/b/large"));
}

// The parameter is the directory whose mode is widened.
class WiderModeTest : public AccessDependencyTest, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr const char* kPrivateFile = "/b/p/d/first";

  // Later events of /b/p/d replicate after tens of seconds.
  void SetUp() override {
    put_file(kPrivateFile, 1000);
    change_mode(GetParam(), 0700);
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
    put_file("/b/p/d/large", 4'000'000);
  }

  std::uint32_t read_mode(const std::string& path) {
    return require_value(run_task(north_->look_up_local_entry(path))).attributes().mode();
  }

  void replicate_until_mode(std::uint32_t mode) {
    cluster_.set_wan_cut(false);
    for (const Deadline deadline = get_deadline(); read_mode(GetParam()) != mode; world_.run_for(100ms)) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
    }
  }
};

TEST_P(WiderModeTest, DoesNotOvertakeADeletion) {
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kPrivateFile))));
  change_mode(GetParam(), 0755);
  replicate_until_mode(0755);
  EXPECT_FALSE(is_at_north(kPrivateFile));
}

TEST_P(WiderModeTest, DoesNotOvertakeARestriction) {
  change_mode(kPrivateFile, 0600);
  change_mode(GetParam(), 0750);
  change_mode(GetParam(), 0755);
  replicate_until_mode(0755);
  EXPECT_EQ(read_mode(kPrivateFile), 0600U);
}

TEST_P(WiderModeTest, DoesNotOvertakeADeletionIfItRemovesWritePermission) {
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kPrivateFile))));
  change_mode(GetParam(), 0555);
  replicate_until_mode(0555);
  EXPECT_FALSE(is_at_north(kPrivateFile));
}

TEST_P(WiderModeTest, DoesNotOvertakeARestrictionOfANewEntry) {
  pb::Attributes attributes;
  attributes.set_mode(0755);
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/sub", false, attributes))));
  change_mode("/b/p/d/sub", 0700);
  change_mode(GetParam(), 0755);
  replicate_until_mode(0755);
  EXPECT_EQ(read_mode("/b/p/d/sub"), 0700U);
}

// As `cp -a` and rsync do.
TEST_P(WiderModeTest, OvertakesWiderModesAndRenamesWithinADirectory) {
  pb::Attributes attributes;
  attributes.set_mode(0700);
  ASSERT_TRUE(is_ok(run_task(primary_->make_directory("/b/p/d/sub", false, attributes))));
  change_mode("/b/p/d/sub", 0755);
  put_file("/b/p/d/temporary", 10);
  ASSERT_TRUE(is_ok(run_task(primary_->rename_entry("/b/p/d/temporary", "/b/p/d/final"))));
  change_mode(GetParam(), 0755);
  replicate_until_mode(0755);
  EXPECT_FALSE(is_at_north("/b/p/d/large"));
}

TEST_P(WiderModeTest, OvertakesNewFiles) {
  change_mode(GetParam(), 0755);
  replicate_until_mode(0755);
  EXPECT_FALSE(is_at_north("/b/p/d/large"));
}

TEST_P(WiderModeTest, LaterRestrictionCausesNoDeadlock) {
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kPrivateFile))));
  change_mode(GetParam(), 0755);
  cluster_.set_wan_cut(false);
  world_.run_for(10s);
  put_file(kNewFile, 1000);
  change_mode(GetParam(), 0700);
  wait_until_remote_safe("/");
}

TEST_P(WiderModeTest, LaterCreationCausesNoDeadlock) {
  change_mode(GetParam(), 0755);
  for (const char* path : {kPrivateFile, "/b/p/d/large"}) ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  for (const char* path : {"/b/p/d", "/b/p", "/b"}) ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(path))));
  put_file(kNewFile, 1000);
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kNewFile))));
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/");
}

// A known issue: see journal/bug-wider-mode-overtakes-deletion.md.
TEST_P(WiderModeTest, TemporaryModeDoesNotOvertakeADeletion) {
  ASSERT_TRUE(is_ok(run_task(primary_->delete_file(kPrivateFile))));
  change_mode(GetParam(), 0755);
  change_mode(GetParam(), 0750);
  replicate_until_mode(0750);
  ASSERT_TRUE(is_at_north(kPrivateFile)) << "the known issue is fixed";
  GTEST_SKIP() << "known issue: a wider mode that is restricted again does not wait";
}

INSTANTIATE_TEST_SUITE_P(Directories, WiderModeTest, testing::Values("/b", "/b/p/d"));

TEST_F(AccessDependencyTest, NoneOfManyWiderModesOvertakesADeletion) {
  constexpr int kDatasetCount = 24;
  // The first event, and the first, a middle and the last one of a batch of WideningLookahead.
  const std::vector<int> deleting_indexes{0, 1, 6, 12};
  const auto get_path = [](int index) { return fmt::format("/b/p/d{}", index); };
  for (int index = 0; index < kDatasetCount; ++index) {
    put_file(get_path(index) + "/private", 10);
    change_mode(get_path(index), 0700);
  }
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  for (std::size_t rank = 1; const int index : deleting_indexes) {
    put_file(get_path(index) + "/large", rank++ * 1'000'000);
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(get_path(index) + "/private"))));
  }
  for (int index = 0; index < kDatasetCount; ++index) change_mode(get_path(index), 0755);
  cluster_.set_wan_cut(false);
  const Deadline deadline = world_.get_clock().get_deadline(5min);
  for (const int index : deleting_indexes) {
    while (require_value(run_task(north_->look_up_local_entry(get_path(index)))).attributes().mode() != 0755) {
      ASSERT_LT(world_.get_clock().get_time(), deadline);
      world_.run_for(100ms);
    }
    EXPECT_FALSE(is_at_north(get_path(index) + "/private")) << index;
  }
  wait_until_remote_safe("/");
}

class CopiedTreeTest : public ReplicationFixture {
 protected:
  // Each dataset is made with `initial_mode` and ends with 0755. `cp -a` starts with 0700.
  Duration measure_backlog(const std::string& proposal_path, std::uint32_t initial_mode) {
    put_file(proposal_path + "/first", 1);
    wait_until_remote_safe("/");
    cluster_.set_wan_cut(true);
    for (int index = 0; index < 200; ++index) {
      const std::string path = fmt::format("{}/d{}", proposal_path, index);
      pb::Attributes attributes;
      attributes.set_mode(initial_mode);
      EXPECT_TRUE(is_ok(run_task(primary_->make_directory(path, false, attributes))));
      put_file(path + "/file", 100);
      attributes.set_mode(0755);
      if (initial_mode != 0755) EXPECT_TRUE(is_ok(run_task(primary_->set_attributes(path, attributes))));
    }
    cluster_.set_wan_cut(false);
    const TimePoint start_time = world_.get_clock().get_time();
    wait_until_remote_safe("/");
    return world_.get_clock().get_time() - start_time;
  }
};

TEST_F(CopiedTreeTest, WiderModesOfManyDatasetsAreCheckedConcurrently) {
  for (std::size_t link_index = 0; link_index < 2; ++link_index) cluster_.get_link_to_north(link_index).latency = 20ms;
  const Duration plain_time = measure_backlog("/b/plain", 0755);
  const Duration copy_time = measure_backlog("/b/copy", 0700);
  // One check after another takes 14 s more.
  EXPECT_LT(to_seconds(copy_time), to_seconds(plain_time) + 3);
}

TEST_F(AccessDependencyTest, WaitingDatasetsLeaveASlotForTheirAncestor) {
  start_with_mode(0755);
  const std::uint32_t dataset_count = 80 * primary_->get_settings().shard_count();
  for (std::uint32_t index = 0; index < dataset_count; ++index) put_file(fmt::format("/b/p/d{}/first", index), 0);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  change_mode("/b/p", 0700);
  for (std::uint32_t index = 0; index < dataset_count; ++index) put_file(fmt::format("/b/p/d{}/new", index), 0);
  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/");
  EXPECT_EQ(read_north_mode(), 0700U);
}

}  // namespace
}  // namespace paldera
