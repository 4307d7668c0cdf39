#include "simulation/replication_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class SparseFileTest : public ReplicationFixture {
 protected:
  // Writes one byte at each offset.
  static Task<Status> write_bytes(auto& writer, std::vector<std::uint64_t> offsets, std::uint64_t size) {
    for (const std::uint64_t offset : offsets)
      CO_RETURN_IF_ERROR(co_await writer.write_data(offset, Buffer::copy_from("x")));
    CO_RETURN_IF_ERROR(co_await writer.truncate_file(size));
    co_return to_status(co_await writer.close_file());
  }
  void put_sparse_file(const std::string& path, std::vector<std::uint64_t> offsets, std::uint64_t size) {
    const auto writer = require_value(run_task(primary_->create_file(path, {})));
    ASSERT_TRUE(is_ok(run_task(write_bytes(*writer, std::move(offsets), size))));
  }

  std::uint64_t count_data_bytes(Client& client, const std::string& path) {
    const auto reader = require_value(run_task(client.open_file(path, RedirectPolicy::kRefuse)));
    std::uint64_t data_bytes = 0;
    for (const DataRange& range : require_value(run_task(reader->list_data_ranges(0, kMaxFileBytes)))) {
      EXPECT_TRUE(is_ok(run_task(reader->read_range(range.offset, range.size))));
      data_bytes += range.size;
    }
    return data_bytes;
  }
  std::uint64_t read_backlog_bytes(const std::string& dataset_path) {
    return require_value(run_task(read_dataset(*primary_, dataset_path))).backlog_bytes();
  }
};

TEST_F(SparseFileTest, BacklogAndReplicaHoldOnlyTheStoredBytes) {
  constexpr std::uint64_t kRowBytes = 768 * kKiB;
  cluster_.set_wan_cut(true);
  std::vector<std::uint64_t> many_offsets;  // More extents than the layout of an event holds.
  for (std::uint64_t index = 0; index < 100; ++index) many_offsets.push_back(index * 4 * kRowBytes);
  std::vector<std::uint64_t> dense_offsets;  // Most of its rows are full.
  for (const std::uint64_t index : {0, 1, 3, 4}) dense_offsets.push_back((index + 1) * kRowBytes - 1);
  put_sparse_file("/b/p/d/hole", {}, kMaxFileBytes);
  put_sparse_file("/b/p/d/ends", {0, kMaxFileBytes - 1}, kMaxFileBytes);
  put_sparse_file("/b/p/d/row", {0}, kRowBytes);
  put_sparse_file("/b/p/d/many", many_offsets, kGiB);
  put_sparse_file("/b/p/d/dense", dense_offsets, 6 * kRowBytes);
  const std::vector<std::string> paths{"/b/p/d/hole", "/b/p/d/ends", "/b/p/d/row", "/b/p/d/many", "/b/p/d/dense"};
  std::uint64_t stored_bytes = 0;
  for (const std::string& path : paths) stored_bytes += count_data_bytes(*primary_, path);
  EXPECT_LT(stored_bytes, 6 * kRowBytes);
  EXPECT_EQ(read_backlog_bytes("/b/p/d"), stored_bytes);

  cluster_.set_wan_cut(false);
  wait_until_remote_safe("/b/p/d");
  for (const std::string& path : paths)
    EXPECT_EQ(count_data_bytes(*north_, path), count_data_bytes(*primary_, path)) << path;
}

TEST_F(SparseFileTest, TrafficFollowsTheStoredBytesOfAFileWithManyExtents) {
  constexpr std::uint64_t kExtentCount = 1000;
  constexpr std::uint64_t kDistanceBytes = 768 * kMiB;
  std::vector<std::uint64_t> offsets;
  for (std::uint64_t index = 0; index < kExtentCount; ++index) offsets.push_back(index * kDistanceBytes);
  put_sparse_file("/b/p/d/f", offsets, kExtentCount * kDistanceBytes);
  wait_until_remote_safe("/b/p/d");
  EXPECT_LT(cluster_.get_link_to_north(0).transferred_bytes + cluster_.get_link_to_north(1).transferred_bytes,
            2 * kMiB);
  EXPECT_EQ(count_data_bytes(*north_, "/b/p/d/f"), kExtentCount);
}

TEST_F(SparseFileTest, FinishedStagedFileAddsOnlyItsStoredBytesToTheBacklog) {
  ASSERT_TRUE(is_ok(run_task(primary_->stage_dataset("/b/p/d"))));
  cluster_.set_wan_cut(true);
  const auto writer = require_value(run_task(primary_->open_staged_file("/b/p/d/f", {.creates_file = true})));
  ASSERT_TRUE(is_ok(run_task(write_bytes(*writer, {0, 9}, kMaxFileBytes))));
  ASSERT_TRUE(is_ok(run_task(primary_->finish_dataset("/b/p/d", false))));
  EXPECT_EQ(read_backlog_bytes("/b/p/d"), 10);
}

TEST_F(SparseFileTest, RestoreFromThePeerKeepsTheHoles) {
  put_sparse_file("/b/p/d/f", {99'999}, kMaxFileBytes);
  wait_until_remote_safe("/b/p/d");
  destroy_stored_data(cluster_.get_primary());
  world_.run_for(1min);
  EXPECT_EQ(count_data_bytes(*primary_, "/b/p/d/f"), 100'000);
}

}  // namespace
}  // namespace paldera
