// Reads of a chunk that has drained to a disk.
#include "support/drain_fixture.h"

namespace paldera {
namespace {

using DrainedReadTest = DrainFixture;

TEST_F(DrainedReadTest, ReplicationReadsDiskOnceAndDetectsDamage) {
  start_with_drained_chunk();
  fail_flash();
  read_io_class = pb::IO_CLASS_REPLICATION;
  for (std::size_t offset = 0; offset < bytes.size(); offset += 1000) {
    EXPECT_EQ(require_value(read_bytes(chunk_id, offset, 1000)), bytes.substr(offset, 1000));
  }
  EXPECT_LT(store->get_device_statistics().back().replication_read_bytes, 1.02 * bytes.size());
  EXPECT_TRUE(has_error(read_bytes(chunk_id, bytes.size(), 1), ErrorCode::kDataLoss));

  damage_copy("disk0", 400'000);
  EXPECT_EQ(require_value(read_bytes(chunk_id, 0, 1000)), bytes.substr(0, 1000));
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 400'000, 1000), ErrorCode::kChecksumMismatch));
}

TEST_F(DrainedReadTest, OnlySequentialClientReadsThatAllowItReadAhead) {
  start_with_drained_chunk();
  fail_flash();
  const auto count_disk_bytes = [&](const std::vector<std::uint64_t>& offsets) {
    const std::uint64_t initial_bytes = store->get_device_statistics().back().client_read_bytes;
    for (const std::uint64_t offset : offsets) {
      EXPECT_EQ(require_value(read_bytes(chunk_id, offset, 1000)), bytes.substr(offset, 1000));
    }
    return store->get_device_statistics().back().client_read_bytes - initial_bytes;
  };
  EXPECT_LT(count_disk_bytes({0, 1000, 2000, 3000}), bytes.size() / 2);
  allows_read_ahead = true;
  EXPECT_LT(count_disk_bytes({300'000, 100'000, 200'000, 50'000}), bytes.size() / 2);
  EXPECT_GT(count_disk_bytes({0, 2000, 1000}), bytes.size());
  EXPECT_EQ(count_disk_bytes({3000, 4000, 400'000}), 0);

  damage_copy("disk0", 400'000);
  allows_read_ahead = false;
  EXPECT_TRUE(has_error(read_bytes(chunk_id, 400'000, 1000), ErrorCode::kChecksumMismatch));
}

TEST_F(DrainedReadTest, ReadFallsBackToDiskWhenFlashIsDamaged) {
  start_with_drained_chunk();
  damage_copy("flash0", 10'000);
  EXPECT_TRUE(has_contents(chunk_id, bytes));
  EXPECT_EQ(last_read_tier, pb::TIER_CAPACITY);
  EXPECT_FALSE(store->find_chunk(chunk_id)->is_damaged);
}

TEST_F(DrainedReadTest, ReadInProgressSurvivesDeletionAndReuse) {
  options.wrap_disk = make_disk_emulator({.seek_time = 1s});
  start_with_drained_chunk();
  fail_flash();
  // Each read waits for the previous one, so the last starts long after the deletion.
  TaskGroup reads;
  for (int index = 0; index < 5; ++index) {
    reads.spawn_task(
        [&]() -> Task<void> { EXPECT_TRUE(require_value(co_await start_read(chunk_id, 0, bytes.size())) == bytes); });
  }
  world.run_for(10ms);
  ASSERT_TRUE(is_ok(delete_chunk(chunk_id)));
  const ChunkId new_chunk_id = make_data_chunk_id(1);
  ASSERT_TRUE(is_ok(create_chunk(new_chunk_id, pb::TIER_CAPACITY, true)));
  ASSERT_TRUE(is_ok(append_bytes(new_chunk_id, 0, generate_bytes(bytes.size()))));
  world.run_task(reads.join_tasks());
}

}  // namespace
}  // namespace paldera
