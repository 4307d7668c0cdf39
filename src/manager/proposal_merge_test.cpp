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

TEST(ProposalMerge, PrimaryDecidesForRulesWithoutATime) {
  EXPECT_EQ(merge_buckets(make_bucket(5, 0), {}, true).rules_size(), 0);
  EXPECT_EQ(merge_buckets({}, make_bucket(5, 0), true).rules_size(), 1);
  EXPECT_EQ(merge_buckets({}, make_bucket(5, 0), false).rules_size(), 0);
}

}  // namespace
}  // namespace paldera
