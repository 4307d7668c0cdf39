#include "support/metadata_harness.h"
#include "topology/entry_identity.h"

namespace paldera::metadata {
namespace {

class ExpectedEntriesTest : public MetadataServiceTest {
 protected:
  pb::ExpectedEntry look_up_expected_entry(const std::string& path) {
    return make_expected_entry(path, require_value(admin_.look_up_entry(path)).entry());
  }
  Status apply_with_expectation(pb::Mutation mutation, pb::ExpectedEntry expected) {
    *mutation.add_expected_entries() = std::move(expected);
    return to_status(admin_.apply_mutation(std::move(mutation)));
  }
  void stage_dataset() {
    pb::Mutation mutation;
    mutation.set_dataset_path(kDataset);
    mutation.mutable_stage_dataset();
    admin_.require_mutations({make_mkdir(kDataset), mutation});
  }
};

TEST_F(ExpectedEntriesTest, MutationsAndReadsDoNotReachTheSuccessorOfADirectory) {
  admin_.require_mutations({make_close("/b/p/d/run/f")});
  const pb::ExpectedEntry directory = look_up_expected_entry("/b/p/d/run");
  EXPECT_TRUE(is_ok(apply_with_expectation(make_chmod("/b/p/d/run/f", 0600), directory)));
  admin_.require_mutations({make_rename("/b/p/d/run", "/b/p/d/old"), make_close("/b/p/d/run/f")});
  EXPECT_TRUE(has_error(apply_with_expectation(make_delete("/b/p/d/run/f"), directory), ErrorCode::kExpired));
  EXPECT_TRUE(is_ok(admin_.look_up_entry("/b/p/d/run/f")));

  pb::LookUp::Request lookup;
  lookup.set_path("/b/p/d/run/f");
  *lookup.mutable_expected_directory() = directory;
  EXPECT_TRUE(has_error(admin_.call_method<pb::LookUp>(kDataset, lookup), ErrorCode::kExpired));
  pb::ListDirectory::Request listing;
  listing.set_path("/b/p/d/run");
  *listing.mutable_expected_directory() = directory;
  EXPECT_TRUE(has_error(admin_.call_method<pb::ListDirectory>(kDataset, listing), ErrorCode::kExpired));
}

TEST_F(ExpectedEntriesTest, RootOfARemovedDatasetDiffersFromItsSuccessor) {
  admin_.require_mutations({make_mkdir(kDataset)});
  const pb::ExpectedEntry root = look_up_expected_entry(kDataset);
  EXPECT_TRUE(is_ok(apply_with_expectation(make_mkdir("/b/p/d/s", false), root)));
  admin_.require_mutations({make_rmdir("/b/p/d/s"), make_rmdir(kDataset), make_mkdir(kDataset)});
  EXPECT_TRUE(has_error(apply_with_expectation(make_mkdir("/b/p/d/s", false), root), ErrorCode::kExpired));
  EXPECT_TRUE(has_error(apply_with_expectation(make_rmdir(kDataset), root), ErrorCode::kExpired));
}

TEST_F(ExpectedEntriesTest, StagedEntryKeepsItsIdentityAcrossAFinishButNotAcrossAReplacement) {
  stage_dataset();
  admin_.require_mutations({make_close("/b/p/d/f")});
  const pb::ExpectedEntry replaced = look_up_expected_entry("/b/p/d/f");
  admin_.require_mutations({make_close("/b/p/d/f", 2)});
  pb::ExpectedEntry free_name;
  free_name.set_path("/b/p/d/f");
  for (const pb::ExpectedEntry& expected : {replaced, free_name}) {
    EXPECT_TRUE(has_error(apply_with_expectation(make_close("/b/p/d/f", 3), expected), ErrorCode::kExpired));
  }
  const pb::ExpectedEntry current = look_up_expected_entry("/b/p/d/f");
  admin_.require_mutations({make_finish(kDataset)});
  EXPECT_TRUE(has_error(apply_with_expectation(make_delete("/b/p/d/f"), replaced), ErrorCode::kExpired));
  EXPECT_TRUE(is_ok(apply_with_expectation(make_delete("/b/p/d/f"), current)));
}

TEST_F(ExpectedEntriesTest, ExpectationCannotProbeAnotherPath) {
  admin_.require_mutations({make_close("/b/p/d/f"), make_close("/b/p/d/other")});
  for (const char* path : {"/b/p/d/other", "/b/p"}) {
    EXPECT_TRUE(has_error(apply_with_expectation(make_delete("/b/p/d/f"), look_up_expected_entry(path)),
                          ErrorCode::kInvalidArgument));
  }
}

TEST_F(ExpectedEntriesTest, RenameChangesAttributesOnlyIfItSucceeds) {
  stage_dataset();
  for (const std::string dataset_path : {"/b/p/d", "/b/p/ordinary"}) {
    admin_.require_mutations({make_close(dataset_path + "/f"), make_close(dataset_path + "/taken")});
    pb::Mutation rename = make_rename(dataset_path + "/f", dataset_path + "/taken");
    rename.mutable_rename()->set_keeps_target(true);
    rename.mutable_rename()->mutable_attributes()->set_user_id(7);
    EXPECT_TRUE(has_error(admin_.apply_mutation(rename), ErrorCode::kAlreadyExists));
    EXPECT_FALSE(require_value(admin_.look_up_entry(dataset_path + "/f")).entry().attributes().has_user_id());
    rename.mutable_rename()->set_new_path(dataset_path + "/g");
    admin_.require_mutations({rename});
    EXPECT_EQ(require_value(admin_.look_up_entry(dataset_path + "/g")).entry().attributes().user_id(), 7U);
  }
}

}  // namespace
}  // namespace paldera::metadata
