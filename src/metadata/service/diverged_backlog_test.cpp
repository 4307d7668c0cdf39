#include "metadata/service/diverged_backlog.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "metadata/state/keys.h"
#include "proto/metadata.pb.h"
#include "support/simulated_world.h"

namespace paldera::metadata {
namespace {

class DivergedBacklogTest : public testing::Test {
 protected:
  void put_dataset(int index, bool is_diverged, std::uint64_t backlog_bytes) {
    const std::string path = fmt::format("/b/p/{:04}", index);
    pb::DatasetRecord record;
    record.mutable_dataset()->set_is_diverged(is_diverged);
    record.mutable_dataset()->set_backlog_bytes(backlog_bytes);
    store_.apply_changes(
        {{make_key(Table::kDataset, path), record.SerializeAsString()}, {make_key(Table::kBacklog, path), ""}});
    cache_.record_dataset_change(path);
  }

  std::uint64_t read_diverged_bytes(std::uint64_t diverged_dataset_count) {
    pb::ShardSummary summary;
    summary.set_backlog_bytes(1'000'000);
    summary.set_diverged_dataset_count(diverged_dataset_count);
    cache_.fill_summary(store_, summary);
    return summary.diverged_backlog_bytes();
  }

  SimulatedWorld world_{1};
  SimulatedStore& store_ = world_.get_host("leader").get_store();
  DivergedBacklogCache cache_;
};

TEST_F(DivergedBacklogTest, ScanContinuesAcrossSummariesAndIsNotRepeated) {
  for (int index = 0; index < 2500; ++index) put_dataset(index, index == 1023 || index == 1024 || index == 2499, 10);
  for (const std::uint64_t expected_bytes : {10, 20, 30}) EXPECT_EQ(read_diverged_bytes(3), expected_bytes);
  const std::uint64_t scanned_key_count = store_.get_scanned_key_count();
  EXPECT_EQ(read_diverged_bytes(3), 30U);
  EXPECT_EQ(store_.get_scanned_key_count(), scanned_key_count);
}

TEST_F(DivergedBacklogTest, FollowsDivergenceAndReconciliation) {
  put_dataset(0, true, 10);
  put_dataset(1, false, 100);
  EXPECT_EQ(read_diverged_bytes(1), 10U);
  put_dataset(1, true, 200);
  EXPECT_EQ(read_diverged_bytes(2), 210U);
  put_dataset(0, false, 10);
  EXPECT_EQ(read_diverged_bytes(1), 200U);
  put_dataset(1, false, 200);
  EXPECT_EQ(read_diverged_bytes(0), 0U);
  put_dataset(0, true, 30);
  EXPECT_EQ(read_diverged_bytes(1), 30U);
}

}  // namespace
}  // namespace paldera::metadata
