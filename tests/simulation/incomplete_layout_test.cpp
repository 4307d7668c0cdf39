#include "simulation/client_fixture.h"

namespace paldera {
namespace {

constexpr const char* kDataset = "/b/p/d";
constexpr const char* kPath = "/b/p/d/f";

class IncompleteLayout : public ClientFixture {
 protected:
  // Stores `data_` without the row `missing_index`, as a shard that has lost that row's extent presents it.
  SavedDraft save_incomplete_draft(const std::string& path, std::uint64_t missing_index) {
    const std::unique_ptr<FileWriter> writer = create_file(path);
    for (std::uint64_t index = 0; index < kRowCount; ++index) {
      if (index == missing_index) continue;
      EXPECT_TRUE(
          is_ok(run_task(writer->write_data(index * kRowBytes, data_.get_slice(index * kRowBytes, kRowBytes)))));
    }
    EXPECT_TRUE(is_ok(run_task(writer->truncate_file(data_.size()))));
    return require_value(run_task(writer->save_draft(pb::DRAFT_KIND_UPLOAD)));
  }

  void publish_incomplete_file(const std::string& path, std::uint64_t missing_index) {
    pb::Mutation mutation;
    pb::WriteFile& write = *mutation.mutable_write_file();
    write.set_path(path);
    write.set_draft_id(save_incomplete_draft(path, missing_index).draft_id);
    write.set_size(data_.size());
    write.set_checksum(compute_checksum(data_));
    write.set_publishes(true);
    ASSERT_TRUE(is_ok(run_task(client_->apply_mutation(mutation))));
  }

  static constexpr std::uint64_t kRowCount = 3;
  Buffer data_ = generate_data(kRowCount * kRowBytes);
};

TEST_F(IncompleteLayout, ARangeWithoutItsExtentIsAnError) {
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    const std::string path = fmt::format("{}{}", kPath, index);
    publish_incomplete_file(path, index);
    EXPECT_TRUE(
        has_error(run_task(open_file(path)->read_range(index * kRowBytes + 10, 100)), ErrorCode::kChecksumMismatch));
    EXPECT_TRUE(has_contents(*open_file(path), data_.as_string_view(), (index + 1) % kRowCount * kRowBytes, 100));
  }
}

TEST_F(IncompleteLayout, AStreamDeliversNoZerosBeforeItFails) {
  publish_incomplete_file(kPath, 1);
  std::string delivered;
  const Status status = run_task(open_file(kPath)->stream_range(0, data_.size(), [&](Buffer buffer) -> Task<Status> {
    delivered += buffer.as_string_view();
    co_return Status{};
  }));
  EXPECT_TRUE(has_error(status, ErrorCode::kChecksumMismatch));
  EXPECT_TRUE(data_.as_string_view().starts_with(delivered));
}

TEST_F(IncompleteLayout, AnIncompleteFirstPageIsFetchedAgain) {
  ASSERT_TRUE(is_ok(run_task(client_->put_file(kPath, data_))));
  pb::Layout layout = get_layout(kPath);
  layout.mutable_extents()->DeleteSubrange(1, 1);
  const auto reader = client_->open_file_with_layout(kDataset, open_file(kPath)->get_entry(), layout);
  EXPECT_TRUE(has_contents(*reader, data_.as_string_view(), kRowBytes + 10, 100));
}

TEST_F(IncompleteLayout, ADraftWithoutItsExtentIsAnError) {
  const auto reader = client_->open_draft(kPath, save_incomplete_draft(kPath, 1).draft_id);
  EXPECT_TRUE(has_contents(*reader, data_.as_string_view(), 0, 100));
  EXPECT_TRUE(has_error(run_task(reader->read_range(kRowBytes, 100)), ErrorCode::kChecksumMismatch));
}

TEST_F(IncompleteLayout, TheHolesOfAFileWithSeveralLayoutPagesAreServed) {
  constexpr std::uint64_t kExtentCount = 1200;
  const std::unique_ptr<FileWriter> writer = create_file(kPath);
  for (std::uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_TRUE(is_ok(run_task(writer->write_data(index * kRowBytes, Buffer::copy_from("row")))));
  }
  ASSERT_TRUE(is_ok(run_task(writer->close_file())));
  const std::unique_ptr<FileReader> reader = open_file(kPath);
  for (const std::uint64_t index : {700, 1, 512, 1199}) {
    const BufferList buffers = require_value(run_task(reader->read_range(index * kRowBytes - 2, 5)));
    EXPECT_EQ(concatenate_buffers(buffers).as_string_view(), std::string_view("\0\0row", 5));
  }
}

}  // namespace
}  // namespace paldera
