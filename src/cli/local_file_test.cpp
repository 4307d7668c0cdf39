#include "cli/local_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>

#include "base/units.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

TEST(LocalSourceFile, FailsIfFileChangesDuringRead) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "source";
  const std::uint64_t size = 12 * kMiB;
  for (const std::uint64_t new_size : {size - 1, size, size + 1}) {
    std::ofstream(path) << std::string(size, 'a');
    std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) - 1h);
    const std::shared_ptr<LocalSourceFile> source = *LocalSourceFile::open_path(path);
    ASSERT_TRUE(source->read_block().is_ok());
    std::ofstream(path) << std::string(new_size, 'b');
    const Result<ContentSummary> summary = source->summarize_content();
    ASSERT_FALSE(summary.is_ok()) << new_size;
    EXPECT_THAT(summary.get_error().message, testing::HasSubstr("changed"));
  }
}

// On tmpfs, a store to a mapped page that was read first changes no time.
class MemoryFileTest : public testing::Test {
 protected:
  static constexpr std::size_t kFileBytes = 33 * kMiB;

  MemoryFileTest() { std::ofstream(path_) << std::string(kFileBytes, 'a'); }

  // The mapping outlives its descriptor.
  std::shared_ptr<volatile char> map_for_writing() const {
    const FileDescriptor file(open(path_.c_str(), O_RDWR | O_CLOEXEC));
    void* const address = mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    CHECK(address != MAP_FAILED);
    return {static_cast<char*>(address), [address](char*) { munmap(address, kFileBytes); }};
  }

  // Reads every whole block, as an upload's read-ahead does.
  std::shared_ptr<LocalSourceFile> read_whole_blocks() const {
    std::shared_ptr<LocalSourceFile> source = *LocalSourceFile::open_path(path_);
    source->detect_mapped_writes();
    while (const std::optional<std::uint64_t> offset = source->reserve_block()) {
      CHECK(source->read_reserved_block(*offset).is_ok());
    }
    return source;
  }

  const TemporaryDirectory directory_{"/dev/shm"};
  const std::filesystem::path path_ = directory_.get_path() / "source";
};

TEST_F(MemoryFileTest, ReadFailsAfterAStoreWheneverTheMappingBeginsAndEnds) {
  for (const bool is_mapped_first : {false, true}) {
    for (const bool is_still_mapped : {false, true}) {
      for (const std::size_t offset : {std::size_t{0}, 17 * kMiB, 30 * kMiB - 1}) {
        SCOPED_TRACE(
            fmt::format("is_mapped_first={} is_still_mapped={} offset={}", is_mapped_first, is_still_mapped, offset));
        std::shared_ptr<volatile char> mapping = is_mapped_first ? map_for_writing() : nullptr;
        const std::shared_ptr<LocalSourceFile> source = read_whole_blocks();
        if (!mapping) mapping = map_for_writing();
        mapping.get()[offset] = static_cast<char>(mapping.get()[offset] + 1);
        if (!is_still_mapped) mapping.reset();
        const Result<Buffer> last_block = source->read_block();
        ASSERT_FALSE(last_block.is_ok());
        EXPECT_THAT(last_block.get_error().message, testing::HasSubstr("changed"));
      }
    }
  }
}

TEST_F(MemoryFileTest, ReadSucceedsBesideAWriterThatChangesNothing) {
  const std::shared_ptr<LocalSourceFile> source = read_whole_blocks();
  const std::shared_ptr<volatile char> mapping = map_for_writing();
  EXPECT_TRUE(source->read_block().is_ok());
  EXPECT_TRUE(source->is_at_end());
}

TEST_F(MemoryFileTest, WatchIgnoresReadersAndRemembersAWriter) {
  const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  const WriterWatch watch(file.get());
  EXPECT_EQ(std::ifstream(path_).get(), 'a');
  EXPECT_TRUE(watch.has_had_no_writer());
  map_for_writing().reset();
  EXPECT_FALSE(watch.has_had_no_writer());
}

TEST(WriterWatch, ProvesNothingForAMemfd) {
  const FileDescriptor writer(memfd_create("source", MFD_CLOEXEC));
  const FileDescriptor reader(open(fmt::format("/proc/self/fd/{}", writer.get()).c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(reader.is_open());
  EXPECT_FALSE(WriterWatch(reader.get()).has_had_no_writer());
}

}  // namespace
}  // namespace paldera
