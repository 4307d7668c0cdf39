#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

TEST(MetadataKeys, IntegersKeepTheirOrderAndValue) {
  std::string previous_key;
  for (const std::uint64_t value : {0UL, 1UL, 255UL, 256UL, 65535UL, 1UL << 40, UINT64_MAX}) {
    const std::string key = make_key(Table::kEvent, value, "\xff");
    EXPECT_LT(previous_key, key);
    EXPECT_LT(key, get_prefix_end(make_key(Table::kEvent, value)));
    std::string_view suffix = std::string_view(key).substr(1);
    EXPECT_EQ(take_key_integer(suffix), value);
    previous_key = key;
  }
}

TEST_F(StateMachineTest, CommitPastTheSealedLengthIsRefused) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/later", 300, 1, {make_row(0, 100)}))));
  seal_test_segment();
  EXPECT_EQ(effects_.sealed_segments.at(0).length(), 200U);
  EXPECT_TRUE(has_error(apply_mutation(make_close("/b/p/d/a/f", 300, 1, {make_row(0, 101)})), ErrorCode::kSealed));
  EXPECT_EQ(outcome_.result().sealed_segment_ids(0), segment_id_);
  EXPECT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/earlier", 300, 1, {make_row(0, 0)}))));
}

TEST_F(StateMachineTest, RowThatARepairCannotHaveVerifiedIsRefused) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/later", 300, 1, {make_row(0, 100)}))));
  const std::uint32_t generation = require_value(begin_chunk_repair(0, 99));
  EXPECT_TRUE(has_error(apply_mutation(make_close("/b/p/d/during", 300, 1, {make_row(0, 0)})), ErrorCode::kSealed));
  ASSERT_TRUE(is_ok(commit_chunk_repair(0, generation)));
  EXPECT_TRUE(has_error(apply_mutation(make_close("/b/p/d/after", 300, 1, {make_row(0, 0)})), ErrorCode::kSealed));
}

TEST_F(StateMachineTest, DraftExtentsAreReplacedAndTruncatedButNeverOverlap) {
  ASSERT_TRUE(is_ok(write_draft(1200, {make_row(0, 0), make_row(300, 100), make_row(900, 200)})));
  for (const std::uint64_t file_offset : {1, 599, 601}) {
    EXPECT_TRUE(has_error(write_draft(1200, {make_row(file_offset, 300)}), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(has_error(write_draft(1000, {}), ErrorCode::kInvalidArgument));
  pb::Extent removal;
  removal.set_file_offset(300);
  ASSERT_TRUE(is_ok(write_draft(1200, {make_row(0, 300), removal, make_row(500, 400)})));
  ASSERT_TRUE(is_ok(write_draft(650, {make_extent(500, segment_id_, 500, 50)})));
  ASSERT_TRUE(is_ok(apply_mutation(make_draft_close(kFilePath, 1, 650))));
  EXPECT_EQ(read_extents(1), (Offsets{{0, 300}, {500, 500}}));
  EXPECT_EQ(read_segment().extent_count(), 2U);
  EXPECT_EQ(list_keys(Table::kSegmentExtent).size(), 2U);
}

TEST_F(StateMachineTest, LargeFileIsTruncatedPublishedAndFreedInBoundedSteps) {
  constexpr std::uint64_t kRowCount = 5000;
  std::vector<pb::Extent> extents;
  for (std::uint64_t index = 0; index < kRowCount; ++index) extents.push_back(make_row(300 * index, 100 * index));
  ASSERT_TRUE(is_ok(write_draft(300 * kRowCount, extents)));
  max_write_count_ = 0;
  ASSERT_TRUE(is_ok(apply_mutation(make_draft_close(kFilePath, 1, 150 * kRowCount))));
  EXPECT_EQ(read_extents(1).size(), kRowCount / 2);
  seal_test_segment();
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  ASSERT_TRUE(is_ok(apply_mutation(make_purge(kFilePath))));
  collect_discarded_lists();
  EXPECT_LT(max_write_count_, 3 * kMaxStepItemCount);

  pb::Operation removal;
  removal.set_remove_segment_id(segment_id_);
  apply_operation(removal);
  EXPECT_EQ(effects_.unreferenced_chunks.size(), 6U);
  for (const Table table : {Table::kExtent, Table::kSegmentExtent, Table::kListOwner, Table::kDraft, Table::kSegment,
                            Table::kServerSegment, Table::kDeadSegment, Table::kDeletedFile, Table::kRetention}) {
    EXPECT_TRUE(list_keys(table).empty()) << static_cast<char>(table);
  }
  EXPECT_EQ(read_summary().undrained_bytes(), 0U);
}

TEST_F(StateMachineTest, DiscardedHistoryNeitherPurgesNorReleasesTheFileThatHasItsFileId) {
  const auto set_role = [&](pb::SiteRole role) {
    command_header_.set_map_version(command_header_.map_version() + 1);
    command_header_.set_role(role);
  };
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath, 300, 7, {make_row(0, 0)}))));
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  set_role(pb::SITE_ROLE_FENCED);
  pb::Mutation discard;
  discard.mutable_mark_history()->set_discarded_digest(read_dataset().dataset().last_digest());
  ASSERT_TRUE(is_ok(apply_mutation(discard)));

  set_role(pb::SITE_ROLE_PROMOTED);
  pb::Operation operation;
  operation.mutable_create_dataset()->set_path(std::string(kDatasetPath));
  operation.mutable_create_dataset()->set_parent_sequence(2);
  ASSERT_TRUE(is_ok(get_operation_status(operation)));
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/live", 300, 8, {make_row(0, 100)}))));
  operation.set_end_retention_key(list_keys(Table::kRetention).at(0));
  apply_operation(operation);
  ASSERT_EQ(read_dataset().dataset().last_sequence(), 1U);

  operation.set_collect_dataset_id(1);
  apply_operation(operation);
  EXPECT_TRUE(list_keys(Table::kRetention).empty());
  EXPECT_EQ(read_extents(1), (Offsets{{0, 100}}));
  EXPECT_EQ(read_segment().extent_count(), 1U);
  EXPECT_EQ(list_keys(Table::kSegmentExtent).size(), 1U);
}

TEST_F(StateMachineTest, PartsAreConcatenatedInTheGivenOrder) {
  ASSERT_TRUE(is_ok(write_draft(350, {make_row(50, 0)}, 1)));
  ASSERT_TRUE(is_ok(write_draft(600, {make_row(0, 100), make_row(300, 200)}, 2)));
  pb::Mutation completion = make_close(kFilePath, 950);
  for (const std::uint64_t draft_id : {2, 1, 3}) completion.mutable_write_file()->add_part_draft_ids(draft_id);
  EXPECT_TRUE(has_error(apply_mutation(completion), ErrorCode::kExpired));
  completion.mutable_write_file()->mutable_part_draft_ids()->RemoveLast();
  ASSERT_TRUE(is_ok(apply_mutation(completion)));
  EXPECT_EQ(read_extents(1), (Offsets{{0, 100}, {300, 200}, {650, 0}}));
  EXPECT_EQ(read_extents(1, 600), (Offsets{{650, 0}}));
  EXPECT_TRUE(list_keys(Table::kDraft).empty());
}

TEST_F(StateMachineTest, RelocationSwapsExtentsWithoutAnEvent) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath, 300, 7, {make_row(0, 0)}))));
  pb::Mutation relocation = make_close(kFilePath, 300, 8, {make_row(0, 100)});
  relocation.mutable_write_file()->set_relocated_file_id(1);
  EXPECT_TRUE(has_error(apply_mutation(relocation), ErrorCode::kConflict));
  relocation.mutable_write_file()->set_checksum(7);
  ASSERT_TRUE(is_ok(apply_mutation(relocation)));
  EXPECT_EQ(read_extents(1), (Offsets{{0, 100}}));
  EXPECT_EQ(list_keys(Table::kSegmentExtent).size(), 1U);
  EXPECT_EQ(read_dataset().dataset().last_sequence(), 1U);
}

TEST_F(StateMachineTest, ExtentIsRelocatedOnlyToAnEqualRowAndOnlyOnce) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath, 600, 7, {make_row(0, 0), make_row(300, 100)}))));
  pb::Mutation relocation;
  relocation.mutable_relocate_extents()->set_draft_id(1);
  pb::ExtentReference& source = *relocation.mutable_relocate_extents()->add_sources();
  source.set_file_id(1);
  source.set_end_offset(600);
  source.set_segment_id(segment_id_);
  source.set_chunk_offset(100);
  pb::Extent other_row = make_row(0, 200);
  other_row.set_cell_checksums(2, 1);
  ASSERT_TRUE(is_ok(write_draft(300, {other_row})));
  EXPECT_TRUE(has_error(apply_mutation(relocation), ErrorCode::kConflict));
  for (const std::uint64_t chunk_offset : {300, 400}) {
    ASSERT_TRUE(is_ok(write_draft(300, {make_row(0, chunk_offset)})));
    ASSERT_TRUE(is_ok(apply_mutation(relocation)));
    EXPECT_EQ(read_extents(1), (Offsets{{0, 0}, {300, 300}}));
  }
  collect_discarded_lists();
  seal_test_segment();
  EXPECT_EQ(read_summary().relocated_bytes(), 300U);
  EXPECT_EQ(read_summary().dead_bytes(), 900U);
}

class Format2StateMachineTest : public StateMachineTest {
 protected:
  Format2StateMachineTest() : StateMachineTest(2) {}
};

// The commands of format 2 must replay with the outcome that they had.
TEST_F(Format2StateMachineTest, RowWithAWrongParityChecksumIsRelocatedFromFormat3On) {
  pb::Extent stored_row = make_row(0, 0);
  stored_row.set_cell_checksums(3, 1);
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath, 300, 7, {stored_row}))));
  pb::Mutation relocation;
  relocation.mutable_relocate_extents()->set_draft_id(1);
  pb::ExtentReference& source = *relocation.mutable_relocate_extents()->add_sources();
  source.set_file_id(1);
  source.set_end_offset(300);
  source.set_segment_id(segment_id_);
  ASSERT_TRUE(is_ok(write_draft(300, {make_row(0, 300)})));
  EXPECT_TRUE(has_error(apply_mutation(relocation), ErrorCode::kConflict));
  command_header_.set_format_version(3);
  pb::Extent other_row = make_row(0, 100);
  other_row.set_cell_checksums(2, 1);
  ASSERT_TRUE(is_ok(write_draft(300, {other_row})));
  EXPECT_TRUE(has_error(apply_mutation(relocation), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(write_draft(300, {make_row(0, 200)})));
  ASSERT_TRUE(is_ok(apply_mutation(relocation)));
  EXPECT_EQ(read_extents(1), (Offsets{{0, 200}}));
}

TEST_F(StateMachineTest, KeyCountStaysFlatWhileDatasetsAreFilledAndRemoved) {
  const auto apply_to_keys = [&](Table table, const std::function<void(pb::Operation&, const std::string&)>& fill) {
    for (auto keys = list_keys(table); !keys.empty(); keys = list_keys(table)) {
      pb::Operation operation;
      fill(operation, keys.front());
      apply_operation(operation);
    }
  };
  std::set<std::size_t> key_counts;
  for (std::uint64_t round = 1; round <= 3; ++round) {
    for (std::uint64_t index = 0; index < 50 * round; ++index) {
      ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath, 300, 1, {make_row(0, 100 * index)}))));
      ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
    }
    ASSERT_TRUE(is_ok(apply_mutation(make_rmdir(std::string(kDatasetPath)))));
    pb::Operation trim;
    trim.set_trim_dataset_path(std::string(kDatasetPath));
    command_header_.set_time_unix_ns(command_header_.time_unix_ns() + kDefaultHistoryRetention.count());
    apply_operation(trim);
    EXPECT_LT(read_dataset().dataset().trimmed_sequence(), read_dataset().dataset().last_sequence());

    ASSERT_TRUE(is_ok(apply_mutation(make_purge(std::string(kDatasetPath)))));
    command_header_.set_time_unix_ns(command_header_.time_unix_ns() + kDefaultHistoryRetention.count());
    command_header_.set_clock_ns(round * kDefaultHistoryRetention.count());
    apply_operation(trim);
    apply_to_keys(Table::kExpiry, [](auto& operation, const auto& key) { operation.set_expire_record_key(key); });
    apply_to_keys(Table::kRetiredDataset, [](auto& operation, const auto& key) {
      std::string_view suffix = std::string_view(key).substr(1);
      operation.set_collect_dataset_id(take_key_integer(suffix));
    });
    EXPECT_EQ(list_keys(Table::kEvent).size(), 1U);
    key_counts.insert(store_.values.size());

    pb::Operation creation;
    creation.mutable_create_dataset()->set_path(std::string(kDatasetPath));
    creation.mutable_create_dataset()->set_parent_sequence(round + 1);
    ASSERT_TRUE(is_ok(get_operation_status(creation)));
  }
  EXPECT_EQ(key_counts.size(), 1U);
}

TEST_F(StateMachineTest, ReferencedSegmentIsNeverRemoved) {
  ASSERT_TRUE(is_ok(write_draft(300, {make_row(0, 0)})));
  seal_test_segment();
  pb::Operation removal;
  removal.set_remove_segment_id(segment_id_);
  apply_operation(removal);
  EXPECT_EQ(read_summary().segment_count(), 1U);
}

TEST_F(StateMachineTest, RepairKeepsChunksOnDifferentServersAndOnlyTheLastAttemptCommits) {
  EXPECT_TRUE(has_error(begin_chunk_repair(0, 2), ErrorCode::kConflict));
  const std::uint32_t first_generation = require_value(begin_chunk_repair(0, 1));
  const std::uint32_t generation = require_value(begin_chunk_repair(0, 7));
  EXPECT_TRUE(has_error(begin_chunk_repair(1, 7), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(commit_chunk_repair(0, first_generation), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(commit_chunk_repair(0, generation)));
  EXPECT_EQ(effects_.unreferenced_chunks.at(0).first, ServerId{1});
  EXPECT_TRUE(is_ok(commit_chunk_repair(0, generation)));
  EXPECT_FALSE(has_key_with_prefix(store_, make_key(Table::kServerSegment, 1UL)));
  EXPECT_TRUE(has_key_with_prefix(store_, make_key(Table::kServerSegment, 7UL)));

  const std::uint32_t aborted_generation = require_value(begin_chunk_repair(1, 8));
  pb::Operation abort;
  *abort.mutable_abort_repair()->mutable_chunk_id() = to_proto(ChunkId{SegmentId{segment_id_}, 1, aborted_generation});
  apply_operation(abort);
  EXPECT_TRUE(has_error(commit_chunk_repair(1, aborted_generation), ErrorCode::kConflict));
  EXPECT_GT(require_value(begin_chunk_repair(1, 8)), aborted_generation);
}

TEST_F(StateMachineTest, ReportsMaintainTheCountersAndADelayedOneIsIgnored) {
  ASSERT_TRUE(is_ok(write_draft(300, {make_row(0, 0)})));
  EXPECT_TRUE(report_chunk(0, 2, true));
  EXPECT_FALSE(report_chunk(0, 1, false));
  EXPECT_EQ(read_summary().damaged_segment_count(), 1U);
  EXPECT_EQ(read_summary().open_segment_count(), 0U);
  EXPECT_EQ(read_summary().undrained_bytes(), 300U);
  for (std::uint32_t index = 0; index < 6; ++index) EXPECT_TRUE(report_chunk(index, 3, false));
  EXPECT_EQ(read_summary().damaged_segment_count(), 0U);
  EXPECT_EQ(read_summary().damage_version(), 2U);
  EXPECT_EQ(read_summary().undrained_bytes(), 0U);
}

TEST_F(StateMachineTest, ExpiryErasesOldVersionsAndEndsTheirSnapshots) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  ASSERT_TRUE(is_ok(apply_mutation(make_chmod(kFilePath, 0400))));
  command_header_.set_clock_ns(kDefaultHistoryRetention.count());
  for (const std::string& key : list_keys(Table::kExpiry)) {
    pb::Operation operation;
    operation.set_expire_record_key(key);
    apply_operation(operation);
  }
  for (const Table table : {Table::kOldEntry, Table::kRequest, Table::kExpiry}) EXPECT_TRUE(list_keys(table).empty());
  EXPECT_EQ(read_dataset().oldest_snapshot_sequence(), 2U);
}

TEST_F(StateMachineTest, CommandSetsTheHistoryRetention) {
  constexpr Duration kHistoryRetention = 2min;
  command_header_.set_history_retention_ns(kHistoryRetention.count());
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  EXPECT_TRUE(list_keys(Table::kExpiry)
                  .front()
                  .starts_with(make_key(Table::kExpiry, command_header_.clock_ns() + kHistoryRetention.count())));
  ASSERT_TRUE(is_ok(apply_mutation(make_rmdir(std::string(kDatasetPath)))));
  ASSERT_TRUE(is_ok(apply_mutation(make_purge(std::string(kDatasetPath)))));
  pb::Operation trim;
  trim.set_trim_dataset_path(std::string(kDatasetPath));
  for (const Duration step : {kHistoryRetention - 1ns, Duration(1)}) {
    EXPECT_EQ(read_dataset().dataset().trimmed_sequence(), 0U);
    command_header_.set_time_unix_ns(command_header_.time_unix_ns() + step.count());
    apply_operation(trim);
  }
  EXPECT_EQ(read_dataset().dataset().trimmed_sequence(), read_dataset().dataset().last_sequence());
}

TEST_F(StateMachineTest, RestoreBringsARemovedDatasetBackAsAborted) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  pb::Mutation abort = make_finish(std::string(kDatasetPath));
  abort.mutable_finish_dataset()->set_is_aborted(true);
  ASSERT_TRUE(is_ok(apply_mutation(abort)));
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  ASSERT_TRUE(is_ok(apply_mutation(make_rmdir(std::string(kDatasetPath)))));
  pb::Operation creation;
  creation.mutable_create_dataset()->set_path(std::string(kDatasetPath));
  creation.mutable_create_dataset()->set_parent_sequence(2);
  creation.mutable_create_dataset()->set_is_restored(true);
  ASSERT_TRUE(is_ok(get_operation_status(creation)));
  ASSERT_TRUE(has_error(apply_mutation(make_restore(kFilePath)), ErrorCode::kUnavailable));
  ASSERT_EQ(outcome_.blocker(), pb::BLOCKER_ANCESTORS);

  // The leader repeats the mutation with the ancestors that other shards hold.
  pb::Operation restoration;
  pb::Mutation& mutation = *restoration.mutable_apply_mutation()->mutable_mutation() = make_restore(kFilePath);
  mutation.set_dataset_path(std::string(kDatasetPath));
  mutation.set_client_id(1);
  mutation.set_request_serial(++last_serial_);
  pb::OuterAncestors& ancestors = *restoration.mutable_apply_mutation()->mutable_outer_ancestors();
  ancestors.set_former_root_id(outcome_.former_root_id());
  ancestors.set_current_root_id(2);
  ancestors.add_former();
  ancestors.add_current();
  ASSERT_TRUE(is_ok(get_operation_status(restoration)));
  EXPECT_EQ(read_dataset().dataset().state(), pb::DATASET_STATE_ABORTED);
}

TEST_F(StateMachineTest, OutcomeOutlivesTheOlderOutcomesOfItsGroup) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  command_header_.set_clock_ns(kRequestIdLifetime.count());
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  command_header_.set_clock_ns((kRequestIdLifetime + 2 * kRequestIdSlack).count());
  pb::Operation expiry;
  expiry.set_expire_record_key(list_keys(Table::kExpiry).front());
  apply_operation(expiry);
  --last_serial_;
  EXPECT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
}

TEST_F(StateMachineTest, LeaderWithAnOutdatedMapCannotUndoAFence) {
  command_header_.set_map_version(5);
  command_header_.set_role(pb::SITE_ROLE_FENCED);
  EXPECT_TRUE(has_error(apply_mutation(make_close(kFilePath)), ErrorCode::kReadOnlySite));
  command_header_.set_map_version(4);
  command_header_.set_role(pb::SITE_ROLE_PRIMARY);
  EXPECT_TRUE(has_error(apply_mutation(make_close(kFilePath)), ErrorCode::kReadOnlySite));
}

}  // namespace
}  // namespace paldera::metadata
