// Staged files while the site refuses new ordinary files.
#include "simulation/staging_fixture.h"

namespace paldera {
namespace {

class StagedFileDuringRefusal : public StagingFixture {
 protected:
  StagedFileDuringRefusal()
      : StagingFixture(
            {.adjust_settings = [](pb::SiteSettings& settings) { settings.set_backlog_limit_bytes(kMiB); }}) {}
};

// A refusal makes a client register its open files with an empty commit, which must not reach a file that it is
// opening.
TEST_F(StagedFileDuringRefusal, ReopenedFileKeepsItsBytes) {
  std::string model = put_random_file("/b/p/d/f", 2 * kRowBytes);
  cluster_.set_wan_cut(true);
  put_random_file("/b/raw/d/large", 2 * kMiB);
  ASSERT_TRUE(cluster_.wait_for_status(cluster_.get_primary(), [](const pb::SiteStatus& status) {
    return status.admission() == pb::ADMISSION_STATE_REFUSING;
  }));
  world_.run_for(5s);
  // An open then lasts long enough for a refusal to arrive meanwhile.
  SimulatedSite& site = cluster_.get_primary();
  for (std::size_t index = 0; index < site.get_server_count(); ++index) {
    site.get_server(index).get_flash(0).latency = site.get_server(index).get_flash(1).latency = 5ms;
  }
  TaskGroup refused_writers;
  refused_writers.spawn_task([&]() -> Task<void> {
    while (true) EXPECT_TRUE(has_error(co_await primary_->create_file("/b/raw/d/refused", {}), ErrorCode::kFull));
  });
  for (int round = 0; round < 5; ++round) {
    const auto writer = open_writer("/b/p/d/f");
    world_.run_for(100ms);
    write_random_bytes(*writer, model, 1000, 10);
    ASSERT_TRUE(is_ok(run_task(writer->close_file())));
    ASSERT_TRUE(has_contents(*other_, "/b/p/d/f", model));
  }
}

}  // namespace
}  // namespace paldera
