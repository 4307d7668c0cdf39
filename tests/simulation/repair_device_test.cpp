#include "proto/repair.pb.h"
#include "rpc/conversions.h"
#include "simulation/repair_fixture.h"
#include "support/chunk_forgery.h"

namespace paldera {
namespace {

class DeviceRepair : public RepairFixture {
 protected:
  // Flash keeps drained chunks as a cache, which would hide the loss of a disk.
  void replace_flash(std::size_t server_index) {
    SimulatedServer& server = get_server(server_index);
    server.kill_process();
    for (std::size_t index = 0; index < 2; ++index) server.get_flash(index).contents.clear();
    server.start_process();
    get_world().run_for(5s);
    ASSERT_TRUE(wait_until_protected());
  }

  // Changes one byte of the stored copy of a data cell of `path`, and returns whether the medium held one.
  bool corrupt_file(SimulatedMedium& medium, const std::string& path) {
    for (auto& [block_index, block] : medium.contents) {
      if (files_.at(path).find(block.as_string_view().substr(2000, 32)) == std::string::npos) continue;
      block = Buffer::copy_from(block);
      block.data()[2000] ^= 1;
      return true;
    }
    return false;
  }

  void corrupt_one_disk_chunk() {
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      if (list_data_chunks(index).empty() || list_data_chunks(index).front().chunk_id.index != 0) continue;
      replace_flash(index);
      const std::string& path = files_.begin()->first;
      ASSERT_TRUE(corrupt_file(get_server(index).get_disk(0), path) ||
                  corrupt_file(get_server(index).get_disk(1), path));
    }
  }

  // For a site on which each server has one chunk of the only segment.
  std::size_t find_chunk_server(std::uint32_t chunk_index) {
    std::size_t server_index = 0;
    while (list_data_chunks(server_index).front().chunk_id.index != chunk_index) ++server_index;
    return server_index;
  }

  void forge_cell(std::uint32_t chunk_index, std::uint64_t offset) {
    const std::size_t server_index = find_chunk_server(chunk_index);
    get_world().run_task(forge_chunk_byte(*get_server(server_index).get_node(),
                                          list_data_chunks(server_index).front().chunk_id, offset));
    get_world().run_for(5s);
    ASSERT_EQ(count_rebuilt_chunks(), 0);
  }

  void expect_read_to_repair_one_chunk() {
    const auto& [path, bytes] = *files_.begin();
    const auto reader = require_value(get_world().run_task(client_->open_file(path, RedirectPolicy::kRefuse)));
    const BufferList buffers = require_value(get_world().run_task(reader->read_range(0, bytes.size())));
    EXPECT_TRUE(concatenate_buffers(buffers).as_string_view() == bytes);
    get_world().run_for(2s);
    EXPECT_EQ(count_rebuilt_chunks(), 1);
    expect_intact_files();
  }

  void set_disks_dead(std::size_t server_index, bool is_dead) {
    for (std::size_t index = 0; index < 2; ++index) get_server(server_index).get_disk(index).is_dead = is_dead;
  }

  std::set<std::string> list_lost_files() {
    std::set<std::string> paths;
    pb::ListLostFiles::Request request;
    do {
      const auto response = require_value(get_world().run_task(client_->call_site<pb::ListLostFiles>(request)));
      for (const auto& file : response.files()) paths.insert(file.path());
      request.Clear();
      if (response.has_cursor()) *request.mutable_cursor() = response.cursor();
    } while (request.has_cursor());
    return paths;
  }
};

TEST_F(DeviceRepair, CountsHealthySegmentsAtFullMargin) {
  start_cluster();
  write_drained_files(5);
  const pb::SiteStatus status = get_status();
  EXPECT_EQ(status.degraded_segment_count(), 0);
  ASSERT_EQ(status.segments_by_margin().size(), 1);
  EXPECT_GE(status.segments_by_margin().at(kParityCount), 5);
}

TEST_F(DeviceRepair, RebuildsTwoDisksWithinSeconds) {
  start_cluster();
  write_drained_files(20);
  replace_flash(0);
  replace_flash(1);
  get_server(0).get_disk(0).is_dead = true;
  get_server(1).get_disk(1).is_dead = true;
  ASSERT_TRUE(wait_until_protected(2, 6s));
  EXPECT_GT(count_rebuilt_chunks(), 0);
  expect_intact_files();
  expect_exact_inventory();
}

TEST_F(DeviceRepair, RebuildsFlashChunksThatWereLostBeforeDrain) {
  start_cluster({.disk_model = {.drain_bytes_per_second = 1000}});
  write_files(10);
  get_server(2).get_flash(0).is_dead = true;
  get_server(3).get_flash(1).is_dead = true;
  ASSERT_TRUE(wait_until_protected(2));
  EXPECT_GT(count_rebuilt_chunks(), 0);
  expect_intact_files();
}

TEST_F(DeviceRepair, RebuildsChunksOfSeveralSlicesOntoTheirOwnServer) {
  start_cluster({.server_count = 6, .flash_size_bytes = 256 * kMiB, .adjust_settings = [](pb::SiteSettings& settings) {
                   settings.set_chunk_size_bytes(16 * kMiB);
                 }});
  write_drained_files(1, 27 * kMiB + 1);
  SimulatedServer& server = get_server(0);
  server.kill_process();
  for (std::size_t index = 0; index < 2; ++index) {
    server.get_flash(index).contents.clear();
    server.get_disk(index).contents.clear();
  }
  server.start_process();
  get_world().run_for(5s);
  ASSERT_TRUE(wait_until_protected());
  EXPECT_GT(count_rebuilt_chunks(), 0);
  expect_intact_files();
}

TEST_F(DeviceRepair, RebuildsWhatARolledBackServerLacks) {
  start_cluster();
  write_drained_files(5);
  SimulatedServer& server = get_server(4);
  const std::vector media{&server.get_flash(0), &server.get_flash(1), &server.get_disk(0), &server.get_disk(1)};
  std::vector<SimulatedMedium::Contents> snapshots;
  for (const SimulatedMedium* medium : media) snapshots.push_back(medium->contents);
  const std::size_t old_chunk_count = list_data_chunks(4).size();
  write_drained_files(10);
  const std::size_t new_chunk_count = list_data_chunks(4).size() - old_chunk_count;

  server.kill_process();
  for (std::size_t index = 0; index < media.size(); ++index) media[index]->contents = snapshots[index];
  server.start_process();
  get_world().run_for(5s);
  ASSERT_TRUE(wait_until_protected());
  EXPECT_EQ(count_rebuilt_chunks(), new_chunk_count);
  expect_intact_files();
  expect_exact_inventory();
}

TEST_F(DeviceRepair, ScrubFindsABitFlipInAnUnreadChunk) {
  start_cluster({.scrub_period = 30s});
  write_drained_files(1);
  corrupt_one_disk_chunk();
  ASSERT_TRUE(get_world().run_until([&] { return count_rebuilt_chunks() == 1; }, 2min));
  ASSERT_TRUE(wait_until_protected());
  expect_exact_inventory();
  expect_intact_files();
}

TEST_F(DeviceRepair, ReadThatFindsABitFlipQueuesItsRepair) {
  start_cluster();
  write_drained_files(1);
  corrupt_one_disk_chunk();
  expect_read_to_repair_one_chunk();
}

TEST_F(DeviceRepair, ReadThatFindsACellWhichContradictsTheRecordQueuesItsRepair) {
  start_cluster({.server_count = 6});
  write_drained_files(1);
  forge_cell(0, 0);
  ASSERT_TRUE(wait_until_protected());
  expect_read_to_repair_one_chunk();
}

// Whichever three sources are chosen, one of them is wrong in some row.
TEST_F(DeviceRepair, RebuiltChunkMatchesTheRecordAlthoughSourcesContradictIt) {
  start_cluster({.server_count = 6});
  write_drained_files(1, 3 * 768 * kKiB);
  for (std::uint32_t chunk_index = 1; chunk_index <= 3; ++chunk_index) {
    forge_cell(chunk_index, (chunk_index - 1) * 256 * kKiB + 7);
  }
  const std::size_t server_index = find_chunk_server(0);
  const ChunkId chunk_id = list_data_chunks(server_index).front().chunk_id;
  ASSERT_TRUE(is_ok(get_world().run_task(get_chunk_store(server_index).mark_chunk_damaged(chunk_id))));
  get_world().run_for(30s);
  ASSERT_TRUE(wait_until_protected());
  EXPECT_GE(count_rebuilt_chunks(), 2);

  const std::string& bytes = files_.begin()->second;
  pb::ReadChunk::Request request;
  *request.mutable_chunk_id() = to_proto(list_data_chunks(find_chunk_server(0)).front().chunk_id);
  request.set_length(768 * kKiB);
  Node& node = *get_server(find_chunk_server(0)).get_node();
  const auto reply = require_value(get_world().run_task(
      node.get_rpc_client().call_with_payload<pb::ReadChunk>(node.get_server_id(), request, {kNoDeadline})));
  for (std::size_t row = 0; row < 3; ++row) {
    EXPECT_TRUE(reply.payload.as_string_view().substr(row * 256 * kKiB, 256 * kKiB) ==
                bytes.substr(row * 768 * kKiB, 256 * kKiB));
  }
}

TEST_F(DeviceRepair, ListsLostFilesAndRecoversWhenTheDisksReturn) {
  start_cluster({.server_count = 6});
  write_drained_files(6);
  for (std::size_t index = 0; index <= kParityCount; ++index) replace_flash(index);
  EXPECT_TRUE(list_lost_files().empty());

  for (std::size_t index = 0; index <= kParityCount; ++index) set_disks_dead(index, true);
  ASSERT_TRUE(wait_for_status(
      [&](const pb::SiteStatus& status) { return status.repair().lost_segment_count() == files_.size(); }));
  std::set<std::string> expected_paths;
  for (const auto& [path, bytes] : files_) expected_paths.insert(path);
  EXPECT_EQ(list_lost_files(), expected_paths);

  set_disks_dead(0, false);
  ASSERT_TRUE(wait_for_status(
      [&](const pb::SiteStatus& status) { return status.repair().blocked_segment_count() == files_.size(); }));
  EXPECT_TRUE(list_lost_files().empty());

  for (std::size_t index = 1; index <= kParityCount; ++index) set_disks_dead(index, false);
  ASSERT_TRUE(wait_until_protected());
  expect_intact_files();
  expect_exact_inventory();
}

}  // namespace
}  // namespace paldera
