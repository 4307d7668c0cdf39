#include <gmock/gmock.h>

#include "status/health.h"
#include "status/status_page.h"

namespace paldera {
namespace {

using testing::HasSubstr;
using testing::Not;

pb::SiteSettings make_settings() {
  pb::SiteSettings settings;
  settings.set_data_chunk_count(12);
  settings.set_parity_chunk_count(4);
  return settings;
}

pb::SiteStatus make_filling_status() {
  pb::SiteStatus status;
  status.set_role(pb::SITE_ROLE_PRIMARY);
  status.add_servers()->mutable_load()->set_flash_total_bytes(8'000'000'000);
  status.set_flash_used_fraction(0.5);
  status.set_backlog_limit_bytes(1'000'000'000);
  status.set_backlog_bytes(400'000'000);
  status.set_ingest_bytes_per_second(30e6);
  status.set_drain_bytes_per_second(20e6);
  status.set_replication_bytes_per_second(10e6);
  return status;
}

TEST(HealthTest, IsAsSevereAsItsWorstFindingWhichComesFirst) {
  pb::SiteStatus status;
  EXPECT_EQ(assess_health(status).severity, Severity::kOk);
  status.add_beamlines()->set_is_over_quota(true);
  EXPECT_EQ(assess_health(status).severity, Severity::kWarning);
  (*status.mutable_segments_by_margin())[1] = 3;
  const Health health = assess_health(status);
  EXPECT_EQ(health.severity, Severity::kCritical);
  ASSERT_EQ(health.findings.size(), 2);
  EXPECT_EQ(health.findings[0].text, "Segments at margin 1: 3");
  EXPECT_EQ(health.findings[1].condition->name, "quota_exceeded");
}

TEST(HealthTest, IncompleteAndUnreportedReplicasAreFindings) {
  pb::SiteStatus status;
  status.set_shards_total(1);
  status.set_shards_available(1);
  EXPECT_EQ(assess_health(status).severity, Severity::kWarning);
  pb::CompleteReplicas& replicas = *status.add_complete_replicas();
  replicas.add_server_ids(1);
  EXPECT_EQ(assess_health(status).severity, Severity::kOk);
  replicas.set_missing_count(3);
  const Health health = assess_health(status);
  ASSERT_EQ(health.findings.size(), 1);
  EXPECT_EQ(health.findings[0].text, "Shards with only 1 of their replicas complete: 1");
}

TEST(HealthTest, CertificatesAreAFindingFromThirtyDaysBeforeTheirExpiry) {
  pb::SiteStatus status;
  pb::ServerStatus& server = *status.add_servers();
  server.set_state(pb::SERVER_STATE_UP);
  EXPECT_EQ(assess_health(status).severity, Severity::kOk);
  for (const auto& [remaining_days, expected] :
       {std::pair{30, Severity::kOk}, {29, Severity::kWarning}, {0, Severity::kWarning}, {-1, Severity::kCritical}}) {
    server.mutable_load()->set_certificate_remaining_days(remaining_days);
    EXPECT_EQ(assess_health(status).severity, expected) << remaining_days;
  }
}

TEST(HealthTest, PromotedSiteLacksASecondSite) {
  pb::SiteStatus status;
  status.set_role(pb::SITE_ROLE_PROMOTED);
  const Health health = assess_health(status);
  ASSERT_EQ(health.findings.size(), 1);
  EXPECT_EQ(health.findings[0].condition->name, "no_second_site");
}

TEST(StatusPageTest, ShowsThrottleCauseForecastAndRebuildProgress) {
  pb::SiteStatus status = make_filling_status();
  status.set_admission(pb::ADMISSION_STATE_THROTTLED);
  status.set_admission_cause("backlog");
  status.set_seconds_until_flash_full(300);
  status.mutable_repair()->set_repaired_bytes(1'000'000'000);
  status.mutable_repair()->set_remaining_bytes(3'000'000'000);
  status.mutable_repair()->set_remaining_seconds(600);
  const std::string page = format_status_page(status, make_settings(), std::nullopt);
  EXPECT_THAT(page, HasSubstr("cause: backlog"));
  EXPECT_THAT(page, HasSubstr("Full in 5 min"));
  EXPECT_THAT(page, HasSubstr("it ends at 1970-01-01T00:10:00Z (in 10 min)"));
  EXPECT_THAT(page, HasSubstr("width:25.0%"));
}

TEST(StatusPageTest, MarksEvacuatingDeviceAndCountsHeldBackDatasets) {
  pb::SiteStatus status = make_filling_status();
  pb::DeviceStatus& device = *status.mutable_servers(0)->add_devices();
  device.mutable_info()->set_tier(pb::TIER_CAPACITY);
  device.set_is_evacuating(true);
  status.add_held_back_datasets();
  const std::string page = format_status_page(status, make_settings(), std::nullopt);
  EXPECT_THAT(page, HasSubstr("class=\"device capacity evacuating\""));
  EXPECT_THAT(page, HasSubstr("Datasets whose replication is held back: 1"));
}

TEST(StatusPageTest, EscapesEveryName) {
  const std::string name = "\"><img src=x>{}";
  pb::SiteStatus status = make_filling_status();
  status.set_site_name(name);
  status.set_manager_name(name);
  status.set_admission(pb::ADMISSION_STATE_REFUSING);
  status.set_admission_message(name);
  status.mutable_peer()->set_name(name);
  status.mutable_peer()->set_is_unreachable(true);
  status.add_beamlines()->set_name(name);
  status.mutable_servers(0)->set_name(name);
  status.mutable_servers(0)->add_devices()->mutable_info()->set_path(name);
  LagReport lags;
  lags.datasets.emplace_back().dataset.set_path(name);
  const std::string page = format_status_page(status, make_settings(), lags, name);
  EXPECT_THAT(page, Not(HasSubstr("<img")));
  EXPECT_THAT(page, HasSubstr("<td>&#34;&#62;&#60;img src=x&#62;{}</td>"));
}

TEST(StatusPageTest, DoesNotReportZeroBacklogWhileShardsAreUnavailable) {
  pb::SiteStatus status;
  status.set_role(pb::SITE_ROLE_PRIMARY);
  status.set_shards_total(2);
  const std::string page = format_status_page(status, make_settings(), LagReport{.unavailable_shard_count = 2});
  EXPECT_THAT(page, HasSubstr("<p class=\"figure\">unknown</p>"));
  EXPECT_THAT(page, Not(HasSubstr("is remote-safe")));
  EXPECT_THAT(page, Not(HasSubstr("has a backlog")));
}

TEST(StatusPage, EmptyLagReportDoesNotCallStagedFilesRemoteSafe) {
  pb::SiteStatus status;
  status.set_role(pb::SITE_ROLE_PRIMARY);
  const std::string page = format_status_page(status, make_settings(), LagReport{});
  EXPECT_THAT(page, HasSubstr("not remote-safe until their dataset is finished"));
  EXPECT_THAT(page, Not(HasSubstr("is remote-safe")));
}

}  // namespace
}  // namespace paldera
