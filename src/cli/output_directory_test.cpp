#include "cli/output_directory.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "cli/mirror_changes.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

namespace fs = std::filesystem;

class OutputDirectoryTest : public testing::Test {
 protected:
  OutputDirectoryTest() { fs::create_directory(outside_path_); }

  Status write_file(const std::string& path, std::string_view text) const {
    ASSIGN_OR_RETURN(const auto file, directory_.create_file(path));
    RETURN_IF_ERROR(file->append_data({Buffer::copy_from(text)}));
    return file->publish_file({});
  }

  bool has_text(const std::string& path, std::string_view text) const {
    return directory_.has_content(path, {text.size(), compute_checksum(as_byte_span(text))});
  }

  TemporaryDirectory temporary_;
  fs::path root_path_ = temporary_.get_path() / "root";
  fs::path outside_path_ = temporary_.get_path() / "outside";
  OutputDirectory directory_ = *OutputDirectory::open_root(root_path_, true);
};

TEST_F(OutputDirectoryTest, KeepsOldFileUntilNewOneIsPublished) {
  ASSERT_TRUE(write_file("a/file", "old").is_ok());
  ASSERT_TRUE((*directory_.create_file("a/file"))->append_data({Buffer::copy_from("new")}).is_ok());
  EXPECT_TRUE(has_text("a/file", "old"));
  ASSERT_TRUE(write_file("a/file", "new").is_ok());
  EXPECT_TRUE(has_text("a/file", "new"));
  EXPECT_FALSE(has_text("a/file", "old"));
  EXPECT_EQ(std::distance(fs::directory_iterator(root_path_ / "a"), {}), 1);
}

// Every later close() of the calling thread fails with EDQUOT.
bool inject_close_errors() {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDQUOT),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST_F(OutputDirectoryTest, ReportsFailedCloseOfNewAndReplacingFile) {
  for (int version = 1; version <= 2; ++version) {
    const auto file = *directory_.create_file("file");
    std::thread([&] {
      ASSERT_TRUE(inject_close_errors());
      EXPECT_TRUE(file->publish_file({}).has_error(ErrorCode::kIoError)) << version;
    }).join();
  }
}

TEST_F(OutputDirectoryTest, WritesNothingOutsideRoot) {
  ASSERT_TRUE(directory_.make_symlink("link", outside_path_, {}).is_ok());
  ASSERT_TRUE(write_file("file", "text").is_ok());
  for (const std::string& path : {std::string("link/x"), std::string("../outside/x"), (outside_path_ / "x").string()}) {
    EXPECT_FALSE(write_file(path, "text").is_ok()) << path;
    EXPECT_FALSE(directory_.make_directory(path).is_ok()) << path;
    EXPECT_FALSE(directory_.make_symlink(path, "target", {}).is_ok()) << path;
    EXPECT_FALSE(directory_.rename_entry("file", path).is_ok()) << path;
  }
  EXPECT_FALSE(directory_.make_directory("link").is_ok());
  EXPECT_TRUE(fs::is_empty(outside_path_));
}

TEST_F(OutputDirectoryTest, LeavesTargetOfSymlinkUnchanged) {
  const fs::path target = outside_path_ / "target";
  std::ofstream(target) << "outside";
  const fs::perms permissions = fs::status(target).permissions();
  fs::create_symlink(target, root_path_ / "link");
  pb::Attributes attributes;
  attributes.set_mode(0);
  EXPECT_TRUE(directory_.set_attributes("link", attributes).is_ok());
  EXPECT_TRUE(write_file("link", "text").is_ok());
  EXPECT_EQ(fs::status(target).permissions(), permissions);
  EXPECT_EQ(fs::file_size(target), 7);
}

TEST_F(OutputDirectoryTest, SetsAsideEveryVersionOfName) {
  for (int number = 1; number <= 11; ++number) {
    ASSERT_TRUE(write_file("a/file", std::to_string(number)).is_ok());
    ASSERT_TRUE(directory_.set_aside("a/file").is_ok());
  }
  ASSERT_TRUE(write_file("a/file/below", "below").is_ok());
  ASSERT_TRUE(directory_.set_aside("a/file/below").is_ok());
  for (int number = 1; number <= 11; ++number) {
    EXPECT_TRUE(has_text(fmt::format(".paldera-superseded/{}/a/file", number), std::to_string(number))) << number;
  }
  EXPECT_TRUE(has_text(".paldera-superseded/12/a/file/below", "below"));
  EXPECT_EQ(*directory_.list_names(""), std::vector<std::string>{"a"});
}

TEST_F(OutputDirectoryTest, ComparesPendingFileWithExistingOneByItsBytes) {
  const std::string text(600'000, 'x');
  ASSERT_TRUE(write_file("file", text).is_ok());
  for (const std::string& other : {text, text + "x", text.substr(1), text.substr(1) + "y"}) {
    const auto file = *directory_.create_file("file");
    ASSERT_TRUE(file->append_data({Buffer::copy_from(other)}).is_ok());
    EXPECT_EQ(file->equals_existing_file(), other == text);
  }
}

TEST_F(OutputDirectoryTest, SetsAsideOnlyTheDownloadsOfRemovedDataset) {
  for (const auto& [path, file_id] : {std::pair("old/a", 7), std::pair("new/b", 9)}) {
    const auto file = *directory_.create_file(path);
    file->record_source({"/a/p/scan 1", static_cast<std::uint64_t>(file_id), 1});
    ASSERT_TRUE(file->publish_file({}).is_ok());
  }
  EXPECT_FALSE(*set_aside_removed_files(directory_, "", "/a/p/scan 1", 8));
  EXPECT_EQ(*directory_.list_names(""), std::vector<std::string>{"new"});
  EXPECT_TRUE(has_text(".paldera-superseded/1/old/a", ""));
  ASSERT_TRUE(write_file("new/notes", "text").is_ok());
  EXPECT_TRUE(*set_aside_removed_files(directory_, "", "/a/p/scan 1", 8));
  EXPECT_TRUE(has_text("new/notes", "text"));
}

TEST_F(OutputDirectoryTest, DropsSetUserIdBit) {
  ASSERT_TRUE(write_file("file", "text").is_ok());
  pb::Attributes attributes;
  attributes.set_mode(04750);
  ASSERT_TRUE(directory_.set_attributes("file", attributes).is_ok());
  EXPECT_EQ(fs::status(root_path_ / "file").permissions(), fs::perms{0750});
}

}  // namespace
}  // namespace paldera
