#include "fuse/descriptor_cache.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <string>

namespace paldera::mount {
namespace {

// Anonymous files stand for those of a mount: they share a device. The tests report or omit each FLUSH themselves.
class DescriptorCacheTest : public testing::Test {
 protected:
  static constexpr DescriptorTableId kTableId{7};

  static FileDescriptor reopen_file(const FileDescriptor& file, int flags) {
    return FileDescriptor(open(get_path(file).c_str(), flags));
  }
  static std::string get_path(const FileDescriptor& file) { return "/proc/self/fd/" + std::to_string(file.get()); }
  static FileIdentity get_identity(const FileDescriptor& file) {
    return read_file_identity(AT_FDCWD, get_path(file).c_str()).value();
  }

  DescriptorCacheTest() {
    for (int index = 0; index < 300; ++index) {
      descriptors_.push_back(index % 100 == 50 ? FileDescriptor(open("/dev/null", O_RDONLY))
                                               : reopen_file(other_, index == 70 ? O_PATH : O_RDONLY));
    }
    EXPECT_EQ(find_target(), Reference::kAbsent);
  }

  Reference find_target(DescriptorTableId table_id = kTableId) {
    return cache_.find_writable_descriptor(table_id, getpid(), get_identity(target_));
  }
  void replace_with_target(std::size_t index) {
    ASSERT_GE(dup2(reopen_file(target_, O_WRONLY).get(), descriptors_[index].get()), 0);
  }

  DescriptorCache cache_;
  FileDescriptor target_ = reopen_file(FileDescriptor(memfd_create("target", 0)), O_RDONLY);
  FileDescriptor other_{memfd_create("other", 0)};
  std::vector<FileDescriptor> descriptors_;
};

TEST_F(DescriptorCacheTest, SkipsDescriptorUntilItsFileIsFlushed) {
  replace_with_target(120);
  cache_.record_close(DescriptorTableId{8}, get_identity(other_).inode_number);
  EXPECT_EQ(find_target(), Reference::kAbsent);
  EXPECT_EQ(find_target(DescriptorTableId{8}), Reference::kPresent);
  cache_.record_close(kTableId, get_identity(other_).inode_number);
  EXPECT_EQ(find_target(), Reference::kPresent);
}

TEST_F(DescriptorCacheTest, InspectsDescriptorsThatCloseWithoutFlush) {
  for (const std::size_t index : {50, 70, 150, 250}) {
    replace_with_target(index);
    EXPECT_EQ(find_target(), Reference::kPresent) << index;
    descriptors_[index] = FileDescriptor(open("/dev/null", O_RDONLY));
    EXPECT_EQ(find_target(), Reference::kAbsent) << index;
  }
}

TEST_F(DescriptorCacheTest, FindsDescriptorAboveAllKnownOnes) {
  const FileDescriptor duplicate(fcntl(reopen_file(target_, O_WRONLY).get(), F_DUPFD, 1000));
  EXPECT_EQ(find_target(), Reference::kPresent);
}

TEST_F(DescriptorCacheTest, InspectsEverythingAfterMoreClosesThanItRecords) {
  for (int index = 0; index < 20000; ++index) cache_.record_close(kTableId, UINT64_MAX);
  replace_with_target(120);
  cache_.record_close(kTableId, get_identity(other_).inode_number);
  EXPECT_EQ(find_target(), Reference::kPresent);
}

TEST_F(DescriptorCacheTest, InspectsEverythingOnceDisabled) {
  replace_with_target(120);
  cache_.disable_caching();
  EXPECT_EQ(find_target(), Reference::kPresent);
}

}  // namespace
}  // namespace paldera::mount
