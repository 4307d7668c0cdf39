#include "manager/proposal_evaluation.h"

#include <gmock/gmock.h>

#include "support/matchers.h"
#include "support/simulated_coordinator.h"
#include "support/simulated_world.h"
#include "topology/proposal_refusals.h"

namespace paldera {
namespace {

constexpr WallTime kCloseTime{1000s};

pb::ClusterMap make_map() {
  pb::ClusterMap map;
  map.mutable_settings()->set_shard_count(2);
  map.mutable_settings()->set_failure_timeout_ns(Duration(500ms).count());
  return map;
}

class ProposalEvaluationTest : public testing::Test {
 protected:
  void add_rule(const std::string& path, std::uint64_t quota_bytes, bool is_closed) {
    pb::ProposalRule& rule = *buckets_[get_proposal_bucket_index(path)].add_rules();
    rule.set_path(path);
    rule.set_quota_bytes(quota_bytes);
    if (is_closed) rule.set_close_unix_ns(to_unix_nanoseconds(kCloseTime));
  }

  void load_rules() {
    for (const auto& [index, bucket] : buckets_) {
      const std::string key = make_proposal_bucket_key(index);
      etcd_.entries[key] = {key, bucket.SerializeAsString(), 1};
    }
    map_.set_version(1);
    map_.mutable_proposals()->set_serial(1);
    map_.mutable_proposals()->mutable_bucket_serials()->Resize(kProposalBucketCount, 1);
    view_.update_map(map_);
    ASSERT_TRUE(is_ok(world_.run_task(table_.load_changes())));
  }

  void report_size(std::uint32_t shard_id, std::uint64_t size_bytes, std::uint64_t serial = 1) {
    pb::ShardSummary summary;
    summary.set_proposal_serial(serial);
    pb::ProposalUsage& usage = *summary.add_proposals();
    usage.set_path("/b/p");
    usage.set_size_bytes(size_bytes);
    summaries_[ShardId{shard_id}] = summary;
  }

  bool is_refused(std::string_view path, WallTime now = kCloseTime) {
    *map_.mutable_proposals() = evaluate_proposals(map_, table_, summaries_, now);
    return find_proposal_refusal(map_, path) != nullptr;
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_;
  SimulatedCoordinator coordinator_{etcd_, world_.get_time(), world_.get_clock(), world_.get_random()};
  pb::ClusterMap map_ = make_map();
  ClusterView view_{map_};
  ProposalTable table_{world_.get_clock(), view_, coordinator_};
  std::map<std::uint32_t, pb::ProposalBucket> buckets_;
  ShardSummaries summaries_;
};

TEST_F(ProposalEvaluationTest, NewManagerKeepsRefusalUntilAllShardsHaveReported) {
  add_rule("/b/p", 100, false);
  load_rules();
  report_size(0, 60);
  EXPECT_FALSE(is_refused("/b/p/d/f"));
  report_size(1, 40);
  EXPECT_TRUE(is_refused("/b/p/d/f"));
  EXPECT_FALSE(is_refused("/b/p2/d/f"));

  summaries_.clear();
  report_size(0, 60);
  EXPECT_TRUE(is_refused("/b/p/d/f"));
  report_size(1, 0, /*serial=*/0);
  EXPECT_TRUE(is_refused("/b/p/d/f"));
  report_size(1, 39);
  EXPECT_FALSE(is_refused("/b/p/d/f"));
}

TEST_F(ProposalEvaluationTest, GrowthChangesTheMapOnlyAtTheHardLimit) {
  add_rule("/b/p", 100, false);
  load_rules();
  report_size(1, 0);
  for (const auto& [size_bytes, expected_bytes] :
       {std::pair<std::uint64_t, std::uint64_t>{100, 100}, {kGiB + 125, 100}, {kGiB + 126, kGiB + 126}, {200, 200}}) {
    report_size(0, size_bytes);
    ASSERT_TRUE(is_refused("/b/p"));
    EXPECT_EQ(map_.proposals().refusals(0).size_bytes(), expected_bytes);
  }
}

TEST_F(ProposalEvaluationTest, ClosedProposalsOfTenYearsLeaveTheMapAndTheStatus) {
  constexpr std::size_t kProposalCount = 15'000;
  for (std::size_t index = 0; index < kProposalCount; ++index) add_rule(fmt::format("/mx1/p{}", index), kTiB, true);
  load_rules();
  EXPECT_TRUE(is_refused("/mx1/p7/d/f", kCloseTime + 19s));
  EXPECT_FALSE(is_refused("/mx1/p7/d/f", kCloseTime + 20s));
  EXPECT_LT(map_.proposals().ByteSizeLong(), 200U);
  EXPECT_EQ(table_.get_close_times().size(), kProposalCount);
  EXPECT_TRUE(list_proposal_statuses(table_, summaries_).empty());
}

}  // namespace
}  // namespace paldera
