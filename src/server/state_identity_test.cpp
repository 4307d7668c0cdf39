#include "server/state_identity.h"

#include <gtest/gtest.h>

#include "server/host_files.h"
#include "support/matchers.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

class StateIdentityTest : public testing::Test {
 protected:
  StateIdentityTest() { std::filesystem::create_directory(directory_.get_path() / "etcd"); }

  Status claim_state(const std::string& cluster_id, const std::string& site_name, std::uint64_t site_id) {
    pb::SiteSettings settings;
    settings.set_cluster_id(cluster_id);
    settings.set_site_name(site_name);
    StateIdentity identity(directory_.get_path(), settings);
    if (site_id != 0) identity.confirm_site_id(site_id);
    const Status status = identity.claim_all_directories();
    site_id_ = identity.get_site_id();
    return status;
  }

  TemporaryDirectory directory_;
  std::uint64_t site_id_ = 0;
};

TEST_F(StateIdentityTest, RefusesAnotherClusterSiteOrInstallation) {
  ASSERT_TRUE(is_ok(claim_state("a", "mistyped", 0)));
  ASSERT_TRUE(is_ok(claim_state("a", "primary", 7)));
  EXPECT_TRUE(has_error(claim_state("b", "primary", 0), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(claim_state("a", "north", 0), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(claim_state("a", "primary", 8), ErrorCode::kInvalidArgument));
  ASSERT_TRUE(is_ok(claim_state("a", "primary", 0)));
  EXPECT_EQ(site_id_, 7);
}

TEST_F(StateIdentityTest, ReplacesADamagedMark) {
  ASSERT_TRUE(is_ok(claim_state("a", "primary", 7)));
  const std::filesystem::path path = directory_.get_path() / "etcd/site-identity";
  const std::string mark = require_value(read_host_file(path));
  for (std::size_t offset = 0; offset < mark.size(); offset += 7) {
    std::string damaged_mark = mark;
    damaged_mark[offset] ^= 1;
    ASSERT_TRUE(is_ok(replace_host_file(path, damaged_mark, FileAccess::kOwnerOnly)));
    ASSERT_TRUE(is_ok(claim_state("a", "primary", 7)));
    EXPECT_EQ(require_value(read_host_file(path)), mark);
  }
}

}  // namespace
}  // namespace paldera
