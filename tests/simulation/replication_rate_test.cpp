#include <gtest/gtest.h>

#include "simulation/replication_model.h"

namespace paldera {
namespace {

TEST(ReplicationRateTest, SlowFlashAtNorthIsNotTakenForAFullLink) {
  const ReplicationModelResult result = run_replication_model({.server_count = 16,
                                                               .shard_count = 4,
                                                               .total_bytes = 1'000'000'000,
                                                               .server_bytes_per_second = 2e9,
                                                               .north_flash_latency = 60ms});
  EXPECT_LT(to_seconds(std::ranges::max(result.remote_safe_times)), 1);
}

}  // namespace
}  // namespace paldera
