#include "topology/beamline_depths.h"

#include <gtest/gtest.h>

#include "topology/datasets.h"

namespace paldera {
namespace {

TEST(BeamlineDepths, ReplicaAdoptsOnlyFinalDepthsOfPrimary) {
  pb::SiteSettings primary;
  ensure_beamline(primary, "deep").set_dataset_depth(4);
  ensure_beamline(primary, "default");
  ensure_beamline(primary, "pending").set_pending_dataset_depth(5);
  pb::SiteSettings replica;
  ensure_beamline(replica, "deep").set_quota_bytes(7);
  for (const char* name : {"default", "pending", "unlisted"}) ensure_beamline(replica, name).set_dataset_depth(2);

  EXPECT_TRUE(adopt_primary_depths(replica, primary));
  EXPECT_EQ(get_dataset_depth(replica, "/deep"), 4);
  EXPECT_EQ(find_beamline_settings(replica, "deep")->quota_bytes(), 7);
  EXPECT_EQ(get_dataset_depth(replica, "/default"), kDefaultDatasetDepth);
  EXPECT_EQ(get_dataset_depth(replica, "/pending"), 2);
  EXPECT_EQ(get_dataset_depth(replica, "/unlisted"), 2);
  EXPECT_FALSE(adopt_primary_depths(replica, primary));
}

}  // namespace
}  // namespace paldera
