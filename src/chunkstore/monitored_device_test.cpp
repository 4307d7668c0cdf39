#include "chunkstore/monitored_device.h"

#include <gtest/gtest.h>

#include "support/matchers.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

constexpr std::uint64_t kWriteSize = 3 * kBlockSize;

class MonitoredDeviceTest : public testing::Test {
 protected:
  // Zeros, except for `count` bytes from `position` on.
  static Buffer make_blocks(std::size_t position, std::size_t count) {
    const Buffer blocks = Buffer::allocate_zeroed(kWriteSize);
    std::fill_n(blocks.data() + position, count, 0xa5);
    return blocks;
  }

  void write_blocks(std::uint64_t write_index, const Buffer& blocks) {
    ASSERT_TRUE(is_ok(world_.run_task(device_.write_blocks(write_index * kWriteSize, {blocks}))));
  }

  // Another write follows the rollback, so only the write of `blocks` can show it.
  bool is_rollback_detected(const Buffer& blocks) {
    EXPECT_TRUE(is_ok(world_.run_task(device_.check_medium())));
    const SimulatedMedium::Contents old_contents = medium_.contents;
    write_blocks(1, blocks);
    medium_.contents = old_contents;
    write_blocks(2, make_blocks(0, kWriteSize));
    return !world_.run_task(device_.check_medium()).is_ok();
  }

  SimulatedWorld world_{1};
  SimulatedHost& host_ = world_.get_host("server");
  SimulatedMedium& medium_ = host_.get_devices().create_medium("flash", kMiB);
  Condition failure_condition_;
  MonitoredDevice device_{host_.get_clock(), require_value(world_.run_task(host_.get_devices().open_device("flash"))),
                          failure_condition_};
};

TEST_F(MonitoredDeviceTest, DetectsRollbackOfWriteThatBeginsWithZeros) {
  EXPECT_TRUE(is_rollback_detected(make_blocks(kBlockSize + 100, 500)));
}

TEST_F(MonitoredDeviceTest, DetectsRollbackOfWriteWithOneNonzeroByte) {
  EXPECT_TRUE(is_rollback_detected(make_blocks(kWriteSize - 1, 1)));
}

TEST_F(MonitoredDeviceTest, DetectsRollbackOfZerosOverOtherBytes) {
  write_blocks(1, make_blocks(0, kWriteSize));
  write_blocks(0, make_blocks(0, kWriteSize));
  EXPECT_TRUE(is_rollback_detected(make_blocks(0, 0)));
}

TEST_F(MonitoredDeviceTest, ChecksNewestNonzeroWriteAgainAfterWriteOfZeros) {
  write_blocks(0, make_blocks(0, kWriteSize));
  write_blocks(1, make_blocks(0, 0));
  ASSERT_TRUE(is_ok(world_.run_task(device_.check_medium())));
  medium_.contents.clear();
  EXPECT_FALSE(world_.run_task(device_.check_medium()).is_ok());
}

}  // namespace
}  // namespace paldera
