#include "base/path.h"
#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

// The parameter tells whether the dataset is a staging dataset.
class DirectoryMoveTest : public StateMachineTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    StateMachineTest::SetUp();
    pb::Mutation staging;
    staging.set_dataset_path("/b/p/d");
    staging.mutable_stage_dataset();
    if (GetParam()) ASSERT_TRUE(is_ok(apply_mutation(staging)));
    for (const char* path : {"/b/p/d/a", "/b/p/d/b"}) ASSERT_TRUE(is_ok(apply_mutation(make_mkdir(path))));
  }
};

TEST_P(DirectoryMoveTest, FormerChildrenDoNotCountTowardsTheDepth) {
  for (std::size_t index = 0; index < kMaxPathDepth + 10; ++index) {
    const std::string child = index % 2 == 0 ? "/b/p/d/a" : "/b/p/d/b";
    const std::string target = fmt::format("/b/p/d/{}/{}", index % 2 == 0 ? "b" : "a", index);
    ASSERT_TRUE(is_ok(apply_mutation(make_rename(child, target)))) << index;
    ASSERT_TRUE(is_ok(apply_mutation(make_rename(target, child)))) << index;
  }
}

TEST_P(DirectoryMoveTest, PresentChildrenDo) {
  std::string path = "/b/p/d/a";
  while (get_path_depth(path) + 1 < kMaxPathDepth) ASSERT_TRUE(is_ok(apply_mutation(make_mkdir(path += "/s"))));
  EXPECT_TRUE(has_error(apply_mutation(make_rename("/b/p/d/a", "/b/p/d/b/a")), ErrorCode::kLimitExceeded));
  ASSERT_TRUE(is_ok(apply_mutation(make_rename(path, "/b/p/d/last"))));
  EXPECT_TRUE(is_ok(apply_mutation(make_rename("/b/p/d/a", "/b/p/d/b/a"))));
}

INSTANTIATE_TEST_SUITE_P(InEachKindOfDataset, DirectoryMoveTest, testing::Bool());

}  // namespace
}  // namespace paldera::metadata
