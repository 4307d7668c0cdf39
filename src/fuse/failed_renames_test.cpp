#include "fuse/failed_renames.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

TEST(FailedRenamesTest, RenameOutlastsLookupsOfMissingPaths) {
  FailedRenames renames;
  renames.record_rename(1, "/source/file", "/target/file");
  EXPECT_FALSE(renames.record_missing_path(1, "/other"));
  EXPECT_TRUE(renames.record_missing_path(1, "/other"));
  EXPECT_TRUE(renames.is_source(1, "/source/file", false));
  EXPECT_FALSE(renames.is_source(1, "/other/file", false));
  EXPECT_FALSE(renames.is_source(2, "/source/file", false));
  renames.end_rename(1);
  EXPECT_FALSE(renames.is_source(1, "/source/file", false));
}

TEST(FailedRenamesTest, MissBelowThePreviousOneIsRepeated) {
  FailedRenames renames;
  EXPECT_FALSE(renames.record_missing_path(1, "/archive"));
  EXPECT_TRUE(renames.record_missing_path(1, "/archive/2027/01"));
  EXPECT_FALSE(renames.record_missing_path(1, "/archive/2027/02"));
}

TEST(FailedRenamesTest, BaseNameMatchesOnlyDirectoriesThatWereNotMissing) {
  FailedRenames renames;
  renames.record_rename(1, "name", "/missing");
  EXPECT_TRUE(renames.is_source(1, "/source/name", true));
  EXPECT_FALSE(renames.is_source(1, "/source/name", false));
  EXPECT_FALSE(renames.is_source(1, "/missing/name", true));
}

TEST(FailedRenamesTest, ListingIsReturnedOnce) {
  FailedRenames renames;
  renames.record_rename(1, "source", "/target");
  renames.record_listing(1, {"/source"});
  EXPECT_FALSE(renames.take_listing(1, "/other"));
  EXPECT_TRUE(renames.take_listing(1, "/target/source"));
  EXPECT_FALSE(renames.end_rename(1));
  renames.record_listing(1, {"/source"});
  EXPECT_EQ(renames.end_rename(1), "/source");
  EXPECT_FALSE(renames.take_listing(1, "/target"));
}

TEST(FailedRenamesTest, DropsOnlyTheStatesOfInactiveThreads) {
  FailedRenames renames;
  for (const pid_t thread_id : {1, 2}) renames.record_rename(thread_id, "/file", "/target");
  for (pid_t thread_id = 3; thread_id < 10'000; ++thread_id) {
    renames.end_rename(thread_id);
    ASSERT_TRUE(renames.is_source(1, "/file", false));
  }
  EXPECT_FALSE(renames.is_source(2, "/file", false));
}

}  // namespace
}  // namespace paldera::mount
