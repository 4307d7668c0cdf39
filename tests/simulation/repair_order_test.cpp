#include "simulation/repair_fixture.h"

namespace paldera {
namespace {

// The sources stay on flash, so a repair lasts as long as its write to a disk of 200 kB/s.
class RepairOrder : public RepairFixture {
 protected:
  static constexpr std::size_t kSmallFileBytes = 1'200'000;
  static constexpr std::size_t kLargeFileBytes = 4'500'000;

  RepairOrder() {
    start_cluster({.server_count = 10,
                   .flash_size_bytes = 256 * kMiB,
                   .disk_model = {.seek_time = 8ms, .transfer_bytes_per_second = 200'000, .drain_bytes_per_second = 1},
                   .adjust_settings = [](pb::SiteSettings& settings) { settings.set_chunk_size_bytes(16 * kMiB); }});
  }

  // The chunks of the running servers that satisfy `predicate`, with the indexes of their servers.
  std::map<ChunkId, std::size_t> find_chunks(const std::function<bool(const LocalChunk&)>& predicate) {
    std::map<ChunkId, std::size_t> server_indexes;
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      if (get_server(index).get_node() == nullptr) continue;
      for (const LocalChunk& chunk : list_data_chunks(index)) {
        if (predicate(chunk)) server_indexes[chunk.chunk_id] = index;
      }
    }
    return server_indexes;
  }

  std::map<ChunkId, std::size_t> find_rebuilt_chunks(bool is_sealed) {
    return find_chunks(
        [&](const LocalChunk& chunk) { return chunk.chunk_id.generation > 0 && chunk.is_sealed == is_sealed; });
  }

  // Damages chunk `chunk_index` of the segment of each file of about `file_bytes`.
  void damage_chunks(std::size_t file_bytes, std::uint32_t chunk_index) {
    const auto chunks = find_chunks([&](const LocalChunk& chunk) {
      return chunk.chunk_id.index == chunk_index && chunk.length >= file_bytes / 3 && chunk.length < file_bytes / 2;
    });
    ASSERT_FALSE(chunks.empty());
    for (const auto& [chunk_id, server_index] : chunks) {
      ASSERT_TRUE(is_ok(get_world().run_task(get_chunk_store(server_index).mark_chunk_damaged(chunk_id))));
    }
  }

  void wait_for_running_repairs(std::size_t repair_count) {
    ASSERT_TRUE(get_world().run_until([&] { return find_rebuilt_chunks(false).size() == repair_count; }, 10s));
  }

  void write_small_and_large_files() {
    write_files(4, kSmallFileBytes);
    write_files(1, kLargeFileBytes);
    get_world().run_for(2s);
  }

  void expect_large_chunk_to_finish_first() {
    ASSERT_TRUE(get_world().run_until([&] { return !find_rebuilt_chunks(true).empty(); }, 1min));
    const auto [chunk_id, server_index] = *find_rebuilt_chunks(true).begin();
    EXPECT_GE(get_chunk_store(server_index).find_chunk(chunk_id).value_or(LocalChunk{}).length, kLargeFileBytes / 3);
  }

  // Each of `chunks` is completed where it was started, and is not replaced by a later generation.
  void expect_completion(const std::map<ChunkId, std::size_t>& chunks) {
    ASSERT_TRUE(wait_until_protected(0, 3min));
    get_world().run_for(5s);
    const auto rebuilt_chunks = find_rebuilt_chunks(true);
    for (const auto& [chunk_id, server_index] : chunks) {
      EXPECT_TRUE(rebuilt_chunks.contains(chunk_id)) << fmt::format("{}", chunk_id);
    }
    expect_intact_files();
  }
};

TEST_F(RepairOrder, UrgentRepairOvertakesRunningOnes) {
  write_small_and_large_files();
  damage_chunks(kSmallFileBytes, 0);
  wait_for_running_repairs(4);
  const auto running_chunks = find_rebuilt_chunks(false);
  damage_chunks(kLargeFileBytes, 0);
  damage_chunks(kLargeFileBytes, 1);
  expect_large_chunk_to_finish_first();
  expect_completion(running_chunks);
}

TEST_F(RepairOrder, RunningRepairOvertakesOthersWithoutRestartWhenItsMarginFalls) {
  write_small_and_large_files();
  damage_chunks(kSmallFileBytes, 0);
  damage_chunks(kLargeFileBytes, 0);
  wait_for_running_repairs(5);
  const auto running_chunks = find_rebuilt_chunks(false);
  damage_chunks(kLargeFileBytes, 1);
  expect_large_chunk_to_finish_first();
  expect_completion(running_chunks);
}

TEST_F(RepairOrder, NewManagerAdoptsRunningRepairs) {
  write_files(6, kLargeFileBytes);
  get_world().run_for(2s);
  damage_chunks(kLargeFileBytes, 0);
  wait_for_running_repairs(6);
  SimulatedServer& manager = get_site().get_manager(get_status());
  manager.kill_process();
  const auto running_chunks = find_rebuilt_chunks(false);
  ASSERT_GE(running_chunks.size(), 4);
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) {
    return status.servers_up() < status.servers_total() && status.repair().running_count() > 0;
  }));
  ASSERT_TRUE(find_rebuilt_chunks(true).empty());
  manager.start_process();
  expect_completion(running_chunks);
}

}  // namespace
}  // namespace paldera
