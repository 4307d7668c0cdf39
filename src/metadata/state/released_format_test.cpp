#include <gtest/gtest.h>

#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class ReleasedFormatTest : public StateMachineTest {
 protected:
  ReleasedFormatTest() : StateMachineTest(3) {}
};

// Replicas of several versions store the outcome, and compare the digests of their states.
TEST_F(ReleasedFormatTest, StoredRefusalOfASealedSegmentKeepsItsText) {
  pb::Operation operation;
  auto& release = *operation.mutable_release_segment();
  release.set_segment_id(segment_id_);
  release.set_client_id(1);
  release.set_seals(true);
  ASSERT_TRUE(get_operation_status(operation).is_ok());

  const Status status = apply_mutation(make_close(kFilePath, 300, 1, {make_extent(0, segment_id_, 0)}));
  ASSERT_TRUE(status.has_error(ErrorCode::kSealed));
  EXPECT_EQ(status.get_error().message,
            fmt::format("an extent lies past the sealed length of segment {}", SegmentId{segment_id_}));
}

}  // namespace
}  // namespace paldera::metadata
