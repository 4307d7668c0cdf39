#include "support/metadata_site_pair.h"

namespace paldera::metadata {
namespace {

class ReplicationTest : public testing::Test, protected SitePair {};

TEST_F(ReplicationTest, DatasetIsInvisibleUntilItsAncestorsArePublished) {
  primary.require_mutations({make_close("/b/p/d/f", 300, 1, {make_extent(0, primary.open_segment_id(kDataset), 0)})});
  const pb::Extent extent = make_extent(0, replica.open_segment_id(kDataset), 0);
  replica.require_mutations({make_draft_write("/b/p/d/f", 5, pb::DRAFT_KIND_UPLOAD, 300, {extent})});
  pb::Mutation publication = make_apply_event(kDataset, require_value(primary.read_events(kDataset)).events(0));
  publication.mutable_apply_event()->set_draft_id(5);
  EXPECT_TRUE(has_error(replica.apply_mutation(publication), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(replica.read_events(kDataset), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(replica.list_entries(kDataset), ErrorCode::kNotFound));

  for (const char* path : {"/", "/b", "/b/p"}) ASSERT_EQ(replicate_dataset(path, true), 1);
  replica.require_mutations({publication, publication});
  EXPECT_EQ(require_value(replica.get_layout(kDataset, 1)).layout().extents_size(), 1);
  EXPECT_FALSE(require_value(primary.look_up_entry("/b/p/d/f")).entry().is_remote_safe());
  EXPECT_EQ(primary.get_summary(kDataset).backlog_bytes(), 300U);
  replicate_backlog();
  EXPECT_TRUE(require_value(primary.look_up_entry("/b/p/d/f")).entry().is_remote_safe());
  EXPECT_EQ(primary.get_summary(kDataset).backlog_bytes(), 0U);
  EXPECT_EQ(primary.get_summary(kDataset).acknowledged_bytes(), 300U);
}

class ReservationTest : public ReplicationTest {
 protected:
  // Two files of 300 bytes are at the primary, and their rows are reserved at the replica.
  ReservationTest() {
    primary.require_mutations({make_close("/b/p/d/f", 300), make_close("/b/p/d/g", 300)});
    for (const char* path : {"/", "/b", "/b/p"}) replicate_dataset(path, true);
    segment_id_ = replica.open_segment_id(kDataset);
    replica.require_mutations({make_reservation(5, 200)});
  }

  pb::Mutation make_reservation(std::uint64_t draft_id, std::uint64_t length) const {
    pb::Mutation mutation;
    mutation.set_dataset_path(kDataset);
    mutation.mutable_reserve_rows()->set_draft_id(draft_id);
    pb::RowReservation& reservation = *mutation.mutable_reserve_rows()->add_reservations();
    reservation.set_segment_id(segment_id_);
    reservation.set_end_offset(length);
    reservation.set_length(length);
    return mutation;
  }

  pb::Mutation make_publication(int event_index, std::uint64_t chunk_offset, std::uint64_t draft_id = 0) {
    pb::Mutation mutation =
        make_apply_event(kDataset, require_value(primary.read_events(kDataset)).events(event_index));
    *mutation.mutable_apply_event()->add_extents() = make_extent(0, segment_id_, chunk_offset);
    mutation.mutable_apply_event()->set_draft_id(draft_id);
    return mutation;
  }

  std::uint64_t segment_id_ = 0;
};

TEST_F(ReservationTest, RowsOutliveTheSealAndTheirSpaceIsFreedWithTheFiles) {
  world.run_for(20s);
  EXPECT_EQ(replica.get_summary(kDataset).open_segment_count(), 0U);
  EXPECT_EQ(replica.get_summary(kDataset).dead_bytes(), 0U);
  EXPECT_TRUE(has_error(replica.apply_mutation(make_reservation(7, 300)), ErrorCode::kSealed));
  EXPECT_TRUE(has_error(replica.apply_mutation(make_publication(0, 200)), ErrorCode::kSealed));
  replica.require_mutations({make_publication(0, 0), make_publication(1, 100, 5), make_publication(1, 100, 5)});
  EXPECT_EQ(require_value(replica.get_layout(kDataset, 2)).layout().extents(0).chunk_offset(), 100U);

  primary.require_mutations({make_delete("/b/p/d/f"), make_delete("/b/p/d/g"), make_purge(kDataset)});
  replicate_backlog();
  world.run_for(10s);
  EXPECT_EQ(replica.get_summary(kDataset).segment_count(), 0U);
}

TEST_F(ReservationTest, ExpiredRowsAreFreedAndNeverPublished) {
  world.run_for(90s);
  EXPECT_EQ(replica.get_summary(kDataset).segment_count(), 0U);
  EXPECT_TRUE(has_error(replica.apply_mutation(make_publication(0, 0)), ErrorCode::kSealed));
}

TEST_F(ReservationTest, ContentMustCoverTheFileExactlyOnce) {
  pb::Mutation publication = make_publication(0, 0);
  publication.mutable_apply_event()->mutable_extents(0)->set_length(299);
  EXPECT_TRUE(has_error(replica.apply_mutation(publication), ErrorCode::kInvalidArgument));
  replica.require_mutations(
      {make_draft_write("/b/p/d/f", 7, pb::DRAFT_KIND_UPLOAD, 150, {make_extent(0, segment_id_, 200, 50)})});
  publication.mutable_apply_event()->clear_extents();
  for (int part_count = 1; part_count <= 2; ++part_count) {
    publication.mutable_apply_event()->add_part_draft_ids(7);
    EXPECT_TRUE(has_error(replica.apply_mutation(publication), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(
      has_error(MetadataCaller(replica_site).apply_mutation(make_reservation(9, 1)), ErrorCode::kPermissionDenied));
}

TEST_F(ReplicationTest, RemovalAndRecreationArePublishedInThePrimarysOrder) {
  primary.require_mutations({make_close("/b/p/d/f")});
  replicate_backlog();
  primary.require_mutations({make_delete("/b/p/d/f"), make_rmdir(kDataset), make_close("/b/p/d/g")});
  EXPECT_EQ(replicate_dataset("/b/p", true), 0);    // The removal of the entry waits for the tombstone.
  EXPECT_EQ(replicate_dataset(kDataset, true), 2);  // The new file waits for the new entry.
  EXPECT_EQ(replicate_dataset("/b/p", true), 2);
  EXPECT_EQ(replicate_dataset(kDataset, true), 1);
  EXPECT_THAT(replica.list_sort_keys(kDataset), testing::ElementsAre("g"));
}

TEST_F(ReplicationTest, PromotedSiteCompletesAReplicatedRemoval) {
  primary.require_mutations({make_mkdir(kDataset)});
  replicate_backlog();
  primary.require_mutations({make_rmdir(kDataset)});
  ASSERT_EQ(replicate_dataset(kDataset, false), 1);
  replica_site.set_role(pb::SITE_ROLE_PROMOTED);
  world.run_for(10s);
  EXPECT_THAT(replica.list_sort_keys("/b/p"), testing::IsEmpty());
}

TEST_F(ReplicationTest, GapsAndOtherHistoriesAreRefused) {
  primary.require_mutations({make_close("/b/p/d/1")});
  replicate_backlog();
  primary.require_mutations({make_close("/b/p/d/2"), make_close("/b/p/d/3")});
  auto events = require_value(primary.read_events(kDataset)).events();
  events[0].set_digest(1);
  events[1].set_path("/b/p/d/other");
  for (const pb::Event& event : events) {
    EXPECT_TRUE(has_error(replica.apply_mutation(make_apply_event(kDataset, event)), ErrorCode::kConflict));
  }
  pb::Dataset diverged = primary.get_dataset(kDataset);
  diverged.set_last_digest(1);
  EXPECT_TRUE(has_error(primary.apply_mutation(make_acknowledgement(diverged)), ErrorCode::kConflict));
}

TEST_F(ReplicationTest, CreateOfAVacatedNameWaitsForTheAcknowledgement) {
  primary.require_mutations(
      {make_close("/b/p/d/a/f"), make_close("/b/p/d/g"), make_rename("/b/p/d/a", "/b/p/d/c"), make_delete("/b/p/d/g")});
  EXPECT_TRUE(has_error(primary.apply_mutation(make_close("/b/p/d/g")), ErrorCode::kNameNotReleased));
  pb::Mutation compared_close = make_close("/b/p/d/g");
  compared_close.mutable_write_file()->set_identical_file_id(3);
  primary.require_mutations({compared_close});
  EXPECT_TRUE(has_error(primary.apply_mutation(make_close("/b/p/d/a/f", 2)), ErrorCode::kNameNotReleased));

  std::optional<Status> outcome;
  TaskGroup tasks;
  tasks.spawn_task(
      [&]() -> Task<void> { outcome = to_status(co_await primary.start_mutation(make_close("/b/p/d/a/f", 2))); });
  world.run_for(500ms);
  EXPECT_FALSE(outcome);
  replicate_backlog();
  ASSERT_TRUE(world.run_until([&] { return outcome.has_value(); }, 100ms));
  EXPECT_TRUE(is_ok(*outcome));
}

TEST_F(ReplicationTest, PurgedFileKeepsItsSegmentUntilTheAcknowledgement) {
  const pb::Extent extent = make_extent(0, primary.open_segment_id(kDataset), 0);
  primary.require_mutations({make_close("/b/p/d/f", 300, 1, {extent}), make_delete("/b/p/d/f"), make_purge(kDataset)});
  world.run_for(15s);
  EXPECT_EQ(require_value(primary.get_layout(kDataset, 1)).layout().segments(0).segment().length(), 100U);
  EXPECT_TRUE(has_error(MetadataCaller(primary_site).get_layout(kDataset, 1), ErrorCode::kNotFound));
  replicate_backlog();
  world.run_for(3s);
  EXPECT_EQ(primary.get_summary(kDataset).segment_count(), 0U);
}

TEST_F(ReplicationTest, LostFileIsNeverRemoteSafeOrReadAsZeros) {
  pb::Mutation loss;
  loss.set_dataset_path(kDataset);
  loss.mutable_record_lost_file()->set_file_id(1);
  primary.require_mutations({make_close("/b/p/d/f"), loss});
  replicate_backlog();
  EXPECT_FALSE(require_value(primary.look_up_entry("/b/p/d/f")).entry().is_remote_safe());
  EXPECT_TRUE(has_error(replica.get_layout(kDataset, 1), ErrorCode::kDataLoss));
  EXPECT_EQ(require_value(replica.look_up_entry("/b/p/d/f", true)).layout().end_offset(), 0U);

  pb::Mutation relocation = make_close("/b/p/d/f");
  relocation.mutable_write_file()->set_relocated_file_id(1);
  replica.require_mutations({relocation});
  EXPECT_FALSE(require_value(replica.get_layout(kDataset, 1)).entry().is_lost());
}

TEST_F(ReplicationTest, PromotedSiteAcceptsOnlyNewDatasets) {
  primary.require_mutations({make_close("/b/p/d/f", 300), make_mkdir("/b/p/unwritten")});
  for (const char* path : {"/", "/b", "/b/p"}) replicate_dataset(path, true);
  pb::Mutation publication = make_apply_event(kDataset, require_value(primary.read_events(kDataset)).events(0));
  *publication.mutable_apply_event()->add_extents() = make_extent(0, replica.open_segment_id(kDataset), 0);
  replica.require_mutations({publication});
  replicate_dataset(kDataset, true);
  replicate_backlog();
  MetadataCaller admin(replica_site);
  EXPECT_TRUE(has_error(admin.apply_mutation(make_close("/b/p/new/f")), ErrorCode::kReadOnlySite));
  EXPECT_TRUE(has_error(admin.open_segment("/b/p/new"), ErrorCode::kReadOnlySite));

  replica_site.set_role(pb::SITE_ROLE_PROMOTED);
  const pb::Event event = require_value(primary.read_events(kDataset)).events(0);
  EXPECT_TRUE(has_error(replica.apply_mutation(make_apply_event(kDataset, event)), ErrorCode::kReadOnlySite));
  for (const pb::Mutation& mutation :
       {make_close("/b/p/d/g"), make_close("/b/p/unwritten/f"), make_delete("/b/p/d/f")}) {
    EXPECT_TRUE(has_error(admin.apply_mutation(mutation), ErrorCode::kReadOnlySite));
  }
  EXPECT_TRUE(has_error(admin.open_segment(kDataset), ErrorCode::kReadOnlySite));
  admin.require_mutations({make_close("/b/p/new/f"), make_chmod("/b/p/new", 0700)});
  EXPECT_TRUE(has_error(admin.apply_mutation(make_chmod("/b/p/d", 0700)), ErrorCode::kReadOnlySite));
  admin.require_mutations({make_finish(kDataset), make_finish("/b/p"), make_close("/b/p/newer/f")});
  EXPECT_TRUE(has_error(admin.apply_mutation(make_close("/b/p/d/g")), ErrorCode::kDatasetFinished));

  EXPECT_EQ(admin.get_summary(kDataset).backlog_event_count(), 0U);
  replica_site.set_role(pb::SITE_ROLE_PRIMARY);
  EXPECT_EQ(admin.get_dataset(kDataset).remote_safe_sequence(), 0U);
  EXPECT_EQ(admin.get_dataset(kDataset).backlog_bytes(), 300U);

  primary_site.set_role(pb::SITE_ROLE_FENCED);
  EXPECT_TRUE(has_error(primary.apply_mutation(make_close("/b/p/d/g")), ErrorCode::kReadOnlySite));
  EXPECT_TRUE(has_error(primary.open_segment(kDataset), ErrorCode::kReadOnlySite));
}

TEST_F(ReplicationTest, ListingWithAMapVersionFencesLaterLeaders) {
  primary.require_mutations({make_close("/b/p/d/f")});
  pb::ListDatasets::Request request;
  request.set_min_map_version(1);
  EXPECT_FALSE(primary.call_method<pb::ListDatasets>(kDataset, request).is_ok());
  pb::ClusterMap fenced_map = primary_site.map;
  fenced_map.set_version(1);
  fenced_map.set_role(pb::SITE_ROLE_FENCED);
  const ServerId leader_id = primary_site.find_leader(kDataset);
  primary_site.servers.at(leader_id).fixture.get_view().update_map(fenced_map);
  ASSERT_TRUE(is_ok(primary.call_method<pb::ListDatasets>(kDataset, request)));
  primary_site.servers.erase(leader_id);
  EXPECT_TRUE(has_error(primary.apply_mutation(make_close("/b/p/d/g")), ErrorCode::kReadOnlySite));
}

TEST_F(ReplicationTest, OnlyReadsByUsersAreObserved) {
  std::vector<std::string> observed_paths;
  for (auto& [id, server] : replica_site.servers) {
    server.service->set_read_observer([&](std::string_view path) { observed_paths.emplace_back(path); });
  }
  EXPECT_TRUE(has_error(replica.look_up_entry("/b/p/other/f"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(MetadataCaller(replica_site).look_up_entry("/b/p/d/f"), ErrorCode::kNotFound));
  EXPECT_THAT(observed_paths, testing::ElementsAre(kDataset));
}

}  // namespace
}  // namespace paldera::metadata
