// One dataset of small files from several clients, as the S3 gateways write it, while its leader fails.
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

constexpr int kGatewayCount = 4;
constexpr int kWritersPerGateway = 8;
constexpr Duration kRequestDelay = 20ms;  // Of a writer, between a response and its next request.

enum class LeaderFault : std::uint8_t { kKill, kPause };

class HotDatasetTest : public ClientFixture, public testing::WithParamInterface<LeaderFault> {
 protected:
  HotDatasetTest() {
    for (int index = 0; index < kGatewayCount; ++index) {
      gateways_.push_back(cluster_.connect_client(cluster_.get_primary(), fmt::format("gateway-{}", index)));
      for (int count = 0; count < kWritersPerGateway; ++count) writers_.spawn_task(write_files(*gateways_.back()));
    }
  }

  int count_acknowledged_files(Duration duration) {
    const int start_count = acknowledged_count_;
    world_.run_for(duration);
    return acknowledged_count_ - start_count;
  }

  Duration max_close_wait_{};

 private:
  Task<void> write_files(Client& gateway) {
    while (true) {
      const TimePoint start_time = get_time();
      EXPECT_TRUE(is_ok(co_await gateway.put_file(fmt::format("/b/p/hot/{}", started_count_++), data_)));
      max_close_wait_ = std::max(max_close_wait_, get_time() - start_time);
      ++acknowledged_count_;
      co_await world_.get_clock().sleep_for(kRequestDelay);
    }
  }

  Buffer data_ = generate_data(2 * kKiB);
  int started_count_ = 0;
  int acknowledged_count_ = 0;
  std::vector<std::unique_ptr<Client>> gateways_;
  TaskGroup writers_;
};

TEST_P(HotDatasetTest, KeepsItsRateAcrossTheLossOfItsLeader) {
  world_.run_for(500ms);
  const int healthy_count = count_acknowledged_files(500ms);
  const ShardId shard_id = get_dataset_shard(client_->get_view().get_settings(), "/b/p/hot");
  SimulatedServer& leader = get_server(cluster_.get_primary().get_shard_record(shard_id).leader_id());
  if (GetParam() == LeaderFault::kKill) leader.kill_process();
  if (GetParam() == LeaderFault::kPause) leader.set_paused(true);
  EXPECT_GT(count_acknowledged_files(500ms), (GetParam() == LeaderFault::kKill ? 0.9 : 0.1) * healthy_count);
  // The manager marks the server down during these, and the paused one then returns.
  for (int index = 0; index < 6; ++index) {
    if (index == 4) leader.set_paused(false);
    EXPECT_GT(count_acknowledged_files(500ms), 0.95 * healthy_count) << "interval " << index;
  }
  RecordProperty("max_close_wait_ms", static_cast<int>(max_close_wait_ / 1ms));
  EXPECT_LT(max_close_wait_, 450ms) << to_seconds(max_close_wait_);
}

INSTANTIATE_TEST_SUITE_P(Faults, HotDatasetTest, testing::Values(LeaderFault::kKill, LeaderFault::kPause));

}  // namespace
}  // namespace paldera
