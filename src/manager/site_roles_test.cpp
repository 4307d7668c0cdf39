#include "manager/site_roles.h"

#include <gmock/gmock.h>

#include "manager/map_configuration.h"
#include "support/matchers.h"
#include "topology/purge_suspension.h"

namespace paldera {
namespace {

using testing::HasSubstr;

pb::ClusterMap make_map(pb::SiteRole role, const std::string& site_name, const std::string& peer_name) {
  pb::ClusterMap map;
  map.set_role(role);
  map.mutable_settings()->set_site_name(site_name);
  map.mutable_peer()->set_site_name(peer_name);
  return map;
}

void switch_roles(pb::ClusterMap& old_primary, pb::ClusterMap& new_primary) {
  ASSERT_TRUE(is_ok(start_handover(old_primary, false, 1)));
  ASSERT_TRUE(is_ok(accept_handover(new_primary, false, 7)));
  ASSERT_TRUE(is_ok(commit_handover(old_primary, 1, 7, 0)));
  ASSERT_TRUE(is_ok(take_over_primary_role(new_primary, 7, old_primary.role_state().epoch())));
}

class SiteRolesTest : public testing::Test {
 protected:
  pb::ClusterMap campus_ = make_map(pb::SITE_ROLE_PRIMARY, "campus", "north");
  pb::ClusterMap north_ = make_map(pb::SITE_ROLE_REPLICA, "north", "campus");
};

TEST_F(SiteRolesTest, SwappedRoleInTheConfigurationIsRefusedWithTheCommand) {
  for (const Status& status :
       {check_configured_role(campus_, pb::SITE_ROLE_REPLICA), check_configured_role(north_, pb::SITE_ROLE_PRIMARY)}) {
    ASSERT_TRUE(has_error(status, ErrorCode::kInvalidArgument));
    EXPECT_THAT(status.get_error().message, HasSubstr("`paldera admin switch-roles north` at site campus"));
  }
  apply_peer_epoch(campus_, 1);
  EXPECT_THAT(check_configured_role(campus_, pb::SITE_ROLE_REPLICA).get_error().message, HasSubstr("admin rejoin"));
}

TEST_F(SiteRolesTest, ConfigurationFromBeforeASwitchIsAcceptedUntilItIsUpdated) {
  switch_roles(campus_, north_);
  EXPECT_TRUE(is_ok(check_configured_role(campus_, pb::SITE_ROLE_PRIMARY)));
  EXPECT_TRUE(is_ok(check_configured_role(north_, pb::SITE_ROLE_REPLICA)));
  apply_shared_configuration(campus_, make_map(pb::SITE_ROLE_REPLICA, "campus", "north"));
  EXPECT_FALSE(check_configured_role(campus_, pb::SITE_ROLE_PRIMARY).is_ok());
  switch_roles(north_, campus_);
  EXPECT_FALSE(check_configured_role(north_, pb::SITE_ROLE_PRIMARY).is_ok());
}

TEST_F(SiteRolesTest, ConfigurationFromBeforeASwitchDoesNotGiveAPromotedSiteItsLostPeer) {
  const pb::ClusterMap configured_map = campus_;
  switch_roles(campus_, north_);
  ASSERT_TRUE(is_ok(promote_site(campus_, 0)));
  apply_configured_role(campus_, configured_map);
  EXPECT_EQ(campus_.role(), pb::SITE_ROLE_PROMOTED);
}

TEST_F(SiteRolesTest, PromotedSiteTakesTheChangedCertificateOfItsLostPeerButNoOtherPeer) {
  pb::ClusterMap configured_map = north_;
  ASSERT_TRUE(is_ok(promote_site(north_, 0)));
  configured_map.mutable_peer()->set_ca_certificate("rotated");
  apply_shared_configuration(north_, extract_shared_configuration(configured_map));
  EXPECT_EQ(north_.peer().ca_certificate(), "rotated");
  configured_map.mutable_peer()->set_site_name("third");
  apply_shared_configuration(north_, extract_shared_configuration(configured_map));
  EXPECT_EQ(north_.peer().site_name(), "campus");
}

TEST_F(SiteRolesTest, ComparisonFromBeforeACancellationCommitsNoLaterHandover) {
  ASSERT_TRUE(is_ok(start_handover(campus_, false, 1)));
  ASSERT_TRUE(is_ok(cancel_handover(campus_)));
  EXPECT_TRUE(has_error(commit_handover(campus_, 1, 7, 0), ErrorCode::kConflict));
  ASSERT_TRUE(is_ok(start_handover(campus_, false, 2)));
  EXPECT_TRUE(has_error(commit_handover(campus_, 1, 7, 0), ErrorCode::kConflict));
  EXPECT_EQ(campus_.role(), pb::SITE_ROLE_SWITCHING);
}

TEST_F(SiteRolesTest, OnlyTheSiteThatWasComparedTakesOverAndOnlyOnce) {
  pb::ClusterMap emptied_north = north_;
  switch_roles(campus_, north_);
  const std::uint64_t epoch = campus_.role_state().epoch();
  EXPECT_TRUE(has_error(take_over_primary_role(emptied_north, 7, epoch), ErrorCode::kConflict));
  EXPECT_TRUE(is_ok(take_over_primary_role(north_, 7, epoch)));
  switch_roles(north_, campus_);
  EXPECT_TRUE(has_error(take_over_primary_role(north_, 7, epoch), ErrorCode::kConflict));
  EXPECT_EQ(north_.role(), pb::SITE_ROLE_REPLICA);
}

TEST_F(SiteRolesTest, PromotionAfterTheCommitFencesTheSiteThatAcceptedTheSwitch) {
  ASSERT_TRUE(is_ok(start_handover(campus_, false, 1)));
  ASSERT_TRUE(is_ok(accept_handover(north_, false, 7)));
  ASSERT_TRUE(is_ok(commit_handover(campus_, 1, 7, 0)));
  const std::uint64_t switch_epoch = campus_.role_state().epoch();
  ASSERT_TRUE(is_ok(promote_site(campus_, 0)));
  // The first request is that of a program of format 2.
  for (const bool is_peer_promoted : {false, true}) {
    apply_peer_epoch(north_, campus_.role_state().epoch(), is_peer_promoted);
    EXPECT_TRUE(has_error(take_over_primary_role(north_, 7, switch_epoch), ErrorCode::kConflict));
  }
  EXPECT_EQ(north_.role(), pb::SITE_ROLE_FENCED);
  EXPECT_TRUE(is_ok(start_handover(north_, true, 2)));
}

TEST_F(SiteRolesTest, EpochOfAPrimaryDoesNotCancelItsSwitch) {
  ASSERT_TRUE(is_ok(accept_handover(north_, false, 7)));
  apply_peer_epoch(north_, 5, false);
  EXPECT_TRUE(is_ok(take_over_primary_role(north_, 7, 6)));
}

TEST_F(SiteRolesTest, RejoinDoesNotResumePurges) {
  ASSERT_TRUE(is_ok(promote_site(north_, 0)));
  apply_peer_epoch(campus_, north_.role_state().epoch(), true);
  ASSERT_TRUE(is_ok(start_handover(campus_, true, 1)));
  ASSERT_TRUE(is_ok(accept_handover(north_, true, 7)));
  ASSERT_TRUE(is_ok(commit_handover(campus_, 1, 7, 0)));
  ASSERT_TRUE(is_ok(take_over_primary_role(north_, 7, campus_.role_state().epoch())));
  EXPECT_TRUE(are_purges_suspended(north_));
  EXPECT_FALSE(has_interrupted_datasets(north_));
}

TEST_F(SiteRolesTest, DelayedFenceOfAnEarlierEpochHasNoEffect) {
  switch_roles(campus_, north_);
  const std::uint64_t epoch = north_.role_state().epoch();
  switch_roles(north_, campus_);
  apply_peer_epoch(campus_, epoch);
  EXPECT_EQ(campus_.role(), pb::SITE_ROLE_PRIMARY);
  ASSERT_TRUE(is_ok(promote_site(north_, 0)));
  apply_peer_epoch(campus_, north_.role_state().epoch());
  EXPECT_EQ(campus_.role(), pb::SITE_ROLE_FENCED);
}

}  // namespace
}  // namespace paldera
