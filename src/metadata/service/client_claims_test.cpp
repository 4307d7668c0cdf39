#include "metadata/state/limits.h"
#include "proto/site_loss.pb.h"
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

TEST_F(ClientClaimsTest, RepeatedRequestIdReturnsNoChecksumOfAnotherKeysFile) {
  admin_.require_mutations({make_close("/b/p/d/other", 1, 5)});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  const pb::Mutation change = writer.complete_mutation(make_chmod("/b/p/d/other", 0600));
  writer.require_mutations({change});
  pb::Mutation repetition = change;
  *repetition.mutable_write_file() = make_close("/b/p/d/own").write_file();
  EXPECT_EQ(require_value(writer.apply_mutation(repetition)).entry().checksum(), 0U);
}

TEST_F(ClientClaimsTest, KeyWithoutAReadGrantGetsNoDigestOfADeletedFileOrFromAnAttribute) {
  pb::Mutation close = make_close("/b/p/d/f", 1, 5);
  pb::ExtendedAttribute& attribute = *close.mutable_write_file()->mutable_attributes()->add_extended();
  attribute.set_name("user.s3.x-amz-checksum-sha256");
  attribute.set_value("digest");
  admin_.require_mutations({close});
  MetadataCaller deleter(site_, "deleter", {{pb::PERMISSION_DELETE, "/b/p"}});
  EXPECT_EQ(require_value(deleter.look_up_entry("/b/p/d/f")).entry().attributes().extended_size(), 0);
  deleter.require_mutations({make_delete("/b/p/d/f")});
  pb::ListDeletedFiles::Request request;
  request.set_path(kDataset);
  EXPECT_EQ(require_value(deleter.call_method<pb::ListDeletedFiles>(kDataset, request)).files(0).entry().checksum(),
            0U);
}

TEST_F(ClientClaimsTest, CloseWithoutAReadGrantConfirmsNoGuessOfALostOrDeletedFile) {
  site_.set_role(pb::SITE_ROLE_PRIMARY);
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  const auto guess_checksum = [&](const pb::Entry& entry, std::uint64_t checksum) {
    pb::Mutation guess = make_close(entry.path(), 1, checksum);
    guess.mutable_write_file()->set_identical_file_id(entry.sequence());
    return describe_outcome(writer.apply_mutation(guess));
  };
  const pb::Entry deleted = require_value(admin_.apply_mutation(make_close("/b/p/d/deleted", 1, 5))).entry();
  const pb::Entry lost = require_value(admin_.apply_mutation(make_close("/b/p/d/lost", 1, 5))).entry();
  pb::Mutation record;
  record.set_dataset_path(kDataset);
  record.mutable_record_lost_file()->set_file_id(lost.sequence());
  admin_.require_mutations({make_delete(deleted.path()), record});
  for (const pb::Entry& entry : {deleted, lost}) {
    const std::string wrong_guess_outcome = guess_checksum(entry, 4);
    EXPECT_EQ(guess_checksum(entry, 5), wrong_guess_outcome);
  }
}

TEST_F(ClientClaimsTest, FileThatClaimsToBeIdenticalSharesTheRowsOfTheDeletedFile) {
  site_.set_role(pb::SITE_ROLE_PRIMARY);
  const std::string path = "/b/p/d/f";
  const std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  const auto close_file = [&](std::uint64_t chunk_offset, std::uint64_t identical_file_id) {
    pb::Mutation close = make_close(path, 300, 5, {make_extent(0, segment_id, chunk_offset)});
    close.mutable_write_file()->set_identical_file_id(identical_file_id);
    return admin_.apply_mutation(close);
  };
  // The first repetition shares inline extents, and the second one a list.
  std::uint64_t file_id = require_value(close_file(0, 0)).entry().sequence();
  for (const std::uint64_t chunk_offset : {100, 200}) {
    admin_.require_mutations({make_delete(path)});
    file_id = require_value(close_file(chunk_offset, file_id)).entry().sequence();
  }
  admin_.require_mutations({make_purge(kDataset)});
  site_.set_role(pb::SITE_ROLE_STANDALONE);  // Releases the purged files.
  world_.run_for(30s);
  const pb::Layout layout = require_value(admin_.get_layout(kDataset, file_id)).layout();
  ASSERT_EQ(layout.extents_size(), 1);
  EXPECT_EQ(layout.extents(0).chunk_offset(), 0U);

  admin_.require_mutations({make_delete(path), make_purge(kDataset)});
  world_.run_for(30s);
  pb::GetSegments::Request request;
  request.add_segment_ids(segment_id);
  EXPECT_EQ(require_value(admin_.call_method<pb::GetSegments>(kDataset, request)).segments_size(), 0);
}

TEST_F(ClientClaimsTest, ClaimToBeIdenticalToALostFileReleasesNoName) {
  site_.set_role(pb::SITE_ROLE_PRIMARY);
  pb::Mutation close = make_close("/b/p/d/f", 1, 5);
  const pb::Entry lost = require_value(admin_.apply_mutation(close)).entry();
  pb::Mutation record;
  record.set_dataset_path(kDataset);
  record.mutable_record_lost_file()->set_file_id(lost.sequence());
  admin_.require_mutations({record, make_delete(lost.path())});
  close.mutable_write_file()->set_identical_file_id(lost.sequence());
  EXPECT_TRUE(has_error(admin_.apply_mutation(close), ErrorCode::kNameNotReleased));
}

TEST_F(ClientClaimsTest, KeyWithoutAReadGrantGetsNoChecksumOfAStagedFileAndCanOnlyReplaceIt) {
  pb::Mutation mutation;
  mutation.set_dataset_path(kDataset);
  mutation.mutable_stage_dataset();
  admin_.require_mutations({make_mkdir(kDataset), mutation, make_close("/b/p/d/f", 1, 5)});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  EXPECT_EQ(require_value(writer.look_up_entry("/b/p/d/f")).entry().checksum(), 0U);
  EXPECT_EQ(require_value(writer.apply_mutation(make_chmod("/b/p/d/f", 0600))).entry().checksum(), 0U);
  mutation.mutable_open_staged_file()->set_path("/b/p/d/f");
  mutation.mutable_open_staged_file()->set_draft_id(7);
  EXPECT_TRUE(has_error(writer.apply_mutation(mutation), ErrorCode::kPermissionDenied));
  mutation.mutable_open_staged_file()->set_truncates(true);
  EXPECT_TRUE(is_ok(writer.apply_mutation(mutation)));
}

TEST_F(ClientClaimsTest, LeaseThatAwaitsATruncationRevealsNoChecksumAndAcceptsNoWrite) {
  pb::Mutation mutation;
  mutation.set_dataset_path(kDataset);
  mutation.mutable_stage_dataset();
  admin_.require_mutations({make_mkdir(kDataset), mutation, make_close("/b/p/d/f", 1, 5)});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  pb::Mutation::OpenStagedFile& request = *mutation.mutable_open_staged_file();
  request.set_path("/b/p/d/f");
  request.set_draft_id(7);
  request.set_awaits_truncation(true);
  const pb::Entry entry = require_value(writer.apply_mutation(mutation)).entry();
  EXPECT_EQ(entry.size(), 1U);
  EXPECT_EQ(entry.checksum(), 0U);
  pb::Mutation write = make_draft_write("/b/p/d/f", 7, pb::DRAFT_KIND_STAGED, 1);
  write.mutable_write_file()->set_advances_version(true);
  EXPECT_TRUE(has_error(writer.apply_mutation(write), ErrorCode::kConflict));
  request.set_awaits_truncation(false);
  EXPECT_TRUE(has_error(writer.apply_mutation(mutation), ErrorCode::kConflict));
  request.set_truncates(true);
  EXPECT_EQ(require_value(writer.apply_mutation(mutation)).entry().size(), 0U);
  EXPECT_TRUE(is_ok(writer.apply_mutation(write)));
}

TEST_F(ClientClaimsTest, StagedDraftAcceptsNoMutationBetweenTheStepsOfItsTruncatingOpen) {
  constexpr std::uint64_t kRowCount = 2 * kMaxStepItemCount;
  pb::Mutation open;
  open.set_dataset_path(kDataset);
  open.mutable_stage_dataset();
  admin_.require_mutations({make_mkdir(kDataset), open});
  const std::uint64_t segment_id = admin_.open_segment_id(kDataset);
  std::vector<pb::Extent> extents;
  Checksum checksum = 0;
  for (std::uint64_t index = 0; index < kRowCount; ++index) {
    extents.push_back(make_extent(300 * index, segment_id, 100 * index));
    extents.back().set_data_checksum(index + 1);
    checksum = combine_checksums(checksum, index + 1, 300);
  }
  admin_.require_mutations({make_close("/b/p/d/f", 300 * kRowCount, checksum, extents)});

  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}, {pb::PERMISSION_READ, "/b/p/d/own"}});
  open.mutable_open_staged_file()->set_path("/b/p/d/own");
  open.mutable_open_staged_file()->set_draft_id(7);
  const pb::Mutation readable_open = open;
  open.mutable_open_staged_file()->set_path("/b/p/d/f");
  open.mutable_open_staged_file()->set_truncates(true);
  const pb::Mutation draft_write = make_draft_write("/b/p/d/f", 7, pb::DRAFT_KIND_STAGED, 300);
  pb::Mutation version_write = draft_write;  // Its entry would have the checksum of the first row.
  version_write.mutable_write_file()->set_advances_version(true);
  pb::Mutate::Request request;
  for (const pb::Mutation& mutation : {open, readable_open, draft_write, version_write}) {
    *request.add_mutations() = writer.complete_mutation(mutation);
  }
  const pb::Mutate::Response response = require_value(writer.call_method<pb::Mutate>(kDataset, request));
  EXPECT_TRUE(is_ok(from_proto(response.results(0).status())));
  for (int index = 1; index < request.mutations_size(); ++index) {
    EXPECT_TRUE(has_error(from_proto(response.results(index).status()), ErrorCode::kConflict)) << "index=" << index;
    EXPECT_EQ(response.results(index).entry().checksum(), 0U) << "index=" << index;
  }
  EXPECT_EQ(require_value(writer.apply_mutation(version_write)).entry().checksum(), extend_checksum_with_zeros(0, 300));
}

TEST_F(ClientClaimsTest, ExtentHasNeitherAVersionNorOversizedCellsNorTheRowOfAnotherExtent) {
  admin_.require_mutations({make_mkdir("/b")});
  MetadataCaller writer(site_, "writer", {{pb::PERMISSION_WRITE, "/b/p"}});
  pb::Extent extent = make_extent(0, writer.open_segment_id(kDataset), 0);
  extent.set_length(297);
  EXPECT_TRUE(has_error(writer.apply_mutation(make_close("/b/p/d/f", 300, 1, {extent})), ErrorCode::kInvalidArgument));
  extent.set_length(298);
  extent.set_version(9);
  const pb::Mutation draft_write = make_draft_write("/b/p/d/f", 7, pb::DRAFT_KIND_UPLOAD, 300, {extent});
  writer.require_mutations({draft_write, draft_write, make_draft_close("/b/p/d/f", 7, 300)});
  EXPECT_EQ(require_value(admin_.look_up_entry("/b/p/d/f", true)).layout().extents(0).version(), 0U);
  EXPECT_TRUE(has_error(writer.apply_mutation(make_close("/b/p/d/g", 300, 1, {extent})), ErrorCode::kInvalidArgument));
}

TEST_F(ClientClaimsTest, OutcomesThatExceedAFrameAreReturnedToRepetitions) {
  pb::Mutation close = make_close("/b/p/d/f");
  pb::ExtendedAttribute& attribute = *close.mutable_write_file()->mutable_attributes()->add_extended();
  attribute.set_name("user.large");
  attribute.set_value(std::string(32'740, 'v'));
  admin_.require_mutations({close});
  pb::Mutate::Request request;
  while (request.mutations_size() < 512)
    *request.add_mutations() = admin_.complete_mutation(make_chmod("/b/p/d/f", 0600));
  const Result<pb::Mutate::Response> response = admin_.call_method<pb::Mutate>(kDataset, request);
  ASSERT_TRUE(is_ok(response));
  EXPECT_TRUE(is_ok(from_proto(response->results(0).status())));
  EXPECT_TRUE(has_error(from_proto(response->results(511).status()), ErrorCode::kUnavailable));
  const std::uint64_t last_sequence = admin_.get_dataset(kDataset).last_sequence();
  EXPECT_TRUE(is_ok(admin_.apply_mutation(request.mutations(511))));
  EXPECT_EQ(admin_.get_dataset(kDataset).last_sequence(), last_sequence);
}

}  // namespace
}  // namespace paldera::metadata
