#include <set>

#include "simulation/client_fixture.h"

namespace paldera {
namespace {

using ClientWrite = ClientFixture;

TEST_F(ClientWrite, StoresFilesOfEverySizeAroundARow) {
  for (const std::uint64_t size :
       {0UL, 1UL, 2UL, 4UL, 4097UL, kRowBytes - 1, kRowBytes, kRowBytes + 1, 30 * kRowBytes + 7}) {
    const std::string path = fmt::format("/b/p/d/{}", size);
    const Buffer data = put_random_file(path, size);
    EXPECT_EQ(open_file(path)->get_entry().checksum(), compute_checksum(data));
    EXPECT_TRUE(has_contents(path, data));
  }
}

TEST_F(ClientWrite, AcceptsOnlyIdenticalBytesForAClosedFile) {
  const Buffer data = put_random_file("/b/p/d/f", 1000);
  EXPECT_EQ(require_value(run_task(client_->put_file("/b/p/d/f", data))).sequence(), 1);
  EXPECT_TRUE(has_error(run_task(client_->put_file("/b/p/d/f", generate_data(1000))), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_contents("/b/p/d/f", data));
}

TEST_F(ClientWrite, ConcurrentSmallFilesShareOneSegment) {
  std::vector<Task<Result<pb::Entry>>> puts;
  BufferList contents;
  for (int index = 0; index < 500; ++index) {
    puts.push_back(client_->put_file(fmt::format("/b/p/d/{}", index), contents.emplace_back(generate_data(2048))));
  }
  const TimePoint start_time = get_time();
  for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(puts)))) ASSERT_TRUE(is_ok(entry));
  EXPECT_LT(get_time() - start_time, 100ms);
  std::set<std::uint64_t> segment_ids;
  for (int index = 0; index < 500; index += 7) {
    segment_ids.insert(get_layout(fmt::format("/b/p/d/{}", index)).extents(0).segment_id());
    EXPECT_TRUE(has_contents(fmt::format("/b/p/d/{}", index), contents[index]));
  }
  EXPECT_EQ(segment_ids.size(), 1);
}

TEST_F(ClientWrite, AReleasedSegmentPassesToTheNextClient) {
  put_random_file("/b/p/d/first", 1000);
  run_task(client_->release_segments());
  client_ = cluster_.connect_client(cluster_.get_primary());
  const Buffer data = put_random_file("/b/p/d/second", 1000);
  EXPECT_EQ(get_layout("/b/p/d/first").extents(0).segment_id(), get_layout("/b/p/d/second").extents(0).segment_id());
  EXPECT_TRUE(has_contents("/b/p/d/second", data));
}

TEST_F(ClientWrite, ManyOpenFilesProgressWithinASmallBudget) {
  set_memory_budget(2 * kMiB);
  constexpr std::size_t kPieceBytes = 300'000;
  const Buffer data = generate_data(3 * kPieceBytes);
  std::vector<std::unique_ptr<FileWriter>> writers;
  for (int index = 0; index < 20; ++index) writers.push_back(create_file(fmt::format("/b/p/d/{}", index)));
  for (std::size_t offset = 0; offset < data.size(); offset += kPieceBytes) {
    std::vector<Task<Status>> writes;
    for (const auto& writer : writers) writes.push_back(writer->append_data(data.get_slice(offset, kPieceBytes)));
    for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(status));
  }
  for (const auto& writer : writers)
    EXPECT_TRUE(has_contents(require_value(run_task(writer->close_file())).path(), data));
}

TEST_F(ClientWrite, ASparseFileOfTheMaximumSizeStoresOnlyItsRows) {
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/f");
  const Buffer tail = Buffer::copy_from("tail");
  EXPECT_TRUE(has_error(run_task(writer->write_data(kMaxFileBytes - 3, tail)), ErrorCode::kLimitExceeded));
  ASSERT_TRUE(is_ok(run_task(writer->write_data(kMaxFileBytes - 4, tail))));
  const pb::Entry entry = require_value(run_task(writer->close_file()));
  EXPECT_EQ(entry.checksum(), compute_checksum(tail, extend_checksum_with_zeros(0, kMaxFileBytes - 4)));
  const BufferList read = require_value(run_task(open_file("/b/p/d/f")->read_range(kMaxFileBytes - 6, 100)));
  EXPECT_EQ(concatenate_buffers(read).as_string_view(), std::string_view("\0\0tail", 6));
}

TEST_F(ClientWrite, AnIdleWriterKeepsItsDraft) {
  const Buffer data = generate_data(2 * kRowBytes + 5);
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/f");
  ASSERT_TRUE(is_ok(run_task(writer->append_data(data))));
  world_.run_for(100s);
  EXPECT_TRUE(has_error(run_task(client_->look_up_entry("/b/p/d/f")), ErrorCode::kNotFound));
  ASSERT_TRUE(is_ok(writer->set_path("/b/p/d/renamed")));
  EXPECT_TRUE(has_error(writer->set_path("/b/p/other/f"), ErrorCode::kCrossDataset));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_TRUE(has_contents("/b/p/d/renamed", data));
}

TEST_F(ClientWrite, OnlyAnAcknowledgedDraftOutlivesItsWriter) {
  const Buffer data = generate_data(kRowBytes + 5);
  for (const std::string name : {"abandoned", "discarded", "saved"}) {
    const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/" + name);
    ASSERT_TRUE(is_ok(run_task(writer->append_data(data))));
    world_.run_for(1s);
    if (name != "abandoned") ASSERT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
    if (name == "discarded") ASSERT_TRUE(is_ok(run_task(writer->discard_file())));
  }
  world_.run_for(100s);
  const auto listing = require_value(run_task(client_->list_directory({.path = "/b/p/d/.recovered"})));
  ASSERT_EQ(listing.entries_size(), 1);
  EXPECT_THAT(listing.entries(0).path(), testing::HasSubstr("saved"));
  EXPECT_TRUE(has_contents(listing.entries(0).path(), data));
}

// The client is suspended between its appends and its commit for longer than the shard keeps a segment open.
TEST_F(ClientWrite, RowsInASegmentSealedBeforeTheCommitAreRewritten) {
  const Buffer data = generate_data(kRowBytes);
  std::uint64_t durable_bytes = 0;
  const auto writer = require_value(
      run_task(client_->create_file("/b/p/d/f", {.on_progress = [&](std::uint64_t size) { durable_bytes += size; }})));
  ASSERT_TRUE(is_ok(run_task(writer->append_data(data))));
  ASSERT_TRUE(world_.run_until([&] { return durable_bytes > 0; }));
  world_.get_host("client").get_clock().set_paused(true);
  world_.run_for(40s);
  world_.get_host("client").get_clock().set_paused(false);
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_EQ(durable_bytes, data.size());
  EXPECT_TRUE(has_contents("/b/p/d/f", data));
}

TEST_F(ClientWrite, AnUnreachableSiteFailsTheFilePermanently) {
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/f");
  world_.get_network().set_isolated("client", true);
  ASSERT_TRUE(is_ok(run_task(writer->append_data(generate_data(10)))));
  const TimePoint start_time = get_time();
  const Result<pb::Entry> entry = run_task(writer->close_file());
  ASSERT_FALSE(entry.is_ok());
  EXPECT_LT(get_time() - start_time, 70s);
  EXPECT_THAT(entry.get_error().message, testing::HasSubstr("/b/p/d/f"));
  world_.get_network().heal_partitions();
  EXPECT_TRUE(has_error(run_task(writer->append_data(generate_data(10))), entry.get_error().code));
}

TEST_F(ClientWrite, OverwritingACommittedRowRetriesUntilAnOutageEnds) {
  const Buffer data = generate_data(1000);
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/f");
  ASSERT_TRUE(is_ok(run_task(writer->append_data(Buffer::copy_from(data)))));
  ASSERT_TRUE(is_ok(run_task(writer->save_draft(pb::DRAFT_KIND_UPLOAD))));
  ASSERT_TRUE(is_ok(run_task(writer->read_data(0, 1))));
  world_.get_network().set_isolated("client", true);
  world_.get_clock().start_timer(get_time() + 30s, [&] { world_.get_network().heal_partitions(); });
  ASSERT_TRUE(is_ok(run_task(writer->write_data(10, Buffer::allocate_zeroed(5)))));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  std::fill_n(data.data() + 10, 5, 0);
  EXPECT_TRUE(has_contents("/b/p/d/f", data));
}

TEST_F(ClientWrite, TooFewServersFailTheFile) {
  put_random_file("/b/p/d/first", 10);
  for (const std::uint32_t server_id : {1, 2, 3}) get_server(server_id).kill_process();
  const TimePoint start_time = get_time();
  EXPECT_TRUE(has_error(run_task(client_->put_file("/b/p/d/f", generate_data(10))), ErrorCode::kUnavailable));
  EXPECT_LT(get_time() - start_time, 70s);
}

TEST_F(ClientWrite, ALayoutOfManyPagesIsReadInAnyOrder) {
  constexpr std::uint64_t kRowCount = 5000;
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/f");
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    ASSERT_TRUE(is_ok(run_task(writer->write_data(index * kRowBytes, Buffer::copy_from(fmt::format("{:04}", index))))));
  }
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  ASSERT_LT(get_layout("/b/p/d/f").extents_size(), kRowCount);
  const std::unique_ptr<FileReader> reader = open_file("/b/p/d/f");
  for (int count = 0; count < 50; ++count) {
    const std::uint64_t index = 1 + world_.get_random().generate_below(kRowCount - 1);
    const BufferList read = require_value(run_task(reader->read_range(index * kRowBytes - 1, 5)));
    EXPECT_EQ(concatenate_buffers(read).as_string_view(), fmt::format("{}{:04}", '\0', index));
  }
}

// The parameter is the index of the chunk whose server fails; some of these servers also lead the shard.
class ClientWriteFault : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  // Returns the longest time that one file took.
  Duration write_through_fault(const std::function<void(SimulatedServer&)>& inject_fault) {
    put_random_file("/b/p/d/first", 1000);
    inject_fault(get_chunk_server(get_layout("/b/p/d/first"), GetParam()));
    Duration longest_duration{};
    BufferList contents;
    for (int index = 0; index < 8; ++index) {
      const TimePoint start_time = get_time();
      contents.push_back(put_random_file(fmt::format("/b/p/d/{}", index), kRowBytes + 1000));
      longest_duration = std::max(longest_duration, get_time() - start_time);
    }
    for (int index = 0; index < 8; ++index) EXPECT_TRUE(has_contents(fmt::format("/b/p/d/{}", index), contents[index]));
    return longest_duration;
  }
};

TEST_P(ClientWriteFault, APausedServerStallsWritesForUnderASecond) {
  EXPECT_LT(write_through_fault([](SimulatedServer& server) { server.set_paused(true); }), 1s);
}

TEST_P(ClientWriteFault, AKilledServerStallsWritesForUnderASecond) {
  EXPECT_LT(write_through_fault([](SimulatedServer& server) { server.kill_process(); }), 1s);
}

INSTANTIATE_TEST_SUITE_P(Chunks, ClientWriteFault, testing::Range(0, 6));

TEST_F(ClientWrite, ASlowDeviceIsWrittenAround) {
  put_random_file("/b/p/d/first", 1000);
  SimulatedServer& server = get_chunk_server(get_layout("/b/p/d/first"), 0);
  for (const std::size_t index : {0, 1}) server.get_flash(index).latency = 3s;
  const TimePoint start_time = get_time();
  for (int index = 0; index < 8; ++index) put_random_file(fmt::format("/b/p/d/{}", index), kRowBytes);
  EXPECT_LT(get_time() - start_time, 2s);
}

// A base class, because the links must outlive the cluster.
struct SlowUplink {
  SimulatedLink forward{.bytes_per_second = 1'500'000};
  SimulatedLink backward;
};

class ClientSlowWrite : protected SlowUplink, public ClientFixture {};

TEST_F(ClientSlowWrite, UniformlySlowServersCauseNoRewrite) {
  put_random_file("/b/p/d/first", 1000);
  for (const pb::ServerInfo& server : client_->get_view().get_map().servers()) {
    world_.get_network().route_address(server.address(), forward, backward);
  }
  // Only new connections use the link.
  client_ = cluster_.connect_client(cluster_.get_primary());
  const Buffer data = put_random_file("/b/p/d/f", 4 * kRowBytes);
  EXPECT_LT(forward.transferred_bytes, 2 * data.size() * 11 / 10);
}

struct UplinkLoad {
  std::uint64_t bytes_per_second;
  int client_count;  // As the threads of a mount.
  int dataset_count;
  int row_count;  // Of each of the 8 files.
};

class ClientSlowUplink : protected SlowUplink, public ClientFixture, public testing::WithParamInterface<UplinkLoad> {
 protected:
  ClientSlowUplink()
      : ClientFixture({.flash_size_bytes = 256 * kMiB, .adjust_settings = [](pb::SiteSettings& settings) {
                         settings.set_chunk_size_bytes(16 * kMiB);
                       }}) {}
};

TEST_P(ClientSlowUplink, ConcurrentFilesAreSavedAtTheRateOfTheLink) {
  constexpr int kFileCount = 8;
  const UplinkLoad load = GetParam();
  forward.bytes_per_second = load.bytes_per_second;
  for (const pb::ServerInfo& server : client_->get_view().get_map().servers()) {
    world_.get_network().route_address(server.address(), forward, backward, "detector");
  }
  std::vector<std::unique_ptr<Client>> clients;
  while (std::ssize(clients) < load.client_count) {
    clients.push_back(cluster_.connect_client(cluster_.get_primary(), "detector"));
  }
  const Buffer data = generate_data(load.row_count * kRowBytes);
  const auto get_path = [&](int index) { return fmt::format("/b/p/d{}/{}", index % load.dataset_count, index); };
  std::vector<Task<Result<pb::Entry>>> writes;
  for (int index = 0; index < kFileCount; ++index) {
    writes.push_back(clients[index % load.client_count]->put_file(get_path(index), data));
  }
  const TimePoint start_time = get_time();
  for (const Result<pb::Entry>& entry : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(entry));
  const std::uint64_t cell_bytes = 2 * kFileCount * data.size();
  EXPECT_LT(forward.transferred_bytes, cell_bytes * 12 / 10);
  EXPECT_LT(to_seconds(get_time() - start_time),
            1.2 * static_cast<double>(cell_bytes) / static_cast<double>(load.bytes_per_second));
  EXPECT_TRUE(has_contents(get_path(kFileCount - 1), data));
}

INSTANTIATE_TEST_SUITE_P(Loads, ClientSlowUplink,
                         testing::Values(UplinkLoad{3'200'000, 1, 1, 8}, UplinkLoad{3'200'000, 4, 1, 8},
                                         UplinkLoad{1'000'000, 1, 8, 4}, UplinkLoad{1'600'000, 8, 8, 6},
                                         UplinkLoad{200'000, 1, 8, 3}));

class ClientWriteModel : public ClientFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::uint64_t kMaxSize = 600'000;

  // Rows of 48 KiB, and memory for few of them.
  ClientWriteModel()
      : ClientFixture({.seed = GetParam(), .adjust_settings = [](pb::SiteSettings& settings) {
                         settings.set_chunk_size_bytes(64 * kKiB);
                       }}) {
    set_memory_budget(256 * kKiB << GetParam() % 4);
  }

  void apply_random_operation(FileWriter& writer, std::string& expected) {
    Random& random = world_.get_random();
    const std::uint64_t offset =
        random.generate_below(3) == 0 ? expected.size() % kMaxSize : random.generate_below(kMaxSize);
    const std::size_t size = random.generate_below(std::size_t{2} << random.generate_below(18));
    const std::uint64_t choice = random.generate_below(100);
    if (choice < 60) {
      const Buffer data = generate_data(size + 1);
      ASSERT_TRUE(is_ok(run_task(writer.write_data(offset, data))));
      expected.resize(std::max(expected.size(), offset + data.size()));
      expected.replace(offset, data.size(), data.as_string_view());
    } else if (choice < 80) {
      const Buffer data = require_value(run_task(writer.read_data(offset, size)));
      ASSERT_TRUE(data.as_string_view() == expected.substr(std::min(offset, expected.size()), size));
    } else if (choice < 88) {
      expected.resize(choice % 2 == 0 ? offset : round_down(offset, 48 * kKiB));
      ASSERT_TRUE(is_ok(run_task(writer.truncate_file(expected.size()))));
    } else if (choice < 92) {
      const SavedDraft draft = require_value(run_task(writer.save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)));
      ASSERT_EQ(draft.checksum, compute_checksum(as_byte_span(expected)));
    } else if (choice < 99) {
      world_.run_for(Duration(random.generate_below(Duration(200ms).count())));
    } else {
      restart_other_server();
    }
    ASSERT_EQ(writer.get_size(), expected.size());
  }

  // Restarts the server that failed last, and fails another.
  void restart_other_server() {
    get_server(failed_server_id_).set_paused(false);
    get_server(failed_server_id_).start_process();
    failed_server_id_ = 1 + world_.get_random().generate_below(8);
    if (failed_server_id_ % 2 == 0) return get_server(failed_server_id_).kill_process();
    get_server(failed_server_id_).set_paused(true);
  }

  std::uint32_t failed_server_id_ = 1;
};

TEST_P(ClientWriteModel, RandomOperationsMatchAString) {
  const std::array writers{create_file("/b/p/d/0"), create_file("/b/p/d/1")};
  std::array<std::string, 2> expected;
  for (int step = 0; step < 400; ++step) {
    ASSERT_NO_FATAL_FAILURE(apply_random_operation(*writers[step % 2], expected[step % 2])) << "step " << step;
  }
  for (std::size_t index = 0; index < writers.size(); ++index) {
    const pb::Entry entry = require_value(run_task(writers[index]->close_file()));
    EXPECT_EQ(entry.checksum(), compute_checksum(as_byte_span(expected[index])));
    EXPECT_TRUE(has_contents(*open_file(entry.path()), expected[index]));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClientWriteModel, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace paldera
