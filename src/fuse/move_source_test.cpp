#include "fuse/move_source.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

NodeAttributes make_directory(std::uint64_t inode_number) { return {.mode = S_IFDIR, .inode_number = inode_number}; }

NodeAttributes make_file(std::uint64_t inode_number, std::uint64_t staged_version = 0) {
  return {.mode = S_IFREG, .inode_number = inode_number, .staged_version = staged_version};
}

class MoveSourceTest : public testing::Test {
 protected:
  MoveSourceTest() { source_.record_entry("/d", make_directory(1)); }

  MoveSource source_{"/d"};
};

TEST_F(MoveSourceTest, OnlyTheFirstListingOfARecordedDirectoryPrecedesTheCopy) {
  EXPECT_TRUE(source_.begin_listing("/d", make_directory(1)));
  source_.record_entry("/d/old", make_directory(2));
  EXPECT_TRUE(source_.begin_listing("/d/old", make_directory(2)));
  EXPECT_FALSE(source_.begin_listing("/d", make_directory(1)));
  EXPECT_FALSE(source_.begin_listing("/d/new", make_directory(3)));
}

TEST_F(MoveSourceTest, PermitsOnlyTheRemovalOfRecordedVersionsOnceItHasBeenListed) {
  EXPECT_TRUE(source_.permits_removal("/d/new", make_file(3)));
  ASSERT_TRUE(source_.begin_listing("/d", make_directory(1)));
  source_.record_entry("/d/file", make_file(2, 5));
  EXPECT_TRUE(source_.permits_removal("/d/file", make_file(2, 5)));
  EXPECT_FALSE(source_.permits_removal("/d/file", make_file(2, 6)));
  EXPECT_FALSE(source_.permits_removal("/d/file", make_file(3, 5)));
  EXPECT_FALSE(source_.permits_removal("/d/renamed", make_file(2, 5)));
  EXPECT_FALSE(source_.permits_removal("/d/new", make_file(3)));
}

TEST_F(MoveSourceTest, KeepsAFileIfAnotherWasCopiedFromItsPath) {
  ASSERT_TRUE(source_.begin_listing("/d", make_directory(1)));
  source_.record_entry("/d/file", make_file(2));
  source_.record_open("/d/file", make_file(3));
  EXPECT_FALSE(source_.permits_removal("/d/file", make_file(2)));
}

}  // namespace
}  // namespace paldera::mount
