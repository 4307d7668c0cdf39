#include "support/state_machine_fixture.h"

namespace paldera::metadata {
namespace {

class NameReservationTest : public StateMachineTest {
 protected:
  Status save_draft(const std::string& path, std::optional<bool> reserves_path, std::uint64_t draft_id = 1) {
    pb::Mutation mutation = make_draft_write(path, draft_id, pb::DRAFT_KIND_ACKNOWLEDGED, 0, {});
    if (reserves_path) mutation.mutable_write_file()->set_reserves_path(*reserves_path);
    return apply_mutation(mutation);
  }
  Status claim_path(const std::string& path, std::uint64_t draft_id) {
    pb::Mutation mutation = make_draft_write(path, draft_id, pb::DRAFT_KIND_UPLOAD, 0, {});
    mutation.mutable_write_file()->set_claims_path(true);
    return apply_mutation(mutation);
  }
};

TEST_F(NameReservationTest, ClaimExcludesOnlyTheClaimsAndReservationsOfOtherDrafts) {
  ASSERT_TRUE(is_ok(claim_path(kFilePath, 1)));
  EXPECT_TRUE(has_error(claim_path(kFilePath, 2), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(save_draft(kFilePath, true, 2), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(claim_path("/b/p/d/renamed", 1)));
  EXPECT_TRUE(is_ok(claim_path(kFilePath, 2)));
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/renamed", true, 1)));
  EXPECT_EQ(list_keys(Table::kClaimedName).size(), 1U);
  EXPECT_TRUE(has_error(claim_path("/b/p/d/renamed", 3), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(apply_mutation(make_close(kFilePath))));
  EXPECT_TRUE(has_error(claim_path(kFilePath, 3), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(claim_path("/b/p/d/missing/f", 3), ErrorCode::kExpired));
}

TEST_F(NameReservationTest, ClaimOfAFileAndStagingExcludeEachOther) {
  pb::Mutation staging;
  staging.set_dataset_path("/b/p/d");
  staging.mutable_stage_dataset();
  pb::Mutation discard;
  discard.set_dataset_path("/b/p/d");
  discard.mutable_discard_draft()->set_draft_id(1);
  ASSERT_TRUE(is_ok(claim_path(kFilePath, 1)));
  EXPECT_TRUE(has_error(apply_mutation(staging), ErrorCode::kNotEmpty));
  ASSERT_TRUE(is_ok(apply_mutation(discard)));
  ASSERT_TRUE(is_ok(apply_mutation(staging)));
  EXPECT_TRUE(has_error(claim_path(kFilePath, 2), ErrorCode::kExpired));
  EXPECT_TRUE(is_ok(claim_path("/b/p/d/.paldera-flock-1", 3)));
  EXPECT_TRUE(has_error(claim_path("/b/p/d/.paldera-flock-1", 4), ErrorCode::kConflict));
}

TEST_F(NameReservationTest, ExcludesEveryOtherBindingUntilThePublication) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/other"))));
  ASSERT_TRUE(is_ok(save_draft(kFilePath, true)));
  ASSERT_TRUE(is_ok(save_draft(kFilePath, std::nullopt)));
  for (const pb::Mutation& mutation : {make_close(kFilePath), make_close(kFilePath + "/child"), make_mkdir(kFilePath),
                                       make_rename("/b/p/d/other", kFilePath)}) {
    EXPECT_TRUE(has_error(apply_mutation(mutation), ErrorCode::kConflict));
  }
  EXPECT_TRUE(has_error(save_draft(kFilePath, true, 2), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(apply_mutation(make_draft_close(kFilePath, 1, 0))));
  EXPECT_TRUE(list_keys(Table::kReservedName).empty());
}

TEST_F(NameReservationTest, FailsAsAPublicationWouldAndKeepsThePreviousReservation) {
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/other"))));
  ASSERT_TRUE(is_ok(save_draft(kFilePath, true)));
  EXPECT_TRUE(has_error(save_draft("/b/p/d/other", true), ErrorCode::kAlreadyExists));
  EXPECT_TRUE(has_error(apply_mutation(make_close(kFilePath)), ErrorCode::kConflict));
}

TEST_F(NameReservationTest, MovesWithItsDirectory) {
  ASSERT_TRUE(is_ok(apply_mutation(make_mkdir("/b/p/d/old"))));
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/old/f", true)));
  ASSERT_TRUE(is_ok(apply_mutation(make_rename("/b/p/d/old", "/b/p/d/new"))));
  EXPECT_TRUE(has_error(apply_mutation(make_close("/b/p/d/new/f")), ErrorCode::kConflict));
}

TEST_F(NameReservationTest, EndsWithAnotherReservationAReleaseOrTheDraft) {
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/first", true)));
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/second", true)));
  EXPECT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/first"))));
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/second", false)));
  ASSERT_TRUE(is_ok(save_draft("/b/p/d/second", true, 2)));
  pb::Mutation discard;
  discard.mutable_discard_draft()->set_draft_id(1);
  ASSERT_TRUE(is_ok(apply_mutation(discard)));
  EXPECT_EQ(list_keys(Table::kReservedName).size(), 1U);
  discard.mutable_discard_draft()->set_draft_id(2);
  ASSERT_TRUE(is_ok(apply_mutation(discard)));
  EXPECT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/second"))));
}

TEST_F(NameReservationTest, CreatesItsDirectoryAndPreventsItsRemoval) {
  const std::string path = "/b/p/d/outer/inner/f";
  ASSERT_TRUE(is_ok(apply_mutation(make_close("/b/p/d/other"))));
  pb::Mutation reservation = make_draft_write(path, 1, pb::DRAFT_KIND_ACKNOWLEDGED, 0, {});
  reservation.mutable_write_file()->set_reserves_path(true);
  reservation.mutable_write_file()->set_creates_parents(true);
  ASSERT_TRUE(is_ok(apply_mutation(reservation)));
  EXPECT_TRUE(has_error(apply_mutation(make_close(path)), ErrorCode::kConflict));
  pb::Mutation removal;
  removal.mutable_remove_directory()->set_path("/b/p/d/outer/inner");
  EXPECT_TRUE(has_error(apply_mutation(removal), ErrorCode::kNotEmpty));
  ASSERT_TRUE(is_ok(save_draft(path, false)));
  EXPECT_TRUE(is_ok(apply_mutation(removal)));
}

}  // namespace
}  // namespace paldera::metadata
