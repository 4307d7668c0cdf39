#include <gtest/gtest-spi.h>

#include <deque>

#include "bench/statistics.h"
#include "simulation/client_fixture.h"

namespace paldera {
namespace {

constexpr std::size_t kBeamlineCount = 14;
constexpr std::size_t kFileSize = 30 * kKiB;
constexpr Duration kFileInterval = 100ms;  // Of each beamline.
// Drain and the WAN are capped at this rate, of which the beamlines write 80%.
constexpr std::uint64_t kTopBytesPerSecond = kBeamlineCount * kFileSize * (1s / kFileInterval) * 5 / 4;
constexpr std::size_t kReadInterval = 5;  // In files.

// A base class, because the links must outlive the cluster.
struct Uplink {
  SimulatedLink forward{.latency = 0ms};
  SimulatedLink backward{.latency = 0ms};
};

// A site at 10+4, to which each beamline writes at a fixed rate, whether or not its earlier files are acknowledged.
// Drain and a reader run meanwhile, and replication if there is a second site.
class SickServerTest : protected Uplink, public ClientFixture {
 protected:
  explicit SickServerTest(std::uint32_t server_count = 16, std::uint32_t shard_count = 32, bool has_north = false)
      : ClientFixture({.has_north = has_north,
                       .server_count = server_count,
                       .data_chunk_count = 10,
                       .parity_chunk_count = 4,
                       .disk_count = 1,
                       .disk_model = {.drain_bytes_per_second = kTopBytesPerSecond * 14 / 10 / server_count},
                       .wan_bytes_per_second = kTopBytesPerSecond / 2,
                       .adjust_settings = [=](pb::SiteSettings& settings) {
                         settings.set_shard_count(shard_count);
                         settings.set_chunk_size_bytes(64 * kKiB);
                       }}) {}

  void start_writers(std::size_t beamline_count = kBeamlineCount) {
    for (std::size_t index = 0; index < beamline_count; ++index) tasks_.spawn_task(write_files(index));
    world_.run_for(2s);
  }

  // Of the files that are due while `action` runs the world. Every one of them must be acknowledged.
  WriteStatistics measure_writes(const std::string& name, const std::function<void()>& action) {
    const auto begin_index = static_cast<std::ptrdiff_t>(history_.size());
    action();
    const auto end_index = static_cast<std::ptrdiff_t>(history_.size());
    const auto is_finished = [](const Operation& write) { return write.end_time != WallTime{}; };
    EXPECT_TRUE(world_.run_until(
        [&] { return std::all_of(history_.begin() + begin_index, history_.begin() + end_index, is_finished); }, 1min));
    const WriteStatistics writes =
        compute_statistics({history_.begin() + begin_index, history_.begin() + end_index}).total;
    EXPECT_EQ(writes.error_count, 0);
    fmt::print("{}: p99 {:.4f} s, longest stall {:.3f} s, longest close {:.3f} s\n", name,
               to_seconds(writes.p99_latency), to_seconds(writes.max_stall), to_seconds(writes.max_close_wait));
    return writes;
  }
  WriteStatistics measure_writes(const std::string& name, Duration duration) {
    return measure_writes(name, [&] { world_.run_for(duration); });
  }

  std::size_t count_shards(const std::function<bool(const pb::ShardLogRecord&)>& predicate) {
    std::size_t count = 0;
    for (std::uint32_t index = 0; index < client_->get_view().get_settings().shard_count(); ++index) {
      count += predicate(site_.get_shard_record(ShardId{index})) ? 1 : 0;
    }
    return count;
  }
  std::size_t count_led_shards(std::uint32_t server_id) {
    return count_shards([&](const pb::ShardLogRecord& record) { return record.leader_id() == server_id; });
  }
  std::size_t count_open_log_chunks(std::uint32_t server_id) {
    return count_shards([&](const pb::ShardLogRecord& record) {
      return std::ranges::count(record.chain().rbegin()->chunks(), server_id, &pb::LogChunk::server_id) > 0;
    });
  }
  // Of the last acknowledged files of each beamline.
  std::size_t count_recent_chunks(std::uint32_t server_id) {
    std::size_t count = 0;
    for (std::size_t index = history_.size() - 2 * kBeamlineCount, end = index + kBeamlineCount; index < end; ++index) {
      const pb::Layout layout = get_layout(history_[index].path);
      count += std::ranges::count(layout.segments(0).segment().chunks(), server_id, &pb::ChunkLocation::server_id);
    }
    return count;
  }
  // Counts the bytes that the client sends in `forward`.
  void route_client_over_uplink() {
    for (const pb::ServerInfo& server : client_->get_view().get_map().servers()) {
      world_.get_network().route_address(server.address(), forward, backward, "counted");
    }
    client_ = cluster_.connect_client(site_, "counted");
  }
  double measure_bytes_per_file(const std::function<void()>& action) {
    const std::uint64_t start_bytes = forward.transferred_bytes;
    const std::size_t start_count = history_.size();
    action();
    return static_cast<double>(forward.transferred_bytes - start_bytes) /
           static_cast<double>(history_.size() - start_count);
  }

  SimulatedSite& site_ = cluster_.get_primary();
  History history_;
  Buffer data_ = generate_data(kFileSize);
  std::unique_ptr<Client> reader_ = cluster_.connect_client(site_, "reader");
  TaskGroup tasks_;

 private:
  Task<void> write_files(std::size_t beamline_index) {
    co_await world_.get_clock().sleep_for(kFileInterval * beamline_index / kBeamlineCount);
    while (true) {
      const WallTime now = world_.get_clock().get_wall_time();
      history_.push_back(
          {.path = fmt::format("/b{}/p/d/{}", beamline_index, history_.size()), .begin_time = now, .due_time = now});
      tasks_.spawn_task(write_file(history_.back()));
      co_await world_.get_clock().sleep_for(kFileInterval);
    }
  }
  Task<void> write_file(Operation& write) {
    const Result<pb::Entry> entry = co_await client_->put_file(write.path, data_);
    if (!entry.is_ok()) write.error = entry.get_error();
    write.end_time = world_.get_clock().get_wall_time();
    if (entry.is_ok() && entry->sequence() % kReadInterval == 0) co_await read_file(write.path);
  }
  // A read may fail while its servers are cut off.
  Task<void> read_file(std::string path) {
    const auto file = co_await reader_->open_file(path, RedirectPolicy::kRefuse);
    if (!file.is_ok()) co_return;
    const Result<BufferList> buffers = co_await (*file)->read_range(0, kFileSize);
    EXPECT_TRUE(!buffers.is_ok() || concatenate_buffers(*buffers).as_string_view() == data_.as_string_view()) << path;
  }
};

TEST_F(SickServerTest, ServersPausedInTurnStallForUnderASecond) {
  start_writers();
  const WriteStatistics writes = measure_writes("paused in turn", [&] {
    for (std::size_t index = 0; index < site_.get_server_count(); ++index) {
      site_.get_server(index).set_paused(true);
      world_.run_for(1200ms);
      site_.get_server(index).set_paused(false);
    }
  });
  EXPECT_LT(writes.max_stall, 1s);
}

// The parameter is the period in milliseconds.
class DutyCycleTest : public SickServerTest, public testing::WithParamInterface<int> {};

// Every segment needs one of the three, so no client can do better than wait for one period.
TEST_P(DutyCycleTest, ThreeServersThatRunATenthOfTheTimeStallForUnderASecond) {
  start_writers();
  const Duration period = GetParam() * 1ms;
  const auto run_duty_cycle = [&](std::uint32_t server_id) -> Task<void> {
    co_await world_.get_clock().sleep_for((16 - server_id) * 130ms);
    while (true) {
      get_server(server_id).set_paused(true);
      co_await world_.get_clock().sleep_for(period * 9 / 10);
      get_server(server_id).set_paused(false);
      co_await world_.get_clock().sleep_for(period / 10);
    }
  };
  TaskGroup faults;
  for (const std::uint32_t server_id : {16, 15, 14}) faults.spawn_task(run_duty_cycle(server_id));
  EXPECT_LT(measure_writes("first cycles", 3s).max_stall, 1s);
  EXPECT_LT(measure_writes("later cycles", 12s).max_stall, 1s);
}

INSTANTIATE_TEST_SUITE_P(Periods, DutyCycleTest, testing::Values(200, 500, 1000));

// With one shard, most servers hold nothing but chunks.
class ChunkServerTest : public SickServerTest {
 protected:
  ChunkServerTest() : SickServerTest(18, 1) { route_client_over_uplink(); }

  std::vector<std::uint32_t> list_chunk_only_servers() {
    const pb::ShardLogRecord record = site_.get_shard_record(ShardId{0});
    std::vector<std::uint32_t> server_ids;
    for (std::uint32_t server_id = 1; server_id <= site_.get_server_count(); ++server_id) {
      if (std::ranges::count(record.replica_ids(), server_id) == 0) server_ids.push_back(server_id);
    }
    return server_ids;
  }
};

TEST_F(ChunkServerTest, ASilentOneDelaysClosesByUnderATenthOfASecond) {
  start_writers();
  const double healthy_bytes = measure_bytes_per_file([&] { world_.run_for(4s); });
  const std::vector<std::uint32_t> server_ids = list_chunk_only_servers();
  for (const std::uint32_t server_id : {server_ids.front(), server_ids.back()}) {
    get_server(server_id).set_paused(true);
    const double bytes =
        measure_bytes_per_file([&] { EXPECT_LT(measure_writes("silent chunk server", 4s).max_close_wait, 100ms); });
    EXPECT_LT(bytes, 1.05 * healthy_bytes);
    get_server(server_id).set_paused(false);
  }
}

TEST_F(ChunkServerTest, ABusySiteCausesFewRewrites) {
  start_writers();
  const double healthy_bytes = measure_bytes_per_file([&] { world_.run_for(4s); });
  // At any time, some server is not running.
  const double bytes = measure_bytes_per_file([&] {
    measure_writes("busy site", [&] {
      for (int index = 0; index < 200; ++index) {
        SimulatedServer& server = site_.get_server(world_.get_random().generate_below(site_.get_server_count()));
        server.set_paused(true);
        world_.run_for(world_.get_random().generate_below(150) * 1ms);
        server.set_paused(false);
      }
    });
  });
  fmt::print("bytes sent: {:.3f} of healthy\n", bytes / healthy_bytes);
  EXPECT_LT(bytes, 1.02 * healthy_bytes);
}

class LargeSegmentLossTest : public SickServerTest {
 protected:
  LargeSegmentLossTest() : SickServerTest(24, 1) {}
};

TEST_F(LargeSegmentLossTest, AMinorityThatKeepsAcknowledgingDoesNotDelayTheRewrite) {
  start_writers(1);
  world_.run_for(5 * kFileInterval);  // The middle of a segment.
  const pb::Layout layout = get_layout(history_[history_.size() - 2].path);
  const std::uint32_t leader_id = site_.get_shard_record(ShardId{0}).leader_id();
  for (int index = 0, blocked_count = 0; blocked_count < 9; ++index) {
    SimulatedServer& server = get_chunk_server(layout, index);
    if (server.get_id() == ServerId{leader_id}) continue;
    world_.get_network().set_blocked("client", server.get_host().get_name(), true);
    ++blocked_count;
  }
  EXPECT_LT(measure_writes("minority", 3s).max_close_wait, 700ms);
}

enum class Sickness : std::uint8_t { kSlowFlash, kDelay, kPacketLoss };

class SlowServerTest : public SickServerTest, public testing::WithParamInterface<Sickness> {
 protected:
  static constexpr std::uint32_t kServerId = 9;

  // Only the simulator can slow down a flash device, so that case includes replication.
  SlowServerTest() : SickServerTest(16, 32, /*has_north=*/GetParam() == Sickness::kSlowFlash) {}

  void set_sick(bool is_sick) {
    SimulatedServer& server = get_server(kServerId);
    HostImpairment impairment;
    if (is_sick && GetParam() == Sickness::kDelay) impairment.delay = 200ms;
    if (is_sick && GetParam() == Sickness::kPacketLoss) impairment.loss_probability = 0.05;
    world_.get_network().set_impairment(server.get_host().get_name(), impairment);
    server.get_flash(0).latency = is_sick && GetParam() == Sickness::kSlowFlash ? 30ms : SimulatedMedium{}.latency;
  }
};

TEST_P(SlowServerTest, LosesItsWritesAndShardsUntilItRecovers) {
  start_writers();
  const Duration healthy_latency = measure_writes("healthy", 5s).p99_latency;
  const std::size_t led_shard_count = count_led_shards(kServerId);
  ASSERT_GT(led_shard_count, 0);

  set_sick(true);
  measure_writes("until it is avoided", 12s);
  EXPECT_LT(measure_writes("avoided", 15s).p99_latency, healthy_latency * 3 / 2);
  EXPECT_EQ(count_led_shards(kServerId), 0);
  EXPECT_EQ(count_open_log_chunks(kServerId), 0);
  EXPECT_EQ(count_recent_chunks(kServerId), 0);
  EXPECT_TRUE(require_value(cluster_.get_status(site_)).servers(kServerId - 1).is_slow());

  set_sick(false);
  EXPECT_TRUE(world_.run_until([&] { return !client_->get_view().is_server_slow(ServerId{kServerId}); }, 20s));
  EXPECT_LT(measure_writes("recovered", 5s).max_stall, 100ms);
  EXPECT_GT(count_recent_chunks(kServerId), 0);
  // Shards with writers return one minute after the mark.
  EXPECT_LT(measure_writes("returned", 57s).max_stall, 100ms);
  EXPECT_EQ(count_led_shards(kServerId), led_shard_count);
  EXPECT_GE(count_open_log_chunks(kServerId), led_shard_count);
}

INSTANTIATE_TEST_SUITE_P(Sicknesses, SlowServerTest,
                         testing::Values(Sickness::kSlowFlash, Sickness::kDelay, Sickness::kPacketLoss));

// The home leader of the only shard with a writer.
class ReturningLeaderTest : public SickServerTest {
 protected:
  ReturningLeaderTest() { start_writers(1); }

  // Returns when the mark has ended.
  void mark_slow() {
    const auto is_slow = [&] { return client_->get_view().is_server_slow(ServerId{home_id_}); };
    get_server(home_id_).get_flash(0).latency = get_server(home_id_).get_flash(1).latency = 30ms;
    ASSERT_TRUE(world_.run_until([&] { return is_slow() && count_led_shards(home_id_) == 0; }, 30s));
    get_server(home_id_).get_flash(0).latency = get_server(home_id_).get_flash(1).latency = SimulatedMedium{}.latency;
    ASSERT_TRUE(world_.run_until([&] { return !is_slow(); }, 30s));
  }
  bool wait_for_return(Duration timeout) {
    return world_.run_until([&] { return site_.get_shard_record(shard_id_).leader_id() == home_id_; }, timeout);
  }

  const ShardId shard_id_ = get_dataset_shard(client_->get_view().get_settings(), "/b0/p/d");
  const std::uint32_t home_id_ = site_.get_shard_record(shard_id_).leader_id();
};

TEST_F(ReturningLeaderTest, BusyShardReturnsOneMinuteAfterASlowMark) {
  const std::size_t led_shard_count = count_led_shards(home_id_);
  mark_slow();
  world_.run_for(10s);
  EXPECT_EQ(count_led_shards(home_id_), led_shard_count - 1);
  EXPECT_FALSE(wait_for_return(48s));
  EXPECT_TRUE(wait_for_return(4s));
}

TEST_F(ReturningLeaderTest, ShardReturnsOnceItIsIdle) {
  mark_slow();
  EXPECT_FALSE(wait_for_return(10s));
  tasks_.cancel_tasks();
  EXPECT_TRUE(wait_for_return(20s));
}

TEST_F(ReturningLeaderTest, BusyShardReturnsFiveSecondsAfterARestart) {
  mark_slow();
  get_server(home_id_).kill_process();
  ASSERT_TRUE(world_.run_until([&] { return client_->get_view().is_server_down(ServerId{home_id_}); }, 10s));
  world_.run_for(1s);
  get_server(home_id_).start_process();
  EXPECT_TRUE(wait_for_return(7s));
}

// A known issue: see journal/bug-saturated-device-is-not-marked-slow.md.
TEST_F(SickServerTest, ServerWithSaturatedFlashIsNotMarkedSlow) {
  constexpr std::uint32_t kServerId = 9;
  start_writers();
  for (const std::size_t index : {0, 1}) {
    SimulatedMedium& flash = get_server(kServerId).get_flash(index);
    flash.throttle_period = 100ms;
    flash.operations_per_period = 20;
  }
  bool is_marked_slow = false;
  const WriteStatistics writes = measure_writes("saturated", [&] {
    is_marked_slow = world_.run_until([&] { return client_->get_view().is_server_slow(ServerId{kServerId}); }, 12s);
  });
  EXPECT_GT(writes.p99_latency, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_marked_slow), "is_marked_slow");
}

// The parameter is the parity of the servers that lose etcd and the client.
class SplitSiteTest : public SickServerTest, public testing::WithParamInterface<std::size_t> {
 protected:
  SplitSiteTest() : SickServerTest(40, 64) {}
};

TEST_P(SplitSiteTest, TheHalfWithEtcdContinuesWithinTwoSeconds) {
  start_writers();
  std::vector<std::string> host_names{"client", site_.get_etcd_host_name()};
  for (std::size_t index = 1 - GetParam(); index < site_.get_server_count(); index += 2) {
    host_names.push_back(site_.get_server(index).get_host().get_name());
  }
  for (std::size_t index = GetParam(); index < site_.get_server_count(); index += 2) {
    const std::string& lost_name = site_.get_server(index).get_host().get_name();
    for (const std::string& name : host_names) {
      world_.get_network().set_blocked(lost_name, name, true);
      world_.get_network().set_blocked(name, lost_name, true);
    }
  }
  EXPECT_LT(measure_writes("split", 8s).max_stall, 2s);
  world_.get_network().heal_partitions();
  EXPECT_LT(measure_writes("healed", 4s).max_stall, 1s);
}

INSTANTIATE_TEST_SUITE_P(Halves, SplitSiteTest, testing::Values(0, 1));

}  // namespace
}  // namespace paldera
