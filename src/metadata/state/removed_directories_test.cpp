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

}  // namespace
}  // namespace paldera::metadata
