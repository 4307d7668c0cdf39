#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

using ClientClaimsTest = MetadataServiceTest;

TEST_F(ClientClaimsTest, NextWriterOfASegmentCannotCommitTheRowsBeforeItsOwn) {
  const std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  admin_.require_mutations({make_close("/b/p/d/f", 300, 1, {make_extent(0, segment_id, 0)})});
  ASSERT_TRUE(is_ok(admin_.release_segment(kDataset, segment_id, 100, false)));
  MetadataCaller next_writer(site_);
  const auto commit_row = [&](std::uint64_t chunk_offset) {
    return next_writer.apply_mutation(make_close("/b/p/d/g", 300, 1, {make_extent(0, segment_id, chunk_offset)}));
  };
  EXPECT_TRUE(has_error(commit_row(0), ErrorCode::kSealed));
  ASSERT_EQ(next_writer.open_segment_id(kDataset), segment_id);
  EXPECT_TRUE(has_error(commit_row(0), ErrorCode::kSealed));
  EXPECT_TRUE(is_ok(commit_row(100)));
}

TEST_F(ClientClaimsTest, KeyWithoutAReadGrantGetsOnlyTheChecksumsOfItsOwnFiles) {
  admin_.require_mutations({make_close("/b/p/d/other", 1, 5)});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  writer.require_mutations({make_close("/b/p/d/own", 1, 6)});
  EXPECT_EQ(require_value(writer.look_up_entry("/b/p/d/own")).entry().checksum(), 6U);
  EXPECT_EQ(require_value(writer.look_up_entry("/b/p/d/other")).entry().checksum(), 0U);
  EXPECT_EQ(require_value(writer.apply_mutation(make_chmod("/b/p/d/other", 0600))).entry().checksum(), 0U);
  EXPECT_EQ(writer.apply_mutation(make_close("/b/p/d/other", 1, 5)).get_error().message,
            writer.apply_mutation(make_close("/b/p/d/other", 1, 4)).get_error().message);
}

TEST_F(ClientClaimsTest, GrantOnAnAbsentDatasetGivesNoRightToAFileInItsParent) {
  admin_.require_mutations({make_mkdir("/b")});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  EXPECT_TRUE(has_error(writer.apply_mutation(make_close("/b/p")), ErrorCode::kPermissionDenied));
  EXPECT_TRUE(is_ok(writer.apply_mutation(make_close("/b/p/f"))));
}

}  // namespace
}  // namespace paldera::metadata
