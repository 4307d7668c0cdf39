#include "support/drain_fixture.h"

namespace paldera {
namespace {

using DrainTest = DrainFixture;

TEST_F(DrainTest, ReusesFlashAndEvictsOldestFirstUntilCapacityIsFull) {
  ASSERT_TRUE(is_ok(start_server()));
  std::uint64_t chunk_count = 0;
  const Error error = fill_store(chunk_count, true);
  EXPECT_EQ(error.code, ErrorCode::kFull);
  EXPECT_TRUE(error.message.starts_with("the capacity tier")) << error.message;
  // The reserve of a server with 2 disks in a site of 16 is an eighth.
  EXPECT_NEAR(static_cast<double>(chunk_count * bytes.size()) / (64 * kMiB), 0.85, 0.03);
  for (std::uint64_t serial = 0; serial < chunk_count; ++serial) {
    EXPECT_TRUE(has_contents(make_data_chunk_id(serial), bytes));
    if (serial + 20 < chunk_count) EXPECT_EQ(last_read_tier, pb::TIER_CAPACITY);
    if (serial + 10 > chunk_count) EXPECT_EQ(last_read_tier, pb::TIER_FLASH);
  }

  const ChunkId repair_chunk_id = make_data_chunk_id(1000);
  EXPECT_TRUE(is_ok(create_chunk(repair_chunk_id, pb::TIER_CAPACITY, true)));
  EXPECT_TRUE(is_ok(append_bytes(repair_chunk_id, 0, bytes)));
  for (std::uint64_t serial = 0; serial < 3; ++serial) EXPECT_TRUE(is_ok(delete_chunk(make_data_chunk_id(serial))));
  world.run_for(1s);
  EXPECT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(1001), bytes)));
}

TEST_F(DrainTest, DrainingChunkCountsOnceInTheCapacityLevel) {
  options.wrap_disk = make_disk_emulator({.drain_bytes_per_second = 1'000'000});
  ASSERT_TRUE(is_ok(start_server()));
  for (std::uint64_t serial = 0; serial < 4; ++serial) {
    ASSERT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(serial), bytes)));
  }
  ASSERT_GT(store->get_load().undrained_bytes(), 0);
  std::uint64_t previous_bytes = 0;
  EXPECT_TRUE(world.run_until([&] {
    const pb::ServerLoad load = store->get_load();
    const std::uint64_t committed_bytes = load.capacity_used_bytes() + load.undrained_bytes();
    EXPECT_GE(committed_bytes, std::exchange(previous_bytes, committed_bytes));
    std::uint64_t disk_bytes = 0;
    for (const pb::DeviceInfo& device : store->get_devices()) {
      if (device.tier() != pb::TIER_CAPACITY) continue;
      const std::vector<DeviceStatistics> statistics = store->get_device_statistics();
      disk_bytes +=
          std::ranges::find(statistics, DeviceId{device.device_id()}, &DeviceStatistics::device_id)->used_bytes;
    }
    EXPECT_EQ(disk_bytes, load.capacity_used_bytes());
    return load.undrained_bytes() == 0;
  }));
}

TEST_F(DrainTest, CopiesFramesOfAnySizeBetweenFragmentedDevices) {
  set_devices(1, 32 * kMiB, 1, 32 * kMiB);
  ASSERT_TRUE(is_ok(start_server()));
  // Leaves free ranges on the disk whose ends are not page boundaries.
  for (std::uint64_t serial = 100; serial < 140; ++serial) {
    ASSERT_TRUE(
        is_ok(write_sealed_chunk(make_data_chunk_id(serial), bytes.substr(0, 300'000 + 4001 * serial % 99'000))));
  }
  ASSERT_TRUE(wait_until_drained());
  for (std::uint64_t serial = 100; serial < 140; serial += 2)
    ASSERT_TRUE(is_ok(delete_chunk(make_data_chunk_id(serial))));
  ASSERT_TRUE(is_ok(create_chunk(make_data_chunk_id(99), pb::TIER_CAPACITY, true)));
  for (std::uint64_t offset = 0; offset < 14'000'000; offset += bytes.size()) {
    ASSERT_TRUE(is_ok(append_bytes(make_data_chunk_id(99), offset, bytes)));
  }
  world.run_for(1s);

  std::array<std::string, 2> contents;
  for (std::uint64_t serial = 0; serial < contents.size(); ++serial)
    ASSERT_TRUE(is_ok(create_chunk(make_data_chunk_id(serial))));
  for (std::uint64_t index = 0; index < 120; ++index) {
    std::string& content = contents[index % 2];
    const std::string piece = generate_bytes(1 + world.get_random().generate_below(1U << (index / 2 % 20)));
    ASSERT_TRUE(is_ok(append_bytes(make_data_chunk_id(index % 2), content.size(), piece)));
    content += piece;
  }
  for (std::uint64_t serial = 0; serial < contents.size(); ++serial) {
    ASSERT_TRUE(is_ok(seal_chunk(make_data_chunk_id(serial), contents[serial].size())));
  }
  ASSERT_TRUE(wait_until_drained());
  fail_flash();
  for (std::uint64_t serial = 0; serial < contents.size(); ++serial) {
    EXPECT_TRUE(has_contents(make_data_chunk_id(serial), contents[serial]));
    EXPECT_EQ(last_read_tier, pb::TIER_CAPACITY);
  }
}

TEST_F(DrainTest, EvictsUnreplicatedChunksLast) {
  map.set_role(pb::SITE_ROLE_PRIMARY);
  ASSERT_TRUE(is_ok(start_server()));
  constexpr std::uint64_t kUnreplicatedCount = 5;
  for (std::uint64_t serial = 0; serial < 40; ++serial) {
    ASSERT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(serial), bytes)));
    ASSERT_TRUE(wait_until_drained());
    read_io_class = serial < kUnreplicatedCount ? pb::IO_CLASS_CLIENT : pb::IO_CLASS_REPLICATION;
    EXPECT_TRUE(has_contents(make_data_chunk_id(serial), bytes));
  }
  for (std::uint64_t serial = 0; serial < 20; ++serial) {
    EXPECT_TRUE(has_contents(make_data_chunk_id(serial), bytes));
    EXPECT_EQ(last_read_tier, serial < kUnreplicatedCount ? pb::TIER_FLASH : pb::TIER_CAPACITY);
  }
}

TEST_F(DrainTest, FullFlashRefusesIngestButAdmitsRepairAndLogs) {
  options.wrap_disk = make_disk_emulator({.drain_bytes_per_second = 10'000});
  ASSERT_TRUE(is_ok(start_server()));
  std::uint64_t chunk_count = 0;
  const Error error = fill_store(chunk_count, false);
  EXPECT_EQ(error.code, ErrorCode::kFull);
  EXPECT_TRUE(error.message.starts_with("flash device")) << error.message;
  const ChunkId repair_chunk_id = make_data_chunk_id(1000);
  EXPECT_TRUE(is_ok(create_chunk(repair_chunk_id, pb::TIER_FLASH, true)));
  EXPECT_TRUE(is_ok(append_bytes(repair_chunk_id, 0, bytes)));
  EXPECT_TRUE(is_ok(write_chunk(make_log_chunk_id(1), bytes + bytes)));
  EXPECT_TRUE(is_ok(delete_chunk(repair_chunk_id)));
  ASSERT_TRUE(wait_until_drained());
  EXPECT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(1001), bytes)));
}

class DrainPacingTest : public DrainTest {
 protected:
  static constexpr std::uint64_t kChunkCount = 4;
  static constexpr std::uint64_t kChunkBytes = 25'000'000;
  static constexpr std::uint64_t kIntervalBytes = 10'000'000;
  static constexpr Duration kInterval = 100ms;

  // Fills kChunkCount chunks at 100 MB/s, and then seals them together.
  void seal_chunks_together(std::uint64_t flash_bytes) {
    set_devices(1, flash_bytes, kChunkCount, 256 * kMiB);
    ASSERT_TRUE(is_ok(start_server()));
    for (std::uint64_t serial = 0; serial <= kChunkCount; ++serial)
      ASSERT_TRUE(is_ok(create_chunk(make_data_chunk_id(serial))));
    for (std::uint64_t serial = 0; serial < kChunkCount; ++serial) append_at_constant_rate(serial, kChunkBytes);
    for (std::uint64_t serial = 0; serial < kChunkCount; ++serial)
      ASSERT_TRUE(is_ok(seal_chunk(make_data_chunk_id(serial), kChunkBytes)));
  }
  // Returns the bytes that were drained meanwhile.
  std::uint64_t append_at_constant_rate(std::uint64_t serial, std::uint64_t size) {
    const std::uint64_t drained_bytes = get_drained_bytes();
    const ChunkId open_id = make_data_chunk_id(serial);
    for (std::uint64_t appended_bytes = 0; appended_bytes < size; appended_bytes += bytes.size()) {
      const TimePoint next_time = world.get_clock().get_deadline(kInterval / (kIntervalBytes / bytes.size()));
      EXPECT_TRUE(is_ok(append_bytes(open_id, store->find_chunk(open_id)->length, bytes)));
      world.run_task(world.get_clock().sleep_until(next_time));
    }
    return get_drained_bytes() - drained_bytes;
  }
  std::uint64_t get_drained_bytes() const {
    std::uint64_t total_bytes = 0;
    for (const DeviceStatistics& device : store->get_device_statistics()) total_bytes += device.drain_write_bytes;
    return total_bytes;
  }
};

TEST_F(DrainPacingTest, FollowsTheRateOfIngestAndEndsWithIt) {
  seal_chunks_together(kGiB);
  for (int index = 0; index < 4; ++index) {
    EXPECT_NEAR(append_at_constant_rate(kChunkCount, kIntervalBytes), kIntervalBytes, 0.35 * kIntervalBytes);
  }
  world.run_for(3 * kInterval);
  EXPECT_EQ(get_drained_bytes(), kChunkCount * kChunkBytes);
}

TEST_F(DrainPacingTest, DoesNotApplyWhileFlashIsHalfFull) {
  seal_chunks_together(192 * kMiB);
  EXPECT_GT(append_at_constant_rate(kChunkCount, kIntervalBytes), 5 * kIntervalBytes);
}

class DrainRateTest : public DrainTest, public testing::WithParamInterface<bool> {};

TEST_P(DrainRateTest, DrainsAtTheSumOfTheDiskCaps) {
  constexpr int kDiskCount = 24;
  constexpr int kChunkCount = 4 * kDiskCount;
  set_devices(1, 128 * kMiB, kDiskCount, 32 * kMiB);
  options.wrap_disk = make_disk_emulator({8ms, 200'000'000, 41'000, GetParam()});
  ASSERT_TRUE(is_ok(start_server()));
  const TimePoint start_time = world.get_clock().get_time();
  for (int serial = 0; serial < kChunkCount; ++serial) {
    ASSERT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(serial), bytes)));
  }
  ASSERT_TRUE(wait_until_drained());
  const double rate = kChunkCount * bytes.size() / to_seconds(world.get_clock().get_time() - start_time);
  EXPECT_NEAR(rate / (kDiskCount * 41'000), 1, 0.01);
}

TEST_F(DrainTest, TransferTimeCountsTowardsTheCap) {
  constexpr int kChunkCount = 40;
  set_devices(1, 128 * kMiB, 1, 128 * kMiB);
  options.wrap_disk = make_disk_emulator({8ms, 2'000'000, 410'000});
  ASSERT_TRUE(is_ok(start_server()));
  const TimePoint start_time = world.get_clock().get_time();
  for (int serial = 0; serial < kChunkCount; ++serial) {
    ASSERT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(serial), bytes + bytes)));
  }
  ASSERT_TRUE(wait_until_drained());
  const double rate = kChunkCount * 2 * bytes.size() / to_seconds(world.get_clock().get_time() - start_time);
  EXPECT_NEAR(rate / 410'000, 1, 0.01);
}

INSTANTIATE_TEST_SUITE_P(IsWriteCapBusyTime, DrainRateTest, testing::Bool());

TEST_F(DrainTest, DrainsAgainWhenDiskFails) {
  ASSERT_TRUE(is_ok(start_server()));
  ASSERT_TRUE(is_ok(write_sealed_chunk(chunk_id, bytes)));
  ASSERT_TRUE(wait_until_drained());
  const DeviceId first_disk_id = store->find_chunk(chunk_id)->device_id;
  for (const pb::DeviceInfo& info : store->get_devices()) {
    if (DeviceId{info.device_id()} == first_disk_id) devices.get_medium(info.path()).is_dead = true;
  }
  world.run_for(3s);
  fail_flash();
  EXPECT_NE(store->find_chunk(chunk_id)->device_id, first_disk_id);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
}

TEST_F(DrainTest, DoesNotDrainDamagedBytes) {
  ASSERT_TRUE(is_ok(start_server()));
  ASSERT_TRUE(is_ok(write_chunk(chunk_id, bytes)));
  damage_copy("flash0", 10'000);
  ASSERT_TRUE(is_ok(seal_chunk(chunk_id, bytes.size())));
  world.run_for(5s);
  EXPECT_TRUE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_EQ(store->get_load().capacity_used_bytes(), 0);
}

TEST_F(DrainTest, ChunkShorterThanItsSealedLengthLeavesFlashWithItsBytesAndDamageFlag) {
  set_devices(1, 8 * kMiB, 1, 32 * kMiB);
  ASSERT_TRUE(is_ok(start_server()));
  const std::uint64_t initial_flash_bytes = store->get_load().flash_used_bytes();
  ASSERT_TRUE(is_ok(create_chunk(chunk_id)));
  ASSERT_TRUE(is_ok(append_bytes(chunk_id, 0, bytes)));
  ASSERT_TRUE(has_error(seal_chunk(chunk_id, bytes.size() + 1), ErrorCode::kDataLoss));
  world.run_for(5s);
  EXPECT_EQ(store->get_load().flash_used_bytes(), initial_flash_bytes);
  stop_server();
  ASSERT_TRUE(is_ok(start_server()));
  EXPECT_TRUE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_EQ(store->find_chunk(chunk_id)->tier, pb::TIER_CAPACITY);
  EXPECT_TRUE(is_ok(read_bytes(chunk_id, 0, bytes.size())));
}

TEST_F(DrainTest, CachedCopyOfAChunkThatIsMarkedDamagedLeavesFlashWithTheBytesOfBothCopies) {
  start_with_drained_chunk();
  const std::uint64_t initial_flash_bytes = store->get_load().flash_used_bytes();
  damage_copy("disk0", 400'000);
  ASSERT_TRUE(is_ok(world.run_task(store->mark_chunk_damaged(chunk_id))));
  world.run_for(5s);
  EXPECT_EQ(store->get_load().flash_used_bytes(), initial_flash_bytes);
  EXPECT_TRUE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_TRUE(is_ok(read_bytes(chunk_id, 0, bytes.size())));
  EXPECT_EQ(last_read_tier, pb::TIER_CAPACITY);
}

}  // namespace
}  // namespace paldera
