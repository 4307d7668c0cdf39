#include "chunkstore/device_format.h"
#include "support/drain_fixture.h"

namespace paldera {
namespace {

class MediaFaultTest : public DrainFixture {
 protected:
  SimulatedMedium& get_flash() { return devices.get_medium("flash0"); }
  pb::DeviceSuperblock get_flash_superblock() {
    return require_value(decode_superblock(concatenate_buffers(BufferList(2, get_flash().contents[0]))));
  }
  // After the first start the journal is in region 1.
  std::uint64_t get_first_journal_block() { return get_journal_region_offset(get_flash_superblock(), 1) / kBlockSize; }
  std::ptrdiff_t count_failed_devices() {
    return std::ranges::count_if(store->get_devices(), &pb::DeviceInfo::is_failed);
  }
  void start_with_open_chunk() {
    ASSERT_TRUE(is_ok(start_server()));
    ASSERT_TRUE(is_ok(write_chunk(chunk_id, bytes)));
  }
  void set_file_system_full(bool is_full) {
    for (const auto* paths : {&options.flash_paths, &options.capacity_paths}) {
      for (const std::string& path : *paths) devices.get_medium(path).is_full = is_full;
    }
  }
};

TEST_F(MediaFaultTest, ReadsAroundAndRewritesEachRedundantSector) {
  options.scrub_period = 10s;
  start_with_open_chunk();
  const std::uint64_t tail_index = get_first_journal_block() + 20;
  for (const bool restarts : {false, true}) {
    for (const std::uint64_t index : std::to_array<std::uint64_t>({0, 1, 2, 3, 4, 5, tail_index})) {
      SCOPED_TRACE(fmt::format("restarts={} index={}", restarts, index));
      get_flash().unreadable_blocks = {index};
      if (restarts) ASSERT_TRUE(is_ok(restart_after_power_loss()));
      EXPECT_FALSE(world.run_until([&] { return count_failed_devices() > 0; }, 2 * options.scrub_period));
      EXPECT_TRUE(has_contents(chunk_id, bytes));
      // The tail is read only while its region is the current one.
      if (index != tail_index) EXPECT_TRUE(get_flash().unreadable_blocks.empty());
    }
  }
}

TEST_F(MediaFaultTest, UnreadableJournalBlocksAreNotTheEndOfTheJournal) {
  ASSERT_TRUE(is_ok(start_server()));
  for (std::uint64_t serial = 1; serial <= 17; ++serial) {
    ASSERT_TRUE(is_ok(write_chunk(make_log_chunk_id(serial), "x")));
  }
  // Each chunk has added two blocks, so the records of the last follow a whole unreadable window.
  for (std::uint64_t index = 0; index < 32; ++index) {
    get_flash().unreadable_blocks.insert(get_first_journal_block() + index);
  }
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(make_log_chunk_id(17), "x"));
  EXPECT_TRUE(get_flash().unreadable_blocks.empty());
}

TEST_F(MediaFaultTest, KeepsJournalWhoseHeadersAreBothUnreadable) {
  start_with_open_chunk();
  get_flash().unreadable_blocks = {4, 5};
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_EQ(count_failed_devices(), 1);
  get_flash().unreadable_blocks.clear();
  world.run_for(5s);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
}

TEST_F(MediaFaultTest, OutageDuringRecoveryLosesNothing) {
  start_with_open_chunk();
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    stop_server();
    TaskGroup outage;
    outage.spawn_task([&]() -> Task<void> {
      co_await world.get_clock().sleep_for(delay);
      get_flash().is_dead = true;
      co_await world.get_clock().sleep_for(3ms);
      get_flash().is_dead = false;
    });
    ASSERT_TRUE(is_ok(start_server()));
    world.run_for(7s);
    ASSERT_TRUE(has_contents(chunk_id, bytes));
  }
}

TEST_F(MediaFaultTest, SlowUnreadableDataSectorDamagesOnlyItsChunk) {
  options.scrub_period = 10s;
  start_with_open_chunk();
  const std::uint64_t version = store->get_device_set_version();
  get_flash().unreadable_blocks = {get_unit_offset(get_flash_superblock(), 0) / kBlockSize};
  get_flash().read_error_latency = 14s;
  world.run_for(2min);
  EXPECT_TRUE(store->find_chunk(chunk_id)->is_damaged);
  EXPECT_EQ(store->get_device_set_version(), version);
}

TEST_F(MediaFaultTest, UnreadableRecentBlockIsNoRollback) {
  start_with_open_chunk();
  for (const auto& [index, block] : get_flash().contents) {
    if (index >= get_first_journal_block()) get_flash().unreadable_blocks.insert(index);
  }
  EXPECT_FALSE(world.run_until([&] { return count_failed_devices() > 0; }, 10s));
}

TEST_F(MediaFaultTest, DeviceWithUnwritableSectorStaysFailedUntilReplaced) {
  ASSERT_TRUE(is_ok(start_server()));
  get_flash().unwritable_blocks = {get_unit_offset(get_flash_superblock(), 1) / kBlockSize};
  EXPECT_TRUE(has_error(write_chunk(chunk_id, bytes), ErrorCode::kIoError));
  world.run_for(1s);
  EXPECT_FALSE(world.run_until([&] { return count_failed_devices() == 0; }, 1min));
  devices.create_medium("flash0", 8 * kMiB);
  world.run_for(5s);
  EXPECT_TRUE(is_ok(write_chunk(make_data_chunk_id(1), bytes)));
}

TEST_F(MediaFaultTest, DeviceStaysFailedAfterThreeIntermittentWriteFaults) {
  ASSERT_TRUE(is_ok(start_server()));
  for (std::uint64_t serial = 1; serial <= 3; ++serial) {
    ASSERT_EQ(count_failed_devices(), 0);
    for (std::uint64_t index = 0; index < get_flash().size_bytes / kBlockSize; ++index) {
      get_flash().unwritable_blocks.insert(index);
    }
    EXPECT_FALSE(write_chunk(make_data_chunk_id(serial), bytes).is_ok());
    get_flash().unwritable_blocks.clear();
    world.run_for(10s);
  }
  EXPECT_EQ(count_failed_devices(), 1);
}

TEST_F(MediaFaultTest, FullFileSystemRefusesDataButAcceptsLogsAcrossRestart) {
  start_with_open_chunk();
  set_file_system_full(true);
  EXPECT_TRUE(has_error(append_bytes(chunk_id, bytes.size(), bytes), ErrorCode::kFull));
  EXPECT_FALSE(is_chunk_open(chunk_id));
  EXPECT_TRUE(is_ok(seal_chunk(chunk_id, bytes.size())));
  for (std::uint64_t serial = 1; serial <= 2; ++serial) {
    world.run_for(10s);
    EXPECT_EQ(count_failed_devices(), 0);
    EXPECT_EQ(store->get_load().flash_used_bytes(), store->get_load().flash_total_bytes());
    EXPECT_TRUE(has_error(create_chunk(make_data_chunk_id(serial)), ErrorCode::kFull));
    EXPECT_TRUE(is_ok(write_chunk(make_log_chunk_id(serial), bytes.substr(0, 100'000))));
    ASSERT_TRUE(is_ok(restart_after_power_loss()));
    EXPECT_TRUE(has_contents(chunk_id, bytes));
    EXPECT_TRUE(has_contents(make_log_chunk_id(serial), bytes.substr(0, 100'000)));
  }
  set_file_system_full(false);
  EXPECT_TRUE(wait_until_drained());
  world.run_for(5s);
  EXPECT_TRUE(is_ok(write_sealed_chunk(make_data_chunk_id(3), bytes)));
}

// The parameter is the number of free blocks: none, or one for the snapshot but not for its header.
class FailedSnapshotTest : public MediaFaultTest, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(FailedSnapshotTest, NeverOverwritesTheCurrentRegion) {
  options.scrub_period = 10s;
  start_with_drained_chunk();
  fail_flash();
  SimulatedMedium& disk = devices.get_medium("disk0");
  const auto superblock = require_value(decode_superblock(concatenate_buffers(BufferList(2, disk.contents[0]))));
  const std::uint64_t current_index = get_journal_region_offset(superblock, 1) / kBlockSize;
  const Buffer current_block = disk.contents.at(current_index);
  disk.is_full = true;
  disk.spare_block_count = GetParam();
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  // Scrub asks for further snapshots.
  world.run_for(3 * options.scrub_period);
  EXPECT_EQ(disk.contents.at(current_index).data(), current_block.data());
  EXPECT_TRUE(has_contents(chunk_id, bytes));
  disk.is_full = false;
  world.run_for(10s);
  EXPECT_TRUE(disk.contents.contains(get_journal_header_offset(0) / kBlockSize));
  ASSERT_TRUE(is_ok(restart_after_power_loss()));
  EXPECT_TRUE(has_contents(chunk_id, bytes));
}

INSTANTIATE_TEST_SUITE_P(SpareBlockCounts, FailedSnapshotTest, testing::Values(0, 1));

}  // namespace
}  // namespace paldera
