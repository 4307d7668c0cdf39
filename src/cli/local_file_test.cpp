#include "cli/local_file.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace paldera
