#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

class RemovalBackfill : public MetadataServiceTest {
 protected:
  void set_format_version(std::uint32_t format_version) {
    site_.map.mutable_servers(0)->set_format_version(format_version);
    site_.publish_map();
  }

  std::set<std::uint64_t> list_removed_ids(std::uint64_t first_id, std::uint64_t last_id) {
    pb::GetSegments::Request request;
    for (std::uint64_t id = first_id; id <= last_id; ++id) request.add_segment_ids(id);
    const auto response = require_value(admin_.call_method<pb::GetSegments>(kDataset, request));
    return {response.removed_segment_ids().begin(), response.removed_segment_ids().end()};
  }
};

TEST_F(RemovalBackfill, RecordsTheSegmentsThatFormat1Removed) {
  set_format_version(1);
  std::vector<std::uint64_t> ids;
  for (int index = 0; index < 5; ++index) {
    ids.push_back(admin_.open_segment_id(kDataset));
    if (index != 2) ASSERT_TRUE(is_ok(admin_.release_segment(kDataset, ids.back(), 0, true)));
  }
  ASSERT_EQ(get_segment_serial(SegmentId{ids.front()}), 1);
  world_.run_for(1500ms);
  ASSERT_EQ(admin_.get_summary(kDataset).segment_count(), 1);
  EXPECT_THAT(list_removed_ids(ids.front(), ids.back() + 1), testing::IsEmpty());

  set_format_version(2);
  world_.run_for(1500ms);
  EXPECT_EQ(list_removed_ids(ids.front(), ids.back() + 1), (std::set{ids[0], ids[1], ids[3], ids[4]}));
  EXPECT_GT(admin_.open_segment_id(kDataset), ids.back() + 1'000'000);
}

}  // namespace
}  // namespace paldera::metadata
