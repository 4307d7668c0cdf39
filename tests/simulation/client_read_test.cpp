#include "simulation/client_fixture.h"

namespace paldera {
namespace {

// The file fills most of one segment.
class ClientRead : public ClientFixture {
 protected:
  ClientRead() : ClientFixture({.server_count = 10}) {}

  std::unique_ptr<FileReader> open_with_layout(pb::Layout layout) {
    return client_->open_file_with_layout("/b/p/d", reader_->get_entry(), std::move(layout));
  }
  void block_chunks(int chunk_count) {
    for (int index = 0; index < chunk_count; ++index) {
      world_.get_network().set_blocked(get_chunk_server(layout_, index).get_host().get_name(), "client", true);
    }
  }

  const Buffer data_ = put_random_file("/b/p/d/f", 3 * kRowBytes + 1001);
  const std::string_view expected_ = data_.as_string_view();
  pb::Layout layout_ = get_layout("/b/p/d/f");
  std::unique_ptr<FileReader> reader_ = open_file("/b/p/d/f");
};

TEST_F(ClientRead, ReturnsAnyRangeWithAndWithoutServers) {
  for (int failed_count = 0; failed_count <= 3; ++failed_count) {
    for (int count = 0; count < 20; ++count) {
      Random& random = world_.get_random();
      const std::uint64_t size = random.generate_below(std::uint64_t{2} << random.generate_below(22));
      ASSERT_TRUE(has_contents(*reader_, expected_, random.generate_below(data_.size() + 1), size));
    }
    get_chunk_server(layout_, failed_count).kill_process();
  }
}

TEST_F(ClientRead, DecodesAroundSilentServersAndRemembersThem) {
  block_chunks(2);
  TimePoint start_time = get_time();
  EXPECT_TRUE(has_contents(*reader_, expected_));
  EXPECT_LT(get_time() - start_time, 200ms);
  start_time = get_time();
  EXPECT_TRUE(has_contents(*reader_, expected_));
  EXPECT_LT(get_time() - start_time, 20ms);
}

TEST_F(ClientRead, FileIsUnavailableUntilTooManyFailedServersReturn) {
  for (int index = 0; index < 4; ++index) get_chunk_server(layout_, index).kill_process();
  const TimePoint start_time = get_time();
  const Result<BufferList> buffers = run_task(reader_->read_range(0, 10));
  ASSERT_TRUE(has_error(buffers, ErrorCode::kUnavailable));
  EXPECT_THAT(buffers.get_error().message, testing::HasSubstr("/b/p/d/f"));
  EXPECT_LT(get_time() - start_time, 10s);
  for (int index = 0; index < 4; ++index) get_chunk_server(layout_, index).start_process();
  ASSERT_TRUE(cluster_.wait_until_ready(cluster_.get_primary()));
  EXPECT_TRUE(has_contents(*reader_, expected_));
}

// The wrong offset yields cells that are intact for their servers and wrong for the record.
TEST_F(ClientRead, ACellThatDiffersFromTheRecordIsNeverReturned) {
  layout_.mutable_extents(0)->set_chunk_offset(layout_.extents(1).chunk_offset());
  EXPECT_TRUE(has_contents(*open_with_layout(layout_), expected_));
}

TEST_F(ClientRead, AWrongFileChecksumWithholdsTheLastBuffer) {
  pb::Entry entry = reader_->get_entry();
  entry.set_checksum(entry.checksum() ^ 1);
  std::uint64_t received_bytes = 0;
  const auto reader = client_->open_file_with_layout("/b/p/d", entry, layout_);
  const Status status = run_task(reader->stream_range(0, entry.size(), [&](Buffer buffer) -> Task<Status> {
    received_bytes += buffer.size();
    co_return Status{};
  }));
  EXPECT_TRUE(has_error(status, ErrorCode::kChecksumMismatch));
  EXPECT_LT(received_bytes, entry.size());
}

TEST_F(ClientRead, AStaleLayoutIsFetchedAgain) {
  layout_.mutable_segments(0)->mutable_capability()->set_expiry_unix_ns(1);
  EXPECT_TRUE(has_contents(*open_with_layout(layout_), expected_));
  for (pb::ChunkLocation& chunk : *layout_.mutable_segments(0)->mutable_segment()->mutable_chunks())
    chunk.set_generation(9);
  EXPECT_TRUE(has_contents(*open_with_layout(layout_), expected_));
  EXPECT_TRUE(has_contents(*open_with_layout({}), expected_));
}

TEST_F(ClientRead, VerificationAndHealthCountAMissingParityChunk) {
  EXPECT_EQ(require_value(run_task(reader_->verify_file())).damaged_cell_count, 0);
  EXPECT_EQ(require_value(run_task(reader_->get_health())).margin, 3);
  get_chunk_server(layout_, 5).kill_process();
  world_.run_for(5s);
  EXPECT_EQ(require_value(run_task(reader_->verify_file())).damaged_cell_count, 4);
  EXPECT_EQ(require_value(run_task(reader_->get_health())).margin, 2);
}

TEST_F(ClientRead, VerificationDoesNotMistakeStaleStateForDamage) {
  layout_.mutable_segments(0)->mutable_segment()->mutable_chunks(4)->set_generation(9);
  EXPECT_EQ(require_value(run_task(open_with_layout(layout_)->verify_file())).damaged_cell_count, 0);

  // The client last sees the server as down, and has no connection to it.
  SimulatedServer& server = get_chunk_server(layout_, 5);
  server.cut_power();
  ASSERT_TRUE(world_.run_until([&] { return client_->get_view().is_server_down(server.get_id()); }));
  world_.get_host("client").get_clock().set_paused(true);
  server.start_process();
  ASSERT_TRUE(cluster_.wait_until_ready(cluster_.get_primary()));
  world_.get_host("client").get_clock().set_paused(false);
  EXPECT_EQ(require_value(run_task(reader_->verify_file())).damaged_cell_count, 0);
}

// A call reads whole blocks, so the devices' counters show how many calls there were.
TEST_F(ClientRead, ConcurrentSmallReadsShareCallsAndFailSeparately) {
  constexpr std::size_t kFileCount = 100;
  std::vector<Buffer> contents;
  std::vector<Task<Result<pb::Entry>>> writes;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    writes.push_back(client_->put_file(fmt::format("/b/p/d/{}", index), contents.emplace_back(generate_data(30))));
  }
  for (const auto& entry : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(entry));
  std::vector<std::unique_ptr<FileReader>> readers;
  for (std::size_t index = 0; index < kFileCount; ++index)
    readers.push_back(open_file(fmt::format("/b/p/d/{}", index)));
  const auto read_files = [&] {
    std::vector<Task<Result<BufferList>>> reads;
    reads.reserve(readers.size());
    for (const auto& reader : readers) reads.push_back(reader->read_range(0, 30));
    for (std::size_t index = 0; const Result<BufferList>& buffers : run_task(wait_for_all(std::move(reads)))) {
      EXPECT_EQ(concatenate_buffers(require_value(buffers)).as_string_view(), contents[index++].as_string_view());
    }
  };
  const auto count_read_bytes = [&] {
    std::uint64_t byte_count = 0;
    for (const DeviceStatistics& device :
         get_chunk_server(get_layout("/b/p/d/0"), 0).get_node()->get_chunk_store().get_device_statistics()) {
      byte_count += device.client_read_bytes;
    }
    return byte_count;
  };
  const std::uint64_t initial_bytes = count_read_bytes();
  read_files();
  EXPECT_GT(count_read_bytes(), initial_bytes);
  EXPECT_LT(count_read_bytes() - initial_bytes, kFileCount * kBlockSize / 4);

  // This range lies past the end of the chunk, so the merged call is refused.
  pb::Layout layout = get_layout("/b/p/d/99");
  layout.mutable_extents(0)->set_chunk_offset(layout.extents(0).chunk_offset() + 500);
  readers.back() = client_->open_file_with_layout("/b/p/d", readers.back()->get_entry(), layout);
  read_files();
}

TEST_F(ClientRead, StalledConsumersDoNotBlockOtherReads) {
  const Buffer data = put_random_file("/b/p/d/large", 12 * kRowBytes);
  reader_.reset();
  set_memory_budget(16 * kMiB);
  const std::unique_ptr<FileReader> reader = open_file("/b/p/d/large");
  TaskGroup streams;
  for (int count = 0; count < 10; ++count) {
    streams.spawn_task([&]() -> Task<void> {
      (void)co_await reader->stream_range(0, data.size(), [&](Buffer) -> Task<Status> {
        co_await world_.get_clock().sleep_until(kNoDeadline);
        co_return Status{};
      });
    });
  }
  world_.run_for(1s);
  EXPECT_TRUE(has_contents(*reader, data.as_string_view()));
}

class ClientReadFromDisk : public ClientFixture {
 protected:
  ClientReadFromDisk() : ClientFixture({.flash_device_count = 1, .flash_size_bytes = 32 * kMiB}) {}

  void evict_flash_and_limit_disks(const Buffer& filler, std::uint64_t transfer_bytes_per_second) {
    world_.run_for(10s);
    for (int index = 0; index < 200; ++index) {
      ASSERT_TRUE(is_ok(run_task(client_->put_file(fmt::format("/b/p/other/{}", index), filler))));
    }
    world_.run_for(10s);
    SimulatedSite& site = cluster_.get_primary();
    for (std::size_t index = 0; index < site.get_server_count(); ++index) {
      SimulatedServer& server = site.get_server(index);
      server.kill_process();
      server.get_options().chunk_store.wrap_disk =
          make_disk_emulator({.transfer_bytes_per_second = transfer_bytes_per_second});
      server.start_process();
    }
    ASSERT_TRUE(cluster_.wait_until_ready(site));
  }
};

TEST_F(ClientReadFromDisk, SlowDisksOfLiveServersAreNoDataLoss) {
  const Buffer data = put_random_file("/b/p/d/f", kRowBytes);
  evict_flash_and_limit_disks(data, 20'000);
  const TimePoint start_time = get_time();
  EXPECT_TRUE(has_contents("/b/p/d/f", data));
  EXPECT_GT(get_time() - start_time, 12s);
}

TEST_F(ClientReadFromDisk, DisksSlowerThanTheOperationTimeoutAreNoDataLoss) {
  evict_flash_and_limit_disks(put_random_file("/b/p/d/f", kRowBytes), 500);
  EXPECT_TRUE(has_error(run_task(open_file("/b/p/d/f")->read_range(0, kRowBytes)), ErrorCode::kUnavailable));
}

// Only the server of the last parity chunk has slow disks, so the file itself is readable at once.
class VerificationOfSlowChunk : public ClientReadFromDisk {
 protected:
  Result<VerifyReport> verify_with_disk_rate(std::uint64_t transfer_bytes_per_second) {
    evict_flash_and_limit_disks(put_random_file("/b/p/d/f", kRowBytes), 200'000'000);
    SimulatedServer& server = get_chunk_server(get_layout("/b/p/d/f"), 5);
    server.kill_process();
    server.get_options().chunk_store.wrap_disk =
        make_disk_emulator({.transfer_bytes_per_second = transfer_bytes_per_second});
    server.start_process();
    EXPECT_TRUE(cluster_.wait_until_ready(cluster_.get_primary()));
    return run_task(open_file("/b/p/d/f")->verify_file());
  }
};

TEST_F(VerificationOfSlowChunk, WaitsForTheChunk) {
  EXPECT_EQ(require_value(verify_with_disk_rate(20'000)).damaged_cell_count, 0);
}

TEST_F(VerificationOfSlowChunk, ReportsUnavailableAfterTheOperationTimeout) {
  const Result<VerifyReport> report = verify_with_disk_rate(500);
  ASSERT_TRUE(has_error(report, ErrorCode::kUnavailable));
  EXPECT_THAT(report.get_error().message, testing::HasSubstr("chunk 5"));
}

}  // namespace
}  // namespace paldera
