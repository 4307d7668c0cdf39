#include "metadata/service/list_packed_segments.h"

#include <gtest/gtest.h>

#include "topology/packed_segments.h"

namespace paldera::metadata {
namespace {

constexpr int kChunkCount = 3;

class MapReader final : public KeyValueReader {
 public:
  std::optional<std::string> get_value(std::string_view) const override { return std::nullopt; }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    for (auto entry = values.lower_bound(begin); entry != values.end() && entry->first < end; ++entry) {
      if (!visitor(entry->first, entry->second)) return;
    }
  }

  std::map<std::string, std::string, std::less<>> values;
};

// The parameter is the distance between the segments that have a chunk on server 1.
class PackedListing : public testing::TestWithParam<std::uint64_t> {};

TEST_P(PackedListing, ReturnsEachSegmentOfTheServerUnchanged) {
  MapReader state;
  std::map<std::uint64_t, std::string> expected;
  for (std::uint64_t id = 1; id <= 1000; ++id) {
    pb::SegmentRecord record;
    pb::Segment& segment = *record.mutable_segment();
    segment.set_segment_id(id);
    segment.set_length(id * 1000);
    segment.set_is_sealed(id % 7 != 0);
    for (std::uint32_t index = 0; index < kChunkCount; ++index) {
      pb::ChunkLocation& chunk = *segment.add_chunks();
      chunk.set_server_id(index + (id % GetParam() == 0 ? 1 : 2));
      chunk.set_generation(id % 3 + index);
      chunk.set_device_id(~id - index);
      chunk.set_tier((id + index) % 2 == 0 ? pb::TIER_FLASH : pb::TIER_CAPACITY);
      chunk.set_is_damaged(id % 11 == index);
      chunk.set_repair_server_id(id % 13 == index ? 9 : 0);
      state.values[make_key(Table::kServerSegment, chunk.server_id(), id)];
    }
    state.values[make_key(Table::kSegment, id)] = record.SerializeAsString();
    if (id % GetParam() == 0) expected[id] = segment.DebugString();
  }

  std::map<std::uint64_t, std::string> listed;
  const auto add_segment = [&](const pb::Segment& segment) {
    EXPECT_TRUE(listed.emplace(segment.segment_id(), segment.DebugString()).second);
  };
  pb::ListPackedSegments::Request request;
  request.set_server_id(1);
  request.set_limit(10);
  for (bool has_more = true; has_more;) {
    const pb::ListPackedSegments::Response page = list_packed_segments(state, request);
    ASSERT_TRUE(visit_packed_segments(page.segments(), kChunkCount, add_segment).is_ok());
    if (page.segments().segment_ids_size() > 0) {
      EXPECT_FALSE(visit_packed_segments(page.segments(), kChunkCount + 1, add_segment).is_ok());
    }
    request.set_start_after(page.next_start_after());
    has_more = page.has_more();
  }
  EXPECT_EQ(listed, expected);
}

INSTANTIATE_TEST_SUITE_P(Densities, PackedListing, testing::Values(1, 3, 17, 18, 19, 100));

}  // namespace
}  // namespace paldera::metadata
