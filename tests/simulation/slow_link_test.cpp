#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

constexpr std::uint64_t kLinkRate = 200'000;

class SlowLinkTest : public ReplicationFixture {
 protected:
  SlowLinkTest() : ReplicationFixture({.wan_bytes_per_second = kLinkRate}) {}

  std::uint64_t read_backlog_bytes() {
    return require_value(cluster_.get_status(cluster_.get_primary())).backlog_bytes();
  }
};

TEST_F(SlowLinkTest, ManyDatasetsUseMostOfTheRate) {
  constexpr std::uint64_t kDatasetCount = 200;
  constexpr std::uint64_t kFileBytes = 800'000;
  constexpr std::uint64_t kBacklogBytes = kDatasetCount * kFileBytes;
  constexpr Duration kDuration = 4min;
  for (std::uint64_t index = 0; index < kDatasetCount; ++index) put_file(fmt::format("/b/p/d{}/first", index), 0);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  for (std::uint64_t index = 0; index < kDatasetCount; ++index) {
    put_file(fmt::format("/b/p/d{}/second", index), kFileBytes);
  }
  cluster_.set_wan_cut(false);
  world_.run_for(kDuration);
  const auto replicated_bytes = static_cast<double>(kBacklogBytes - read_backlog_bytes());
  EXPECT_GT(replicated_bytes / (2 * kLinkRate * to_seconds(kDuration)), 0.5);
}

}  // namespace
}  // namespace paldera
