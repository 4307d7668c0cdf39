#include "support/metadata_harness.h"

namespace paldera::metadata {
namespace {

using testing::ElementsAre;

class AuthorizationTest : public MetadataServiceTest {
 protected:
  // The rows of the two files alternate in one segment.
  AuthorizationTest() : segment_id_(admin_.open_segment_id(kDataset)) {
    admin_.require_mutations(
        {make_close("/b/p/d/secret", 300, 1, {make_extent(0, segment_id_, 100)}),
         make_close("/b/p/d/public/f", 600, 1, {make_extent(0, segment_id_, 0), make_extent(300, segment_id_, 200)}),
         make_close("/b/p/other/f")});
  }

  static testing::AssertionResult is_denied(const auto& result) {
    return has_error(result, ErrorCode::kPermissionDenied);
  }

  std::uint64_t segment_id_;
  MetadataCaller reader_{site_, "READER", {{pb::PERMISSION_READ, "/b/p/d/public"}}};
  MetadataCaller writer_{site_, "WRITER", {{pb::PERMISSION_WRITE, kDataset}, {pb::PERMISSION_READ, "/b/p/d/public"}}};
};

TEST_F(AuthorizationTest, AncestorsShowOnlyWhatLeadsToTheGrant) {
  EXPECT_THAT(reader_.list_sort_keys("/b/p"), ElementsAre("d/"));
  EXPECT_THAT(reader_.list_sort_keys(kDataset), ElementsAre("public/"));
  EXPECT_TRUE(is_ok(reader_.look_up_entry("/b/p")));
  EXPECT_TRUE(is_denied(reader_.look_up_entry("/b/p/d/secret")));
  EXPECT_TRUE(is_denied(reader_.look_up_entry("/b/p/d/absent")));
  EXPECT_TRUE(is_denied(reader_.list_entries("/b/p/other")));
  EXPECT_TRUE(is_denied(reader_.read_events("/b/p/other")));
  EXPECT_TRUE(is_denied(reader_.get_layout(kDataset, 1)));
  EXPECT_TRUE(is_denied(writer_.look_up_entry("/b/p/d/secret", true)));
}

TEST_F(AuthorizationTest, EventsOutsideTheGrantAreSkipped) {
  admin_.require_mutations({make_rename("/b/p/d/public/f", "/b/p/d/secret2"), make_close("/b/p/d/secret3")});
  const pb::ReadEvents::Response response = require_value(reader_.read_events(kDataset));
  EXPECT_EQ(response.events_size(), 3);
  EXPECT_EQ(response.next_sequence(), 6U);
  EXPECT_THAT(response.DebugString(), testing::Not(testing::HasSubstr("secret")));
  for (const pb::Layout& layout : response.layouts()) EXPECT_EQ(layout.segments_size(), 0);
}

TEST_F(AuthorizationTest, CapabilityOfANarrowKeyExcludesOtherFilesRows) {
  const pb::Layout first_page = require_value(reader_.look_up_entry("/b/p/d/public/f", true)).layout();
  ASSERT_EQ(first_page.end_offset(), 300U);
  const pb::Layout second_page = require_value(reader_.get_layout(kDataset, 3, 300)).layout();
  EXPECT_EQ(second_page.end_offset(), 600U);
  const KeyRing& key_ring = site_.servers.begin()->second.fixture.get_key_ring();
  const auto principal = require_value(key_ring.find_principal("READER"));
  const auto can_read = [&](const pb::Layout& layout, std::uint64_t offset, std::uint64_t length) {
    return key_ring.check_capability(layout.segments(0).capability(), *principal, segment_id_, offset, length, false)
        .is_ok();
  };
  EXPECT_TRUE(can_read(first_page, 0, 100));
  EXPECT_TRUE(can_read(second_page, 200, 100));
  EXPECT_FALSE(can_read(first_page, 100, 1));
  EXPECT_FALSE(can_read(second_page, 199, 1));
}

TEST_F(AuthorizationTest, WriterCannotMakeOtherBytesReadable) {
  const pb::Mutation alias = make_close("/b/p/d/public/alias", 300, 1, {make_extent(0, segment_id_, 100)});
  EXPECT_TRUE(has_error(writer_.apply_mutation(alias), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(is_denied(writer_.apply_mutation(make_rename("/b/p/d/secret", "/b/p/d/public/secret"))));
  admin_.require_mutations({make_draft_write("/b/p/d/open", 7, pb::DRAFT_KIND_UPLOAD, 9)});
  EXPECT_TRUE(has_error(writer_.apply_mutation(make_draft_close("/b/p/d/public/g", 7, 9)), ErrorCode::kExpired));
  ASSERT_TRUE(is_ok(admin_.release_segment(kDataset, segment_id_, 300, false)));
  EXPECT_NE(writer_.open_segment_id(kDataset), segment_id_);
}

TEST_F(AuthorizationTest, EachMutationNeedsItsOwnGrant) {
  const std::string path = "/b/p/d/public/f";
  for (const pb::Mutation& mutation : {make_close(path + "2"), make_mkdir(path + "2"), make_chmod(path, 0),
                                       make_rename(path, path + "2"), make_finish(kDataset)}) {
    EXPECT_TRUE(is_denied(reader_.apply_mutation(mutation)));
  }
  EXPECT_TRUE(is_denied(reader_.open_segment(kDataset)));
  for (const pb::Mutation& mutation : {make_delete(path), make_restore(path), make_purge(kDataset),
                                       make_rmdir("/b/p/d/public"), make_close("/b/p/other/g")}) {
    EXPECT_TRUE(is_denied(writer_.apply_mutation(mutation)));
  }
  EXPECT_TRUE(is_denied(admin_.apply_mutation(make_acknowledgement(admin_.get_dataset(kDataset)))));
  EXPECT_TRUE(is_denied(writer_.call_method<pb::ListDatasets>(kDataset)));
  EXPECT_TRUE(is_denied(admin_.call_method<pb::ReportChunks>(kDataset)));
  MetadataCaller(site_, "DELETER", {{pb::PERMISSION_DELETE, "/b"}})
      .require_mutations({make_delete(path), make_restore(path)});
}

TEST_F(AuthorizationTest, OnlyAnAdminCreatesABeamline) {
  MetadataCaller caller(site_, "SITEWRITER", {{pb::PERMISSION_WRITE, "/"}});
  EXPECT_TRUE(is_denied(caller.apply_mutation(make_close("/new/p/d/f"))));
  EXPECT_TRUE(is_denied(caller.apply_mutation(make_mkdir("/new"))));
  EXPECT_TRUE(is_denied(caller.open_segment("/new")));
  admin_.require_mutations({make_mkdir("/new")});
  caller.require_mutations({make_close("/new/f"), make_close("/new/p/d/f")});
}

}  // namespace
}  // namespace paldera::metadata
