#include "base/path.h"
#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class SiteLocalFieldsTest : public StateMachineTest {
 protected:
  Result<pb::Entry> find_entry(std::string_view path) const {
    const pb::DatasetRecord dataset = read_dataset();
    ASSIGN_OR_RETURN(const PathLocation location, DatasetReader(store_, dataset).find_entry(path));
    return location.record->entry();
  }

  Status remove_implicit_directory(const std::string& path) {
    pb::Mutation mutation = make_rmdir(path);
    mutation.mutable_remove_directory()->set_requires_implicit(true);
    return apply_mutation(mutation);
  }
};

// A gateway checks before it submits the removal, so these are the mutations that can come between the two.
TEST_F(SiteLocalFieldsTest, DirectoryThatBecameExplicitOrGotAnEntryIsNotRemoved) {
  for (const std::string name : {"implicit", "made", "changed", "filled"}) {
    const std::string path = join_path(kDatasetPath, name + "/f");
    ASSERT_TRUE(is_ok(apply_mutation(make_close(path))));
    ASSERT_TRUE(is_ok(apply_mutation(make_delete(path))));
  }
  ASSERT_TRUE(is_ok(apply_mutation(make_mkdir("/b/p/d/made"))));
  ASSERT_TRUE(is_ok(apply_mutation(make_chmod("/b/p/d/changed", 0700))));
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/filled/g"))));
  EXPECT_TRUE(is_ok(remove_implicit_directory("/b/p/d/implicit")));
  EXPECT_TRUE(has_error(remove_implicit_directory("/b/p/d/made"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(remove_implicit_directory("/b/p/d/changed"), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(remove_implicit_directory("/b/p/d/filled"), ErrorCode::kNotEmpty));
}

TEST_F(SiteLocalFieldsTest, DatasetEntryThatBecameExplicitIsMadeAgain) {
  for (const bool is_implicit : {true, false}) {
    pb::Mutation creation = make_mkdir("/b/p/d/child");
    creation.mutable_make_directory()->set_is_implicit(is_implicit);
    ASSERT_TRUE(is_ok(apply_mutation(creation)));
    const std::uint64_t sequence = require_value(find_entry("/b/p/d/child")).sequence();
    pb::Mutation removal;
    removal.mutable_remove_dataset_entry()->set_path("/b/p/d/child");
    removal.mutable_remove_dataset_entry()->set_entry_sequence(sequence);
    removal.mutable_remove_dataset_entry()->set_requires_implicit(true);
    ASSERT_TRUE(is_ok(apply_mutation(removal)));
    const Result<pb::Entry> entry = find_entry("/b/p/d/child");
    EXPECT_EQ(entry.is_ok() ? entry->sequence() : 0, is_implicit ? 0 : sequence + 2);
  }
}

TEST_F(SiteLocalFieldsTest, Md5IsNoEventAndEndsWithTheBytes) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  pb::Mutation recording;
  recording.mutable_record_md5()->set_file_id(1);
  recording.mutable_record_md5()->set_md5("digest");
  ASSERT_TRUE(is_ok(apply_mutation(recording)));
  EXPECT_EQ(require_value(find_entry(kFilePath)).md5(), "digest");
  EXPECT_EQ(read_dataset().dataset().last_sequence(), 1U);
  pb::Mutation loss;
  loss.mutable_record_lost_file()->set_file_id(1);
  ASSERT_TRUE(is_ok(apply_mutation(loss)));
  ASSERT_TRUE(is_ok(apply_mutation(recording)));
  EXPECT_EQ(require_value(find_entry(kFilePath)).md5(), "");
}

class DeletionGuardTest : public StateMachineTest {
 protected:
  DeletionGuardTest() : StateMachineTest(4) {}
};

TEST_F(DeletionGuardTest, IsStoredOnlyInFormat5) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  for (const std::uint32_t format_version : {4U, 5U}) {
    command_header_.set_format_version(format_version);
    for (const bool removes_alias : {false, true}) {
      pb::Mutation recording;
      recording.mutable_record_alias()->set_path(kFilePath);
      recording.mutable_record_alias()->set_alias_path("/b/p/d/link/f");
      recording.mutable_record_alias()->set_removes_alias(removes_alias);
      ASSERT_TRUE(is_ok(apply_mutation(recording)));
    }
    const pb::DatasetRecord dataset = read_dataset();
    const PathLocation location = require_value(DatasetReader(store_, dataset).find_entry(kFilePath));
    const int expected_count = format_version == 5 ? 1 : 0;
    EXPECT_EQ(location.record->has_deletion_guard(), format_version == 5);
    EXPECT_EQ(location.record->alias_paths_size(), expected_count);
    EXPECT_EQ(location.record->deletion_guard().released_alias_paths_size(), expected_count);
  }
}

}  // namespace
}  // namespace paldera::metadata
