#include "cli/file_attributes.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>

#include "base/file_descriptor.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

class FileAttributesTest : public testing::Test {
 protected:
  pb::Attributes read_attributes() const {
    struct stat status{};
    EXPECT_EQ(fstat(file_.get(), &status), 0);
    return require_value(read_source_attributes("file", file_.get(), status));
  }

  TemporaryDirectory temporary_;
  FileDescriptor file_{open((temporary_.get_path() / "file").c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600)};
};

TEST_F(FileAttributesTest, OnlyAFileThatEverybodyReadsInheritsItsOwner) {
  for (const mode_t mode : {0600, 0640, 0604, 04755, 0644, 0444, 0666}) {
    ASSERT_EQ(fchmod(file_.get(), mode), 0);
    const pb::Attributes attributes = read_attributes();
    const bool stores_owner = mode != 0644 && mode != 0444 && mode != 0666;
    EXPECT_EQ(attributes.mode(), mode);
    EXPECT_EQ(attributes.has_user_id(), stores_owner) << std::oct << mode;
    EXPECT_EQ(attributes.has_group_id(), stores_owner) << std::oct << mode;
  }
}

TEST_F(FileAttributesTest, InheritedGroupGetsNoWritePermission) {
  ASSERT_EQ(fchmod(file_.get(), 0664), 0);
  EXPECT_EQ(read_attributes().mode(), 0644U);
}

TEST_F(FileAttributesTest, MaskOfAnAclIsNotGivenToTheOwningGroup) {
  const struct {
    posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
    std::array<posix_acl_xattr_entry, 5> entries{{{ACL_USER_OBJ, ACL_READ | ACL_WRITE, 0},
                                                  {ACL_USER, ACL_READ, getuid()},
                                                  {ACL_GROUP_OBJ, 0, 0},
                                                  {ACL_MASK, ACL_READ, 0},
                                                  {ACL_OTHER, 0, 0}}};
  } acl;
  if (fsetxattr(file_.get(), "system.posix_acl_access", &acl, sizeof acl, 0) != 0) {
    ASSERT_EQ(errno, EOPNOTSUPP);
    GTEST_SKIP() << "the file system has no access control lists";
  }
  EXPECT_EQ(read_attributes().mode(), 0600U);
}

}  // namespace
}  // namespace paldera
