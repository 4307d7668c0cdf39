#include "repair/chunk_comparison.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

constexpr std::uint32_t kServer = 7;
constexpr std::uint64_t kDevice = 70;

// Starts with a sealed segment and an intact local chunk that agree.
class ChunkComparison : public testing::Test {
 protected:
  ChunkComparison() {
    segment_.set_length(100);
    segment_.set_is_sealed(true);
    location_.set_server_id(kServer);
    location_.set_generation(2);
    location_.set_device_id(kDevice);
    observation_ = {
        .server_id = ServerId{kServer}, .chunk_id = {make_data_segment_id(ShardId{1}, 5), 0, 2}, .segment = &segment_};
  }

  ChunkVerdict compute_verdict() {
    observation_.local_chunk = is_present_ ? std::optional(local_) : std::nullopt;
    return compare_chunk(observation_);
  }
  ChunkAction get_action() { return compute_verdict().action; }
  bool has_report() { return compute_verdict().report.has_value(); }
  pb::ReportChunks::Report get_report() {
    EXPECT_TRUE(has_report());
    return compute_verdict().report.value_or(pb::ReportChunks::Report());
  }

  pb::Segment segment_;
  pb::ChunkLocation& location_ = *segment_.add_chunks();
  LocalChunk local_{.device_id = DeviceId{kDevice}, .length = 100, .is_sealed = true};
  bool is_present_ = true;
  ChunkObservation observation_;
};

TEST_F(ChunkComparison, DoesNothingWhenBothSidesAgree) {
  EXPECT_EQ(get_action(), ChunkAction::kNone);
  EXPECT_FALSE(has_report());
}

TEST_F(ChunkComparison, ReportsTheDiskOfADrainedChunk) {
  local_.device_id = DeviceId{71};
  local_.tier = pb::TIER_CAPACITY;
  EXPECT_EQ(get_report().device_id(), 71);
  EXPECT_EQ(get_report().tier(), pb::TIER_CAPACITY);
  EXPECT_FALSE(get_report().is_damaged());
}

TEST_F(ChunkComparison, ReportsShortCorruptAndAbsentChunksOnceAndKeepsThem) {
  local_.length = 99;
  EXPECT_TRUE(get_report().is_damaged());
  local_.length = 100;
  local_.is_damaged = true;
  EXPECT_TRUE(get_report().is_damaged());
  EXPECT_EQ(get_action(), ChunkAction::kNone);
  is_present_ = false;
  EXPECT_TRUE(get_report().is_damaged());
  location_.set_is_damaged(true);
  EXPECT_FALSE(has_report());
}

TEST_F(ChunkComparison, ClearsTheFlagOfAChunkThatIsIntactAgain) {
  location_.set_is_damaged(true);
  EXPECT_FALSE(get_report().is_damaged());
}

TEST_F(ChunkComparison, SealsAChunkThatMissedThePush) {
  local_.is_sealed = false;
  local_.length = 120;
  EXPECT_EQ(get_action(), ChunkAction::kSeal);
}

TEST_F(ChunkComparison, SealsAShortChunkOnlyIfItsSegmentIsSealed) {
  local_.is_sealed = false;
  local_.length = 99;
  EXPECT_EQ(get_action(), ChunkAction::kSeal);
  EXPECT_TRUE(get_report().is_damaged());
  location_.set_is_damaged(true);
  EXPECT_EQ(get_action(), ChunkAction::kSeal);
  segment_.set_is_sealed(false);
  EXPECT_EQ(get_action(), ChunkAction::kNone);
}

TEST_F(ChunkComparison, HasAnOpenSegmentSealedOnlyIfTheChunkRefusesAppends) {
  segment_.set_is_sealed(false);
  local_.is_sealed = false;
  EXPECT_TRUE(get_report().seals_segment());
  local_.accepts_appends = true;
  EXPECT_FALSE(has_report());
  EXPECT_EQ(get_action(), ChunkAction::kRecheckLater);
}

TEST_F(ChunkComparison, WaitsForAChunkInCreationAndThenHasItsSegmentSealed) {
  segment_.set_is_sealed(false);
  segment_.set_length(0);
  location_.set_device_id(0);
  is_present_ = false;
  EXPECT_FALSE(has_report());
  EXPECT_EQ(get_action(), ChunkAction::kRecheckLater);
  observation_.was_absent_before = true;
  EXPECT_TRUE(get_report().seals_segment());
  EXPECT_FALSE(get_report().is_damaged());
}

TEST_F(ChunkComparison, IgnoresAnAbsentChunkOfAnEmptySealedSegment) {
  segment_.set_length(0);
  is_present_ = false;
  EXPECT_FALSE(has_report());
}

TEST_F(ChunkComparison, DeletesAChunkOfAnAbsentSegmentOnlyOnARecordOfItsRemoval) {
  observation_.segment = nullptr;
  EXPECT_EQ(get_action(), ChunkAction::kQuarantine);
  observation_.is_segment_removed = true;
  EXPECT_EQ(get_action(), ChunkAction::kDelete);
}

TEST_F(ChunkComparison, QuarantinesAChunkWhoseGenerationWasIssuedToAnotherServer) {
  location_.set_server_id(kServer + 1);
  EXPECT_EQ(get_action(), ChunkAction::kQuarantine);
  location_.set_generation(1);
  location_.set_repair_generation(2);
  location_.set_repair_server_id(kServer + 2);
  EXPECT_EQ(get_action(), ChunkAction::kQuarantine);
}

TEST_F(ChunkComparison, DeletesOlderGenerationsButNotUnissuedOnes) {
  location_.set_generation(3);
  EXPECT_EQ(get_action(), ChunkAction::kDelete);
  location_.set_generation(1);
  EXPECT_EQ(get_action(), ChunkAction::kQuarantine);
}

TEST_F(ChunkComparison, DeletesAnAbandonedRepairOnlyAfterItsAbort) {
  location_.set_generation(1);
  location_.set_repair_generation(2);
  location_.set_repair_server_id(kServer);
  observation_.is_under_repair = true;
  EXPECT_EQ(get_action(), ChunkAction::kRecheckLater);
  observation_.is_under_repair = false;
  EXPECT_EQ(get_action(), ChunkAction::kAbortRepair);
  location_.set_repair_server_id(0);
  EXPECT_EQ(get_action(), ChunkAction::kDelete);
}

}  // namespace
}  // namespace paldera
