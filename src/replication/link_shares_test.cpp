#include "replication/link_shares.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

TEST(AllowanceFactorTest, GrowsWithTheRateOnlyOnFastLinksAndHasALimit) {
  EXPECT_EQ(compute_allowance_factor(0), 1);
  EXPECT_EQ(compute_allowance_factor(40e6), 1);
  EXPECT_NEAR(compute_allowance_factor(1e9) * kSiteAllowanceBytes, 0.3e9, 1);
  EXPECT_LT(compute_allowance_factor(100e9) * kSiteAllowanceBytes, kGiB);
}

}  // namespace
}  // namespace paldera
