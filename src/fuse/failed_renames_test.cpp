#include "fuse/failed_renames.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

TEST(FailedRenamesTest, RenameOutlastsLookupsOfMissingPaths) {
  FailedRenames renames;
  renames.record_rename(1, "file", "/target/file");
  EXPECT_FALSE(renames.record_missing_path(1, "/other"));
  EXPECT_TRUE(renames.record_missing_path(1, "/other"));
  EXPECT_TRUE(renames.is_source(1, "/source/file"));
  EXPECT_FALSE(renames.is_source(1, "/source/other"));
  EXPECT_FALSE(renames.is_source(2, "/source/file"));
  renames.end_rename(1);
  EXPECT_FALSE(renames.is_source(1, "/source/file"));
}

TEST(FailedRenamesTest, EntryThatWasMissingIsNoSource) {
  FailedRenames renames;
  renames.record_rename(1, "file", "/missing");
  EXPECT_FALSE(renames.is_source(1, "/missing/file"));
  EXPECT_TRUE(renames.is_source(1, "/missing_not/file"));
}

TEST(FailedRenamesTest, TargetIsRefusedOnce) {
  FailedRenames renames;
  renames.record_rename(1, "source", "/target");
  renames.refuse_target(1);
  renames.record_missing_path(1, "/target");
  EXPECT_FALSE(renames.take_target_refusal(1, "/other"));
  EXPECT_TRUE(renames.take_target_refusal(1, "/target"));
  EXPECT_FALSE(renames.take_target_refusal(1, "/target"));
}

TEST(FailedRenamesTest, DropsOnlyTheStatesOfInactiveThreads) {
  FailedRenames renames;
  for (const pid_t thread_id : {1, 2}) renames.record_rename(thread_id, "file", "/target");
  for (pid_t thread_id = 3; thread_id < 10'000; ++thread_id) {
    renames.end_rename(thread_id);
    ASSERT_TRUE(renames.is_source(1, "/file"));
  }
  EXPECT_FALSE(renames.is_source(2, "/file"));
}

}  // namespace
}  // namespace paldera::mount
