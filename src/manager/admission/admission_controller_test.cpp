#include "manager/admission/admission_controller.h"

#include <gmock/gmock.h>

#include "support/server_fixture.h"

namespace paldera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns the refused beamlines of a primary with a backlog limit of 100 MiB that replicates nothing. An empty name
// stands for all beamlines.
std::vector<std::string> list_refused_beamlines(std::uint64_t backlog_bytes,
                                                std::map<std::string, std::uint64_t> unreadable_backlog_bytes) {
  pb::ClusterMap map = make_test_cluster_map(8, 3, 3);
  map.set_role(pb::SITE_ROLE_PRIMARY);
  map.mutable_settings()->set_backlog_limit_bytes(100 * kMiB);
  const SiteUsage usage{.backlog_bytes = backlog_bytes,
                        .unreadable_backlog_bytes = std::move(unreadable_backlog_bytes)};
  AdmissionController controller(TimePoint{});
  controller.update_decisions(usage, map, TimePoint{} + 1min);
  const pb::AdmissionShares shares = controller.get_shares(ServerId{1});
  std::vector<std::string> names;
  for (const pb::AdmissionRefusal& refusal : shares.refusals()) names.push_back(refusal.refusal().beamline_name());
  return names;
}

TEST(AdmissionControllerTest, UnreadableBacklogRefusesOnlyTheBeamlinesThatHaveAnEqualShareOfItsLimit) {
  EXPECT_THAT(list_refused_beamlines(150 * kMiB, {{"a", 99 * kMiB}}), IsEmpty());
  EXPECT_THAT(list_refused_beamlines(150 * kMiB, {{"a", 99 * kMiB}, {"b", kMiB}}), ElementsAre("a"));
  EXPECT_THAT(list_refused_beamlines(150 * kMiB, {{"a", 50 * kMiB}, {"b", 50 * kMiB}}), ElementsAre("a", "b"));
}

TEST(AdmissionControllerTest, ReadableBacklogKeepsItsLimitBesideAnUnreadableOne) {
  EXPECT_THAT(list_refused_beamlines(150 * kMiB, {{"a", 50 * kMiB}}), ElementsAre(""));
}

TEST(AdmissionControllerTest, OutdatedUnreadableBacklogRefusesNoBeamline) {
  EXPECT_THAT(list_refused_beamlines(10 * kMiB, {{"a", 200 * kMiB}}), IsEmpty());
}

}  // namespace
}  // namespace paldera
