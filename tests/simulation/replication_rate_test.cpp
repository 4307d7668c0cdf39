#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

class ReplicationRateTest : public ReplicationFixture {
 protected:
  ReplicationRateTest()
      : ReplicationFixture(
            {.flash_device_count = 1,
             .disk_count = 1,
             .flash_size_bytes = kGiB,
             .disk_size_bytes = kGiB,
             .adjust_settings = [](pb::SiteSettings& settings) { settings.set_chunk_size_bytes(16 * kMiB); }}) {
    for (const auto& site : cluster_.get_sites()) {
      for (std::size_t index = 0; index < site->get_server_count(); ++index) {
        site->get_server(index).get_flash(0).omits_zero_blocks = true;
        site->get_server(index).get_disk(0).omits_zero_blocks = true;
      }
    }
  }
};

TEST_F(ReplicationRateTest, SlowFlashAtNorthIsNotTakenForAFullLink) {
  put_file("/b/p/d/first", 1);
  wait_until_remote_safe("/");
  cluster_.set_wan_cut(true);
  const Buffer zeros = Buffer::allocate_zeroed(kMiB);
  for (int index = 0; index < 500; ++index) {
    ASSERT_TRUE(is_ok(run_task(primary_->put_file(fmt::format("/b/p/d/{}", index), zeros))));
  }
  SimulatedSite& north = cluster_.get_north();
  for (std::size_t index = 0; index < north.get_server_count(); ++index)
    north.get_server(index).get_flash(0).latency = 30ms;
  cluster_.set_wan_cut(false);
  const TimePoint start_time = world_.get_clock().get_time();
  wait_until_remote_safe("/");
  // It takes 6.6 s, and 10.7 s if the window counts the writes as queueing.
  EXPECT_LT(to_seconds(world_.get_clock().get_time() - start_time), 8.5);
}

}  // namespace
}  // namespace paldera
