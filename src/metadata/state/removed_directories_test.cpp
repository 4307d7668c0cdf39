#include "metadata/state/limits.h"
#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

using RemovedDirectoriesTest = MetadataServiceTest;

TEST_F(RemovedDirectoriesTest, RestoreGivesEachRemovedAncestorItsMode) {
  const std::vector<std::string> directories{"/b/p/d/s", "/b/p/d", "/b/p"};
  admin_.require_mutations({make_close("/b/p/d/s/f")});
  for (const std::string& path : directories) admin_.require_mutations({make_chmod(path, 0700)});
  admin_.require_mutations({make_delete("/b/p/d/s/f")});
  for (const std::string& path : directories) admin_.require_mutations({make_rmdir(path)});
  admin_.require_mutations({make_restore("/b/p/d/s/f")});
  for (const std::string& path : directories) {
    EXPECT_EQ(require_value(admin_.look_up_entry(path)).entry().attributes().mode(), 0700U) << path;
  }
}

TEST_F(RemovedDirectoriesTest, RestoreKeepsTheModeOfADirectoryThatIsRemovedAfterTheRenameOfItsParent) {
  admin_.require_mutations({make_close("/b/p/d/w/s/f"), make_chmod("/b/p/d/w/s", 0700), make_delete("/b/p/d/w/s/f"),
                            make_rename("/b/p/d/w", "/b/p/d/old"), make_rmdir("/b/p/d/old/s"),
                            make_restore("/b/p/d/w/s/f")});
  EXPECT_EQ(require_value(admin_.look_up_entry("/b/p/d/w/s")).entry().attributes().mode(), 0700U);
}

TEST_F(RemovedDirectoriesTest, NewDirectoryOfTheSamePathGetsNoMode) {
  admin_.require_mutations(
      {make_mkdir("/b/p/d/s"), make_chmod("/b/p/d/s", 0700), make_rmdir("/b/p/d/s"), make_close("/b/p/d/s/f")});
  EXPECT_FALSE(require_value(admin_.look_up_entry("/b/p/d/s")).entry().attributes().has_mode());
}

TEST_F(RemovedDirectoriesTest, RestoreKeepsTheModeAfterTheRemovalOfALaterDirectoryWithoutOne) {
  admin_.require_mutations({make_close("/b/p/d/s/f"), make_chmod("/b/p/d/s", 0700), make_delete("/b/p/d/s/f"),
                            make_rmdir("/b/p/d/s"), make_mkdir("/b/p/d/s"), make_rmdir("/b/p/d/s"),
                            make_restore("/b/p/d/s/f")});
  EXPECT_EQ(require_value(admin_.look_up_entry("/b/p/d/s")).entry().attributes().mode(), 0700U);
}

class FormerAncestorsTest : public MetadataServiceTest {
 protected:
  static pb::Mutation make_access_change(const std::string& path, std::uint32_t mode, std::uint32_t owner_id) {
    pb::Mutation mutation = make_chmod(path, mode);
    mutation.mutable_set_attributes()->mutable_attributes()->set_user_id(owner_id);
    mutation.mutable_set_attributes()->mutable_attributes()->set_group_id(owner_id);
    return mutation;
  }

  // As "MODE UID:GID", with 0 for what is not stored.
  std::string format_access(const std::string& path) {
    const pb::Attributes attributes = require_value(admin_.look_up_entry(path)).entry().attributes();
    return fmt::format("{:o} {}:{}", attributes.mode(), attributes.user_id(), attributes.group_id());
  }

  // Deletes the file kFile, which has mode 0644 and no owner, and removes its directories up to `top_directory`.
  void remove_file_below(const std::string& top_directory, std::uint32_t mode) {
    admin_.require_mutations(
        {make_close(kFile), make_chmod(kFile, 0644), make_access_change(top_directory, mode, 7), make_delete(kFile)});
    for (std::string path = kFile; path != top_directory;) {
      path = std::string(get_parent_path(path));
      admin_.require_mutations({make_rmdir(path)});
    }
  }

  void set_format_version(std::uint32_t format_version) {
    site_.map.mutable_servers(0)->set_format_version(format_version);
    site_.publish_map();
  }

  void remove_file_in_format_6(const std::string& top_directory, std::uint32_t mode) {
    set_format_version(6);
    remove_file_below(top_directory, mode);
    set_format_version(7);
  }

  // The close of a mount that has created kFile in the present directories.
  pb::Mutation make_mount_close() {
    pb::Mutation mutation = make_close(kFile);
    pb::WriteFile& write = *mutation.mutable_write_file();
    *write.mutable_attributes() = make_access_change(kFile, 0644, 7).set_attributes().attributes();
    for (const char* path : {"/b/p/d", "/b/p/d/s"}) {
      write.add_ancestor_ids(require_value(admin_.look_up_entry(path)).entry().sequence());
    }
    return mutation;
  }

  const std::string kFile = "/b/p/d/s/f";
};

class ReplacedAncestorTest : public FormerAncestorsTest, public testing::WithParamInterface<const char*> {};

TEST_P(ReplacedAncestorTest, WiderModeRestrictsTheRestoredFile) {
  remove_file_below(GetParam(), 0700);
  admin_.require_mutations({make_mkdir(GetParam()), make_access_change(GetParam(), 0755, 7), make_restore(kFile)});
  EXPECT_EQ(format_access(kFile), "600 7:7");
}

TEST_P(ReplacedAncestorTest, NewOwnerDoesNotGetTheRestoredFile) {
  remove_file_below(GetParam(), 0755);
  admin_.require_mutations({make_mkdir(GetParam()), make_access_change(GetParam(), 0755, 8), make_restore(kFile)});
  EXPECT_EQ(format_access(kFile), "600 7:7");
}

TEST_P(ReplacedAncestorTest, EqualAccessLeavesTheRestoredFileUnchanged) {
  remove_file_below(GetParam(), 0750);
  admin_.require_mutations({make_mkdir(GetParam()), make_access_change(GetParam(), 0750, 7), make_restore(kFile)});
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_P(ReplacedAncestorTest, MissingDirectoryReturnsAndLeavesTheRestoredFileUnchanged) {
  remove_file_below(GetParam(), 0750);
  admin_.require_mutations({make_restore(kFile)});
  EXPECT_EQ(format_access(GetParam()), "750 7:7");
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_P(ReplacedAncestorTest, SecondRemovalDoesNotExposeTheRestoredFile) {
  remove_file_below(GetParam(), 0700);
  admin_.require_mutations(
      {make_mkdir(GetParam()), make_access_change(GetParam(), 0755, 8), make_rmdir(GetParam()), make_restore(kFile)});
  EXPECT_EQ(format_access(GetParam()), "700 7:7");
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_P(ReplacedAncestorTest, DirectoryReturnsAfterTheHistoryRetention) {
  site_.map.mutable_settings()->set_history_retention_ns(Duration(1s).count());
  site_.publish_map();
  remove_file_below(GetParam(), 0750);
  world_.run_for(3min);
  admin_.require_mutations({make_restore(kFile)});
  EXPECT_EQ(format_access(GetParam()), "750 7:7");
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_P(ReplacedAncestorTest, WiderModeRestrictsAFileThatWasDeletedInFormat6) {
  remove_file_in_format_6(GetParam(), 0700);
  admin_.require_mutations({make_mkdir(GetParam()), make_access_change(GetParam(), 0755, 7), make_restore(kFile)});
  EXPECT_EQ(format_access(kFile), "600 7:7");
}

TEST_P(ReplacedAncestorTest, MissingDirectoryReturnsForAFileThatWasDeletedInFormat6) {
  remove_file_in_format_6(GetParam(), 0750);
  admin_.require_mutations({make_restore(kFile)});
  EXPECT_EQ(format_access(GetParam()), "750 7:7");
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_P(ReplacedAncestorTest, WiderModeRestrictsTheFileOfAMount) {
  admin_.require_mutations({make_mkdir("/b/p/d/s")});
  const pb::Mutation close = make_mount_close();
  remove_file_below(GetParam(), 0700);
  admin_.require_mutations({make_mkdir(GetParam()), make_access_change(GetParam(), 0755, 7)});
  EXPECT_TRUE(require_value(admin_.apply_mutation(close)).is_restricted_to_owner());
  EXPECT_EQ(format_access(kFile), "600 7:7");
}

INSTANTIATE_TEST_SUITE_P(AtEachDepth, ReplacedAncestorTest, testing::Values("/b/p/d/s", "/b/p/d", "/b/p"));

TEST_F(FormerAncestorsTest, CloseRestoresTheDirectoryOfItsIdAfterASecondRemoval) {
  admin_.require_mutations({make_mkdir("/b/p/d/s"), make_access_change("/b/p/d/s", 0700, 7)});
  const pb::Mutation close = make_mount_close();
  admin_.require_mutations({make_rmdir("/b/p/d/s"), make_mkdir("/b/p/d/s"), make_access_change("/b/p/d/s", 0755, 8),
                            make_rmdir("/b/p/d/s"), close});
  EXPECT_EQ(format_access("/b/p/d/s"), "700 7:7");
  EXPECT_EQ(format_access(kFile), "644 7:7");
}

TEST_F(FormerAncestorsTest, EarlierProposalOfThePathDoesNotAffectADeletionInFormat6) {
  admin_.require_mutations({make_mkdir("/b/p"), make_access_change("/b/p", 0700, 8), make_rmdir("/b/p")});
  remove_file_in_format_6(kDataset, 0750);
  admin_.require_mutations({make_restore(kFile)});
  EXPECT_EQ(format_access(kFile), "644 0:0");
}

TEST_F(FormerAncestorsTest, ProposalIsTrimmedAfterItsDatasets) {
  site_.map.mutable_settings()->set_history_retention_ns(Duration(1s).count());
  site_.map.mutable_settings()->set_retention_ns(Duration(2min).count());
  site_.publish_map();
  remove_file_below("/b/p", 0750);
  world_.run_for(90s);
  EXPECT_EQ(admin_.get_dataset("/b/p").trimmed_sequence(), 0U);
  world_.run_for(4min);
  EXPECT_NE(admin_.get_dataset("/b/p").trimmed_sequence(), 0U);
}

TEST_F(FormerAncestorsTest, RecoveredFileKeepsTheOwnerOfItsDirectory) {
  admin_.require_mutations({make_mkdir("/b/p/d/s"), make_access_change("/b/p/d/s", 0700, 7),
                            make_access_change(kDataset, 0755, 8),
                            make_draft_write(kFile, 1, pb::DRAFT_KIND_ACKNOWLEDGED, 0)});
  world_.run_for(kDraftLease + 15s);
  EXPECT_EQ(format_access("/b/p/d/.recovered/s/f"), "600 7:7");
}

TEST_F(FormerAncestorsTest, AncestorIdsMustMatchThePath) {
  admin_.require_mutations({make_mkdir("/b/p/d/s")});
  pb::Mutation close = make_mount_close();
  close.mutable_write_file()->add_ancestor_ids(1);
  EXPECT_TRUE(has_error(admin_.apply_mutation(close), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace paldera::metadata
