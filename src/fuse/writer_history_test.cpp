#include "fuse/writer_history.h"

#include <gtest/gtest.h>

namespace paldera::mount {
namespace {

constexpr pid_t kCreatorId = 100;
constexpr pid_t kChildId = 101;

class WriterHistoryTest : public testing::Test {
 protected:
  WriterHistoryTest() { history_.record_open(kCreatorId); }
  WriterOutcome get_outcome() const { return history_.get_verdict().outcome; }

  WriterHistory history_;
};

TEST_F(WriterHistoryTest, KilledChildThatWroteMarksTheFileAlsoBesideOtherWriters) {
  history_.record_write(kCreatorId);
  history_.record_write(kChildId);
  history_.record_kill({.process_id = kChildId});
  EXPECT_EQ(get_outcome(), WriterOutcome::kHelperKilled);
  EXPECT_EQ(history_.get_verdict().process_id, kChildId);
}

TEST_F(WriterHistoryTest, KilledOnlyWriterMarksAFileThatItDidNotOpen) {
  history_.record_write(kChildId);
  history_.record_kill({.process_id = kChildId});
  EXPECT_EQ(get_outcome(), WriterOutcome::kHelperKilled);
}

TEST_F(WriterHistoryTest, KilledHolderMattersOnlyIfNobodyWrites) {
  history_.record_resize(kCreatorId);
  history_.record_kill({.process_id = kChildId});
  EXPECT_EQ(get_outcome(), WriterOutcome::kHelperKilled);
  history_.record_write(kCreatorId);
  EXPECT_EQ(get_outcome(), WriterOutcome::kComplete);
}

TEST_F(WriterHistoryTest, ResizingCountsAsWriting) {
  history_.record_write(kCreatorId);
  history_.record_resize(kChildId);
  history_.record_kill({.process_id = kChildId});
  EXPECT_EQ(get_outcome(), WriterOutcome::kHelperKilled);
}

TEST_F(WriterHistoryTest, KilledHolderThatCouldMapMattersOnceAPageIsWrittenBack) {
  history_.record_write(kCreatorId);
  history_.record_kill({.process_id = kChildId, .can_map = true});
  EXPECT_EQ(get_outcome(), WriterOutcome::kComplete);
  history_.record_write_back(false);
  EXPECT_EQ(get_outcome(), WriterOutcome::kHelperKilled);
}

TEST_F(WriterHistoryTest, CreatorWithOnlyAMappingInterruptsTheFileIfItsKillWroteBackPages) {
  history_.record_write_back(false);
  history_.record_watched_end(kCreatorId, true);
  EXPECT_EQ(get_outcome(), WriterOutcome::kCreatorEndUnobserved);
  history_.record_write_back(true);
  history_.record_watched_end(kCreatorId, false);
  EXPECT_EQ(get_outcome(), WriterOutcome::kCreatorEndUnobserved);
  history_.record_watched_end(kCreatorId, true);
  EXPECT_EQ(get_outcome(), WriterOutcome::kInterrupted);
}

}  // namespace
}  // namespace paldera::mount
