#include "shardlog/seed_queue.h"

#include <gmock/gmock.h>

#include "support/simulated_world.h"

namespace paldera::shardlog {
namespace {

TEST(SeedQueueTest, SeedsTheShardWhoseLogIsLargestWhenAPermitBecomesFree) {
  SimulatedWorld world;
  SeedQueue queue(1);
  std::vector<std::uint64_t> log_bytes{1, 2, 4, 3};
  std::vector<std::size_t> seeded_indexes;
  const auto seed_shard = [&](std::size_t index) -> Task<void> {
    const Semaphore::Permit permit = co_await queue.acquire_permit([&, index] { return log_bytes[index]; });
    seeded_indexes.push_back(index);
    co_await world.get_clock().sleep_for(1s);
  };
  TaskGroup seeds;
  for (std::size_t index = 0; index < log_bytes.size(); ++index) seeds.spawn_task(seed_shard(index));
  world.run_for(500ms);
  log_bytes[3] = 5;
  world.run_for(5s);
  EXPECT_THAT(seeded_indexes, testing::ElementsAre(0, 3, 2, 1));
}

}  // namespace
}  // namespace paldera::shardlog
