#include "simulation/repair_fixture.h"

namespace paldera {
namespace {

class ServerRepair : public RepairFixture {
 protected:
  SimulatedServer& get_manager() { return get_site().get_manager(get_status()); }

  bool wait_until_degraded() {
    return wait_for_status([](const pb::SiteStatus& status) {
      return status.servers_up() < status.servers_total() && status.repair().unexamined_shard_count() == 0 &&
             status.degraded_segment_count() > 0;
    });
  }
};

TEST_F(ServerRepair, ShortRestartRebuildsNothing) {
  start_cluster();
  write_files(10);
  const std::size_t chunk_count = list_data_chunks(3).size();
  get_server(3).kill_process();
  get_world().run_for(30s);
  EXPECT_EQ(get_status().segments_by_margin().at(kParityCount - 1), chunk_count);
  get_server(3).start_process();
  ASSERT_TRUE(wait_until_protected());
  EXPECT_EQ(count_rebuilt_chunks(), 0);
  EXPECT_EQ(get_status().last_rebuild_end_unix_ns(), 0);
  expect_exact_inventory();
  expect_intact_files();
}

TEST_F(ServerRepair, RebuildsAServerAfterItsGraceAndDeletesItsChunksWhenItReturns) {
  start_cluster();
  write_drained_files(15);
  const std::size_t chunk_count = list_data_chunks(5).size();
  get_server(5).cut_power();
  ASSERT_TRUE(wait_until_degraded());
  ASSERT_TRUE(wait_until_protected(0, 70s));
  EXPECT_EQ(count_rebuilt_chunks(), chunk_count);
  expect_intact_files();

  get_server(5).start_process();
  get_world().run_for(10s);
  EXPECT_GT(get_status().last_rebuild_end_unix_ns(), 0);
  EXPECT_TRUE(list_data_chunks(5).empty());
  expect_exact_inventory();
}

TEST_F(ServerRepair, MarginOneIsRepairedWithoutGrace) {
  start_cluster();
  write_drained_files(15);
  get_server(1).set_paused(true);
  get_server(2).kill_process();
  ASSERT_TRUE(wait_until_degraded());
  get_world().run_for(8s);
  const pb::SiteStatus status = get_status();
  EXPECT_FALSE(status.segments_by_margin().contains(1));
  EXPECT_GT(status.segments_by_margin().at(2), 0);
  EXPECT_GT(count_rebuilt_chunks(), 0);

  get_server(1).set_paused(false);
  get_server(2).start_process();
  ASSERT_TRUE(wait_until_protected());
  expect_exact_inventory();
  expect_intact_files();
}

TEST_F(ServerRepair, NewManagerNeverReportsADegradedSiteAsHealthy) {
  start_cluster();
  write_drained_files(15);
  SimulatedServer& first_manager = get_manager();
  get_server(first_manager.get_id() == ServerId{1} ? 1 : 0).kill_process();
  ASSERT_TRUE(wait_until_degraded());
  first_manager.kill_process();
  first_manager.start_process();
  for (int count = 0; count < 200; ++count) {
    ASSERT_GT(get_status().degraded_segment_count(), 0);
    get_world().run_for(20ms);
  }
}

TEST_F(ServerRepair, SurvivesPausedManagersAndKilledWorkersDuringARebuild) {
  start_cluster({.server_count = 10, .disk_model = {.seek_time = 8ms, .transfer_bytes_per_second = 100'000}});
  write_drained_files(30, 200'000);
  get_server(9).kill_process();
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.repair().running_count() > 0; }, 2min));

  SimulatedServer& first_manager = get_manager();
  first_manager.set_paused(true);
  SimulatedServer& worker = get_server(first_manager.get_id() == ServerId{5} ? 5 : 4);
  worker.cut_power();
  get_world().run_for(4s);
  worker.start_process();
  first_manager.set_paused(false);
  get_world().run_for(4s);
  ASSERT_TRUE(wait_until_protected(0, 3min));
  expect_exact_inventory();
  expect_intact_files();
}

TEST_F(ServerRepair, WaitsWithoutADestinationUntilTheServerReturns) {
  start_cluster({.server_count = 6});
  write_drained_files(4);
  get_server(2).kill_process();
  ASSERT_TRUE(wait_for_status(
      [&](const pb::SiteStatus& status) { return status.repair().blocked_segment_count() == files_.size(); }, 2min));
  get_server(2).start_process();
  ASSERT_TRUE(wait_until_protected());
  EXPECT_EQ(count_rebuilt_chunks(), 0);
}

TEST_F(ServerRepair, StatusNeverShowsADownServerWithFullProtection) {
  start_cluster({.server_count = 6});
  write_drained_files(3);
  get_manager().kill_process();
  const TimePoint end_time = get_world().get_clock().get_deadline(5s);
  while (get_world().get_clock().get_time() < end_time) {
    const pb::SiteStatus status = get_status();
    ASSERT_TRUE(status.servers_up() == 6 || status.degraded_segment_count() > 0);
    get_world().run_for(10ms);
  }
  EXPECT_EQ(get_status().servers_up(), 5);
}

}  // namespace
}  // namespace paldera
