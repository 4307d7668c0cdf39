#include "metadata/state/removed_segments.h"

#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class RemovedSegments : public StateMachineTest {
 protected:
  std::uint64_t create_segment(std::uint64_t minimum_serial = 0) {
    pb::Operation operation;
    pb::Operation::AssignSegment& assignment = *operation.mutable_assign_segment();
    for (std::uint32_t server_id = 1; server_id <= 6; ++server_id) assignment.add_server_ids(server_id);
    assignment.set_minimum_serial(minimum_serial);
    return apply_operation(operation).segment().segment_id();
  }

  void remove_segment(std::uint64_t segment_id) {
    pb::Operation operation;
    operation.set_seal_segment_id(segment_id);
    apply_operation(operation);
    operation.set_remove_segment_id(segment_id);
    apply_operation(operation);
  }
};

TEST_F(RemovedSegments, RecordsExactlyTheRemovedSegmentsInAtMostOneRangeMoreThanLiveSegments) {
  std::vector<std::uint64_t> segment_ids{segment_id_};
  while (segment_ids.size() < 100) segment_ids.push_back(create_segment());
  SimulatedWorld().get_random().shuffle_elements(segment_ids);
  for (std::size_t removed_count = 1; removed_count <= segment_ids.size(); ++removed_count) {
    remove_segment(segment_ids[removed_count - 1]);
    for (std::size_t index = 0; index < segment_ids.size(); ++index) {
      ASSERT_EQ(is_segment_removed(store_, SegmentId{segment_ids[index]}), index < removed_count);
    }
    ASSERT_LE(list_keys(Table::kRemovedSegments).size(), segment_ids.size() - removed_count + 1);
  }
}

TEST_F(RemovedSegments, NeitherALostKeyNorASkippedSerialCountsAsRemoved) {
  const std::uint64_t lost_id = create_segment();
  const std::uint64_t last_id = create_segment(1000);
  EXPECT_EQ(get_segment_serial(SegmentId{last_id}), 1000);
  store_.erase_value(make_key(Table::kSegment, lost_id));
  for (const std::uint64_t segment_id : {segment_id_, lost_id, last_id}) remove_segment(segment_id);
  EXPECT_FALSE(is_segment_removed(store_, SegmentId{lost_id}));
  EXPECT_FALSE(is_segment_removed(store_, SegmentId{last_id - 1}));
  EXPECT_TRUE(is_segment_removed(store_, SegmentId{last_id}));
}

}  // namespace
}  // namespace paldera::metadata
