#include <gmock/gmock.h>

#include "manager/model_site_test.h"
#include "manager/site_history.h"

namespace paldera {
namespace {

constexpr std::uint64_t kFileBytes = 20'000'000;

void write_file(ModelSite& site) { ASSERT_TRUE(is_ok(site.world.run_task(site.write_file("b", 0, kFileBytes, 1e9)))); }

pb::SiteStatus get_status_with_history(ModelSite& site) {
  pb::GetStatus::Request request;
  request.set_includes_history(true);
  return require_value(site.call_server<pb::GetStatus>(0, request)).status();
}

TEST(SiteStatus, ServersWithoutFlashDoNotAcceptWrites) {
  ModelSite site;
  site.world.run_for(2s);
  EXPECT_EQ(site.get_status().admission(), pb::ADMISSION_STATE_OPEN);
  for (const std::size_t index : {5, 6, 7}) site.servers[index].chunk_store.load.set_flash_total_bytes(0);
  site.world.run_for(2s);
  EXPECT_EQ(site.get_status().admission_cause(), "servers");
}

TEST(SiteStatus, AdmittedBytesAreNoIngestWhileTooFewServersRun) {
  ModelSite site;
  for (const std::size_t index : {5, 6, 7}) site.kill_server(index);
  site.world.run_for(10s);
  write_file(site);
  site.world.run_for(500ms);
  EXPECT_EQ(site.get_status().ingest_bytes_per_second(), 0);
  site.world.run_for(2 * kHistoryInterval);
  const pb::SiteStatus status = get_status_with_history(site);
  ASSERT_FALSE(status.history().empty());
  for (const pb::HistorySample& sample : status.history()) EXPECT_EQ(sample.ingest_bytes_per_second(), 0);
}

TEST(SiteStatus, HistoryHasTheMeanRateOfEachInterval) {
  ModelSite site;
  for (int index = 0; index < 5; ++index) {
    site.world.run_for(12s);
    write_file(site);
  }
  site.world.run_for(2 * kHistoryInterval);
  pb::SiteStatus status = get_status_with_history(site);
  status.mutable_history()->RemoveLast();  // It has the present rates, of an interval that has not ended.
  double ingested_bytes = 0;
  for (const pb::HistorySample& sample : status.history())
    ingested_bytes += sample.ingest_bytes_per_second() * to_seconds(kHistoryInterval);
  EXPECT_NEAR(ingested_bytes, 5 * kFileBytes, 1000);
}

TEST(SiteStatus, ShowsStallOfBeamlineWithoutFiles) {
  ModelSite site;
  pb::ReportWriterActivity::Request request;
  pb::WriterActivity& activity = *request.add_beamlines();
  activity.set_beamline_name("new");
  activity.set_ongoing_stall_seconds(8);
  site.world.run_for(2s);
  ASSERT_TRUE(is_ok(site.call_server<pb::ReportWriterActivity>(2, request)));
  site.world.run_for(1s);
  EXPECT_EQ(site.get_status().stalls().ongoing_seconds(), 8);
}

}  // namespace
}  // namespace paldera
