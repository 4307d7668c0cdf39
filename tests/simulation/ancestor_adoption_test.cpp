#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

constexpr std::uint64_t kLinkRate = 100'000;
constexpr const char* kNewFile = "/b/p/d/new";

// The files in /b delay the events of the entry of /b/p by tens of seconds.
class AncestorAdoptionTest : public ReplicationFixture {
 protected:
  AncestorAdoptionTest() : ReplicationFixture({.wan_bytes_per_second = kLinkRate}) {}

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

TEST_F(AncestorAdoptionTest, FileOvertakesTheBytesOfItsBeamlineButNotTheChangeOfMode) {
  start_with_mode(0755);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0770);
  put_file(kNewFile, 1000);
  wait_for_north(kNewFile);
  EXPECT_EQ(read_north_mode(), 0770U);
  EXPECT_FALSE(is_at_north("/b/large"));
  // An event after the adopted one applies.
  change_mode("/b/p", 0750);
  wait_until_remote_safe("/");
  EXPECT_EQ(read_north_mode(), 0750U);
}

TEST_F(AncestorAdoptionTest, EarlierChangeOfModeDoesNotUndoTheAdoptedOne) {
  start_with_mode(0700);
  put_file("/b/medium", 4'000'000);
  change_mode("/b/p", 0755);
  put_file("/b/marker", 0);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0700);
  put_file(kNewFile, 1000);
  wait_for_north(kNewFile);
  ASSERT_FALSE(is_at_north("/b/marker"));
  wait_for_north("/b/marker");
  EXPECT_EQ(read_north_mode(), 0700U);
  ASSERT_FALSE(is_at_north("/b/large"));
}

TEST_F(AncestorAdoptionTest, FileOfARemovedDatasetGetsTheLastModeOfItsAncestors) {
  start_with_mode(0755);
  cluster_.set_wan_cut(true);
  put_file("/b/large", 8'000'000);
  change_mode("/b/p", 0700);
  put_file(kNewFile, 1000);
  put_file("/b/p/d/medium", 2'000'000);
  for (const char* path : {"/b/p/d/first", kNewFile, "/b/p/d/medium"}) {
    ASSERT_TRUE(is_ok(run_task(primary_->delete_file(path))));
  }
  for (const char* path : {"/b/p/d", "/b/p"}) ASSERT_TRUE(is_ok(run_task(primary_->remove_directory(path))));
  cluster_.set_wan_cut(false);
  wait_for_north(kNewFile);
  EXPECT_EQ(read_north_mode(), 0700U);
  EXPECT_FALSE(is_at_north("/b/large"));
}

}  // namespace
}  // namespace paldera
