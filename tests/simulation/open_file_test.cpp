// What happens to the bytes of a file that is open when its writer disappears or its dataset is finished.
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

class OpenFile : public ClientFixture {
 protected:
  std::unique_ptr<FileWriter> create_saved_file(const std::string& path) {
    std::unique_ptr<FileWriter> writer = create_file(path);
    writer->keep_draft_current([] {});
    return writer;
  }
  void write_random_bytes(FileWriter& writer, std::string& expected, std::size_t offset, std::size_t size) {
    const Buffer data = generate_data(size);
    expected.resize(std::max(expected.size(), offset + size));
    expected.replace(offset, size, data.as_string_view());
    ASSERT_TRUE(is_ok(run_task(writer.write_data(offset, data))));
  }
  // Appends, overwrites and truncations, at intervals around the delay of a save.
  void change_randomly(FileWriter& writer, std::string& expected) {
    Random& random = world_.get_random();
    for (int step = 0; step < 40; ++step) {
      const std::uint64_t choice = random.generate_below(10);
      const std::size_t offset = choice < 5 ? expected.size() : random.generate_below(expected.size() + 5000);
      if (choice == 9) {
        expected.resize(offset);
        ASSERT_TRUE(is_ok(run_task(writer.truncate_file(offset))));
      } else {
        write_random_bytes(writer, expected, offset, 1 + random.generate_below(step % 4 == 0 ? kRowBytes : 9000));
      }
      world_.run_for(std::chrono::milliseconds(random.generate_below(900)));
    }
  }
};

TEST_F(OpenFile, EveryChangeIsDurableAfterOneSecondAndTheFileCanStillBeClosed) {
  std::map<std::string, std::string> contents;
  for (int index = 0; index < 12; ++index) {
    const std::unique_ptr<FileWriter> writer = create_saved_file(fmt::format("/b/p/d/{}", index));
    const bool is_closed = index % 3 == 0;
    change_randomly(*writer, contents[fmt::format("/b/p/d/{}{}", is_closed ? "" : ".recovered/", index)]);
    if (is_closed) {
      ASSERT_TRUE(is_ok(run_task(writer->close_file())));
    } else {
      world_.run_for(1s);
    }
  }
  world_.run_for(70s);
  for (const auto& [path, content] : contents) EXPECT_TRUE(has_contents(path, Buffer::copy_from(content)));
}

TEST_F(OpenFile, AStreamIsStoredOnceAndASlowFileOnlyAFewTimes) {
  // The cells of the last row follow everything that was stored before it.
  const auto measure_stored_bytes = [&](const std::string& path, std::size_t write_bytes, int write_count) {
    std::string expected;
    const std::unique_ptr<FileWriter> writer = create_saved_file(path);
    for (int index = 0; index < write_count; ++index) {
      write_random_bytes(*writer, expected, expected.size(), write_bytes);
      world_.run_for(100ms);
    }
    EXPECT_TRUE(is_ok(run_task(writer->close_file())));
    EXPECT_TRUE(has_contents(path, Buffer::copy_from(expected)));
    const pb::Layout layout = get_layout(path);
    EXPECT_EQ(layout.segments_size(), 1);
    return 3 * (layout.extents().rbegin()->chunk_offset() + layout.extents().rbegin()->cell_size());
  };
  EXPECT_EQ(measure_stored_bytes("/b/p/stream/f", kRowBytes / 4, 12), 3 * kRowBytes);
  const std::uint64_t stored_bytes = measure_stored_bytes("/b/p/slow/f", 500, 400);
  EXPECT_GT(stored_bytes, 2 * 200'000);
  EXPECT_LT(stored_bytes, 6 * 200'000);
}

struct ServerLinks {
  SimulatedLink to_servers;
  SimulatedLink from_servers;
};

class ScatteredOverwrites : protected ServerLinks, public OpenFile {
 protected:
  static constexpr std::size_t kFileBytes = 40 * kRowBytes;

  ScatteredOverwrites() {
    for (const pb::ServerInfo& server : client_->get_view().get_map().servers()) {
      world_.get_network().route_address(server.address(), to_servers, from_servers);
    }
    set_memory_budget(16 * kMiB);
    writer_ = create_saved_file("/b/p/d/f");
    write_random_bytes(*writer_, expected_, 0, kFileBytes);
    world_.run_for(1s);
  }
  // Returns the duration of the slowest write.
  Duration overwrite_blocks(int write_count) {
    Duration max_duration{};
    for (int index = 0; index < write_count; ++index) {
      const TimePoint start_time = get_time();
      write_random_bytes(*writer_, expected_, world_.get_random().generate_below(kFileBytes - 4096), 4096);
      max_duration = std::max(max_duration, get_time() - start_time);
    }
    return max_duration;
  }

  std::unique_ptr<FileWriter> writer_;
  std::string expected_;
};

TEST_F(ScatteredOverwrites, StoreEachRowOnceMoreAndThenOnlyTiles) {
  constexpr int kWriteCount = 1000;
  to_servers.transferred_bytes = 0;
  EXPECT_LT(overwrite_blocks(kWriteCount), 90ms);
  EXPECT_EQ(require_value(run_task(writer_->close_file())).checksum(), compute_checksum(as_byte_span(expected_)));
  EXPECT_TRUE(has_contents("/b/p/d/f", Buffer::copy_from(expected_)));
  // A twelfth of a row for each write, with as much parity as data.
  EXPECT_LT(to_servers.transferred_bytes, 2 * kWriteCount * kRowBytes / 12);
}

TEST_F(ScatteredOverwrites, ACloseIncludesTheTilesInFlight) {
  // The first rows stay in memory, and the later ones become tiles.
  for (std::size_t index = 0; index < 10; ++index) write_random_bytes(*writer_, expected_, index * kRowBytes + 5, 9);
  // Afterwards no row is in memory, so the close has nothing else to wait for.
  ASSERT_TRUE(is_ok(run_task(writer_->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED))));
  write_random_bytes(*writer_, expected_, 9 * kRowBytes + 50, 9);
  ASSERT_TRUE(is_ok(run_task(writer_->close_file())));
  EXPECT_TRUE(has_contents("/b/p/d/f", Buffer::copy_from(expected_)));
}

TEST_F(ScatteredOverwrites, AreDurableAfterOneSecond) {
  overwrite_blocks(150);
  world_.run_for(1s);
  writer_.reset();
  world_.run_for(70s);
  EXPECT_TRUE(has_contents("/b/p/d/.recovered/f", Buffer::copy_from(expected_)));
}

TEST_F(OpenFile, SyncedLineOfALogStoresFewBytes) {
  std::string expected;
  const std::unique_ptr<FileWriter> writer = create_saved_file("/b/p/d/log");
  write_random_bytes(*writer, expected, 0, kRowBytes / 2);
  for (int index = 0; index < 50; ++index) {
    write_random_bytes(*writer, expected, expected.size(), 100);
    const SavedDraft draft = require_value(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)));
    ASSERT_EQ(draft.checksum, compute_checksum(as_byte_span(expected)));
  }
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_TRUE(has_contents("/b/p/d/log", Buffer::copy_from(expected)));
  const pb::Layout layout = get_layout("/b/p/d/log");
  ASSERT_EQ(layout.segments_size(), 1);
  EXPECT_EQ(layout.extents(0).length(), kRowBytes / 2 + 100);  // From the first save.
  EXPECT_LT(3 * layout.extents().rbegin()->chunk_offset(), 2 * kRowBytes);
}

TEST_F(OpenFile, EverySyncIsDurableAmongRandomChangesAndEvictions) {
  set_memory_budget(4 * kRowBytes);
  Random& random = world_.get_random();
  std::map<std::string, std::string> contents;
  std::map<std::string, std::unique_ptr<FileWriter>> writers;
  for (const std::string name : {"a", "b", "c", "d", "e", "f"}) writers[name] = create_saved_file("/b/p/d/" + name);
  for (int step = 0; step < 400; ++step) {
    const auto& [name, writer] = *std::next(writers.begin(), static_cast<int>(random.generate_below(writers.size())));
    std::string& expected = contents[name];
    const std::uint64_t choice = random.generate_below(20);
    const std::size_t offset = choice < 15 ? expected.size() : random.generate_below(expected.size() + 1);
    if (choice == 19) {
      expected.resize(offset);
      ASSERT_TRUE(is_ok(run_task(writer->truncate_file(offset))));
    } else {
      write_random_bytes(*writer, expected, offset, 1 + random.generate_below(choice == 0 ? kRowBytes : 9000));
    }
    if (step % 4 == 0) world_.run_for(std::chrono::milliseconds(random.generate_below(900)));
    if (step % 3 == 0) continue;
    const SavedDraft draft = require_value(run_task(writer->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED)));
    ASSERT_EQ(draft.checksum, compute_checksum(as_byte_span(expected)));
    ASSERT_TRUE(has_contents(*client_->open_draft("/b/p/d/" + name, draft.draft_id), expected, 0, expected.size()));
  }
  for (const auto& [name, writer] : writers) {
    ASSERT_TRUE(is_ok(run_task(writer->close_file())));
    EXPECT_TRUE(has_contents("/b/p/d/" + name, Buffer::copy_from(contents[name])));
  }
}

TEST_F(OpenFile, FinishIsRefusedWhileAFileHasAnAcknowledgedDraft) {
  const std::unique_ptr<FileWriter> writer = create_saved_file("/b/p/d/f");
  ASSERT_TRUE(is_ok(run_task(writer->append_data(generate_data(100)))));
  world_.run_for(1s);
  EXPECT_TRUE(has_error(run_task(client_->finish_dataset("/b/p/d", false)), ErrorCode::kNotEmpty));
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  EXPECT_TRUE(is_ok(run_task(client_->finish_dataset("/b/p/d", false))));
}

TEST_F(OpenFile, OnlyAFileThatWasOpenAtFinishIsRecoveredByItsClose) {
  put_random_file("/b/p/d/first", 1);
  const Buffer data = generate_data(kRowBytes + 5);
  const std::unique_ptr<FileWriter> writer = create_file("/b/p/d/open");
  ASSERT_TRUE(is_ok(run_task(client_->finish_dataset("/b/p/d", false))));
  world_.run_for(1s);
  const std::unique_ptr<FileWriter> late_writer = create_file("/b/p/d/late");
  for (FileWriter* file : {late_writer.get(), writer.get()}) {
    ASSERT_TRUE(is_ok(run_task(file->append_data(data))));
    EXPECT_TRUE(has_error(run_task(file->close_file()), ErrorCode::kDatasetFinished));
  }
  EXPECT_TRUE(has_contents("/b/p/d/.recovered/open", data));
  EXPECT_TRUE(has_error(run_task(client_->look_up_entry("/b/p/d/.recovered/late")), ErrorCode::kNotFound));
}

using EntryTimes = ClientFixture;

TEST_F(EntryTimes, EveryDirectoryKeepsTheTimeOfItsLastChange) {
  std::map<std::string, std::int64_t> expected_times;
  for (int index = 0; index < 100; ++index) {
    const std::string directory = fmt::format("/b/p/d/{}", index % 40);
    const auto entry = run_task(client_->put_file(fmt::format("{}/{}", directory, index), {}));
    expected_times[directory] = require_value(entry).creation_unix_ns();
  }
  const pb::Entry renamed = require_value(run_task(client_->rename_entry("/b/p/d/0/0", "/b/p/d/1/0")));
  EXPECT_GT(renamed.change_unix_ns(), expected_times["/b/p/d/0"]);
  expected_times["/b/p/d/0"] = expected_times["/b/p/d/1"] = renamed.change_unix_ns();
  for (const auto& [directory, time_unix_ns] : expected_times) {
    EXPECT_EQ(require_value(run_task(client_->look_up_entry(directory))).content_change_unix_ns(), time_unix_ns);
  }
}

TEST_F(EntryTimes, TheInodeNumberOfAFileSurvivesItsRename) {
  ASSERT_TRUE(is_ok(run_task(client_->put_file("/b/p/d/f", {}, {.inode_number = 77}))));
  EXPECT_EQ(require_value(run_task(client_->rename_entry("/b/p/d/f", "/b/p/d/g"))).inode_number(), 77);
}

}  // namespace
}  // namespace paldera
