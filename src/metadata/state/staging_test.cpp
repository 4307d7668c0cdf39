#include "metadata/state/staged_content_index.h"
#include "metadata/state/staged_reader.h"
#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class StagingTest : public StateMachineTest {
 protected:
  explicit StagingTest(std::uint32_t format_version = kProgramFormatVersion) : StateMachineTest(format_version) {
    pb::Mutation mutation;
    mutation.mutable_stage_dataset();
    EXPECT_TRUE(is_ok(apply_mutation(mutation)));
  }

  Status open_file(std::uint64_t draft_id, bool truncates = false) {
    pb::Mutation mutation;
    pb::Mutation::OpenStagedFile& request = *mutation.mutable_open_staged_file();
    request.set_path(kFilePath);
    request.set_draft_id(draft_id);
    request.set_creates_file(true);
    request.set_truncates(truncates);
    return apply_mutation(mutation);
  }
  Status write_version(std::uint64_t draft_id, std::uint64_t size, const std::vector<pb::Extent>& extents) {
    pb::Mutation mutation = make_draft_write(kFilePath, draft_id, pb::DRAFT_KIND_STAGED, size, extents);
    mutation.mutable_write_file()->set_advances_version(true);
    return apply_mutation(mutation);
  }
  Status discard_draft(std::uint64_t draft_id) {
    pb::Mutation mutation;
    mutation.mutable_discard_draft()->set_draft_id(draft_id);
    return apply_mutation(mutation);
  }
  Status finish_dataset() {
    pb::Mutation mutation;
    mutation.mutable_finish_dataset();
    return apply_mutation(mutation);
  }

  // Does what the leader's maintenance does over time.
  void free_retired_records() {
    pb::Operation operation;
    for (auto keys = list_keys(Table::kRetiredDataset); !keys.empty(); keys = list_keys(Table::kRetiredDataset)) {
      std::string_view suffix = std::string_view(keys.front()).substr(1);
      operation.set_collect_dataset_id(take_key_integer(suffix));
      apply_operation(operation);
    }
    for (const std::string& key : list_keys(Table::kRetirement)) {
      operation.mutable_end_retirement()->set_key(key);
      apply_operation(operation);
    }
    collect_discarded_lists();
  }
};

TEST_F(StagingTest, FinishProceedsInBoundedStepsAndLeavesNoStagedRecord) {
  constexpr std::uint64_t kFileCount = 1200;
  for (std::uint64_t index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/b/p/d/{}/{}/{}", index % 5, index % 11, index);
    ASSERT_TRUE(is_ok(apply_mutation(make_close(path, 300, index, {make_row(0, 100 * index)}))));
  }
  EXPECT_EQ(read_summary().staged_bytes(), 300 * kFileCount);
  ASSERT_TRUE(is_ok(finish_dataset()));
  EXPECT_LE(max_write_count_, 4 * kMaxStepItemCount);
  EXPECT_EQ(read_dataset().dataset().last_sequence(), kFileCount + 5 + 55 + 1);
  EXPECT_EQ(read_summary().staged_file_count(), 0);
  EXPECT_EQ(read_summary().backlog_bytes(), 300 * kFileCount);

  free_retired_records();
  for (const Table table : {Table::kStagedNode, Table::kStagedContent, Table::kStagingAge, Table::kFinishingDataset}) {
    EXPECT_EQ(list_keys(table).size(), 0) << static_cast<char>(table);
  }
  EXPECT_EQ(list_keys(Table::kEntry).size(), kFileCount + 5 + 55);
  EXPECT_EQ(read_segment().extent_count(), kFileCount);
}

TEST_F(StagingTest, TruncationAtAnOpenProceedsInBoundedStepsAndEveryExtentIsFreed) {
  ASSERT_TRUE(is_ok(open_file(1)));
  for (std::uint64_t index = 0; index < 3000; ++index) {
    ASSERT_TRUE(is_ok(write_version(1, 300 * (index + 1), {make_row(300 * index, 100 * index)})));
  }
  ASSERT_TRUE(is_ok(discard_draft(1)));
  ASSERT_TRUE(is_ok(open_file(2, true)));
  EXPECT_LE(max_write_count_, 5 * kMaxStepItemCount);
  EXPECT_EQ(outcome_.result().entry().checksum(), 0);
  EXPECT_EQ(read_summary().staged_bytes(), 0);
  EXPECT_EQ(read_segment().extent_count(), 3000);
  ASSERT_TRUE(is_ok(apply_mutation(make_delete(kFilePath))));
  ASSERT_TRUE(is_ok(discard_draft(2)));

  free_retired_records();
  for (const Table table : {Table::kStagedNode, Table::kOldStagedVersion, Table::kOpenStagedFile, Table::kListOwner,
                            Table::kExtent, Table::kSegmentExtent, Table::kEntry}) {
    EXPECT_EQ(list_keys(table).size(), 0) << static_cast<char>(table);
  }
}

pb::Mutation make_conditional_delete(pb::Mutation deletion, std::uint64_t version) {
  deletion.mutable_delete_file()->set_closed_staged_version(version);
  return deletion;
}

TEST_F(StagingTest, ConditionalDeletionRequiresTheClosedVersion) {
  const auto delete_version = [&](std::uint64_t version) {
    return apply_mutation(make_conditional_delete(make_delete(kFilePath), version));
  };
  ASSERT_TRUE(is_ok(open_file(1)));
  const std::uint64_t first_version = outcome_.result().entry().staged().version();
  EXPECT_TRUE(delete_version(first_version).has_error(ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(write_version(1, 300, {make_row(0, 0)})));
  const std::uint64_t second_version = outcome_.result().entry().staged().version();
  ASSERT_TRUE(is_ok(discard_draft(1)));
  EXPECT_TRUE(delete_version(first_version).has_error(ErrorCode::kConflict));
  EXPECT_EQ(read_summary().staged_file_count(), 1);
  EXPECT_TRUE(is_ok(delete_version(second_version)));
  EXPECT_EQ(read_summary().staged_file_count(), 0);
}

class StagingUpgradeTest : public StagingTest {
 protected:
  StagingUpgradeTest() : StagingTest(4) {}

  bool has_index_key(const MoveKey& key) const { return has_key_with_prefix(store_, make_staged_content_prefix(key)); }
};

TEST_F(StagingUpgradeTest, DeletionIgnoresItsConditionBeforeFormat7) {
  ASSERT_TRUE(is_ok(open_file(1)));
  EXPECT_TRUE(is_ok(apply_mutation(make_conditional_delete(make_delete(kFilePath), 99))));
}

TEST_F(StagingUpgradeTest, ContentIndexFollowsTheNodesThatAreCreatedInFormat5) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/old", 300, 1, {make_row(0, 0)}))));
  const std::uint64_t old_id = outcome_.result().entry().staged().staged_id();
  EXPECT_EQ(read_first_indexed_staged_id(store_), UINT64_MAX);
  command_header_.set_format_version(5);
  ASSERT_TRUE(is_ok(apply_mutation(make_chmod("/b/p/d/old", 0600))));
  EXPECT_EQ(list_keys(Table::kStagedContent).size(), 0);

  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/directory/new", 300, 2, {make_row(0, 100)}))));
  EXPECT_GT(read_first_indexed_staged_id(store_), old_id);
  EXPECT_TRUE(has_index_key({300, 2}));
  ASSERT_TRUE(is_ok(open_file(1)));
  EXPECT_TRUE(has_index_key(make_move_key(0, 0, kFilePath)));
  ASSERT_TRUE(is_ok(write_version(1, 300, {make_row(0, 200)})));
  EXPECT_FALSE(has_index_key(make_move_key(0, 0, kFilePath)));
  EXPECT_TRUE(has_index_key({300, outcome_.result().entry().checksum()}));
  EXPECT_EQ(list_keys(Table::kStagedContent).size(), 2);

  for (const char* path : {"/b/p/d/old", "/b/p/d/directory/new", kFilePath.c_str()}) {
    ASSERT_TRUE(is_ok(apply_mutation(make_delete(path))));
  }
  EXPECT_EQ(list_keys(Table::kStagedContent).size(), 0);
}

// The fixture checks that a refusal changes nothing.
TEST_F(StagingTest, InconsistentVersionsAndMisusedDraftsAreRefused) {
  ASSERT_TRUE(is_ok(open_file(1)));
  ASSERT_TRUE(is_ok(write_version(1, 600, {make_row(0, 0), make_row(300, 100)})));
  EXPECT_TRUE(has_error(write_version(1, 600, {make_row(100, 200)}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(write_version(1, 500, {}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(write_version(2, 600, {}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(open_file(2), ErrorCode::kConflict));
  pb::Mutation close = make_draft_close(kFilePath, 1, 600);
  EXPECT_TRUE(has_error(apply_mutation(close), ErrorCode::kInvalidArgument));
  close.mutable_write_file()->set_draft_kind(pb::DRAFT_KIND_STAGED);
  EXPECT_TRUE(has_error(apply_mutation(close), ErrorCode::kChecksumMismatch));
  pb::Mutation completion = make_close("/b/p/d/g", 600);
  completion.mutable_write_file()->add_part_draft_ids(1);
  EXPECT_TRUE(has_error(apply_mutation(completion), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(finish_dataset(), ErrorCode::kNotEmpty));
}

}  // namespace
}  // namespace paldera::metadata
