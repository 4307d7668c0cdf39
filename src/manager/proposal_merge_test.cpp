#include "manager/proposal_merge.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace paldera {
namespace {

pb::ProposalBucket make_bucket(std::uint64_t quota_bytes, std::int64_t change_unix_ns) {
  pb::ProposalRule rule;
  rule.set_path("/b/p");
  rule.set_quota_bytes(quota_bytes);
  rule.set_change_unix_ns(change_unix_ns);
  pb::ProposalBucket bucket;
  write_bucket_rules({{rule.path(), rule}}, bucket);
  return bucket;
}

TEST(ProposalMerge, LaterChangeWinsAtBothSites) {
  for (const bool is_replica : {false, true}) {
    EXPECT_EQ(merge_buckets({}, make_bucket(5, 1), is_replica).rules_size(), 1);
    EXPECT_EQ(merge_buckets(make_bucket(5, 1), {}, is_replica).rules_size(), 1);
    EXPECT_EQ(merge_buckets(make_bucket(5, 1), make_bucket(0, 2), is_replica).rules_size(), 0);
    EXPECT_EQ(merge_buckets(make_bucket(0, 2), make_bucket(5, 1), is_replica).rules_size(), 0);
  }
}

pb::ProposalBucket change_rule(pb::ProposalBucket bucket, std::int64_t now_unix_ns, std::uint64_t quota_bytes,
                               bool is_closed) {
  ProposalRules rules = read_bucket_rules(bucket);
  pb::ProposalRule& rule = rules["/b/p"];
  rule.set_path("/b/p");
  start_rule_version(rule, now_unix_ns);
  rule.set_quota_bytes(quota_bytes);
  rule.set_close_unix_ns(is_closed ? now_unix_ns : 0);
  write_bucket_rules(std::move(rules), bucket);
  return bucket;
}

TEST(ProposalMerge, ConcurrentChangesKeepBothRestrictionsWhateverTheClocks) {
  for (const pb::ProposalBucket& common : {pb::ProposalBucket{}, make_bucket(9, 10), change_rule({}, 10, 9, false)}) {
    for (const std::int64_t close_unix_ns : {100, 300}) {
      const pb::ProposalBucket closed = change_rule(common, close_unix_ns, 9, true);
      const pb::ProposalBucket limited = change_rule(common, 200, 5, false);
      const pb::ProposalBucket merged = merge_buckets(closed, limited, true);
      ASSERT_EQ(merged.rules_size(), 1);
      EXPECT_EQ(merged.rules(0).quota_bytes(), 5U);
      EXPECT_EQ(merged.rules(0).close_unix_ns(), close_unix_ns);
      EXPECT_EQ(merge_buckets(limited, closed, false).SerializeAsString(), merged.SerializeAsString());
      const pb::ProposalBucket reopened = change_rule(merged, 50, 0, false);
      for (const pb::ProposalBucket& earlier : {common, closed, limited, merged}) {
        EXPECT_EQ(merge_buckets(earlier, merged, true).SerializeAsString(), merged.SerializeAsString());
        EXPECT_EQ(merge_buckets(earlier, reopened, true).rules_size(), 0);
      }
    }
  }
}

TEST(ProposalMerge, ManyChangesReplaceAVersionThatTheirHistoryHasDropped) {
  const pb::ProposalBucket closed = change_rule({}, 10, 0, true);
  pb::ProposalBucket bucket = closed;
  for (int count = 0; count < 20; ++count) {
    bucket = change_rule(bucket, 100, 0, false);
    EXPECT_EQ(merge_buckets(closed, bucket, true).rules_size(), 0);
  }
}

TEST(ProposalMerge, PrimaryDecidesForRulesWithoutATime) {
  EXPECT_EQ(merge_buckets(make_bucket(5, 0), {}, true).rules_size(), 0);
  EXPECT_EQ(merge_buckets({}, make_bucket(5, 0), true).rules_size(), 1);
  EXPECT_EQ(merge_buckets({}, make_bucket(5, 0), false).rules_size(), 0);
}

}  // namespace
}  // namespace paldera
