#include "io/transfer_monitor.h"

#include <gtest/gtest.h>

#include "support/simulated_world.h"

namespace paldera {
namespace {

struct Load {
  std::size_t loop_count = 1;
  std::size_t mebibyte_count = 200;  // Of each loop.
  Duration interval = 600us;         // Between two of them.
};

// The most I/O loops that any of the loops asks for.
template <std::size_t kCoreCount>
std::size_t count_started_loops(Load load) {
  SimulatedWorld world;
  std::vector<TransferMonitor> monitors(load.loop_count, {world.get_clock(), [] { return kCoreCount; }});
  std::size_t started_count = 0;
  for (std::size_t index = 0; index < load.mebibyte_count; ++index) {
    for (TransferMonitor& monitor : monitors) started_count = std::max(started_count, monitor.record_transfer(kMiB));
    world.run_for(load.interval);
  }
  return started_count;
}

TEST(TransferMonitor, AFastTransferGetsTheSpareCores) {
  EXPECT_EQ(count_started_loops<32>({}), 8);
  EXPECT_EQ(count_started_loops<4>({}), 3);
  EXPECT_EQ(count_started_loops<8>({.loop_count = 2}), 3);
}

TEST(TransferMonitor, NoLoopStartsWithoutNeedOrSpareCores) {
  EXPECT_EQ(count_started_loops<32>({.mebibyte_count = 40}), 0);
  EXPECT_EQ(count_started_loops<32>({.interval = 10ms}), 0);
  EXPECT_EQ(count_started_loops<32>({.loop_count = 16}), 0);
  EXPECT_EQ(count_started_loops<2>({}), 0);
}

}  // namespace
}  // namespace paldera
