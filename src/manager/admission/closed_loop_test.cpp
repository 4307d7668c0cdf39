// The real gates, heartbeats and controller against a model of the tiers. The tests record their figures as properties.
#include <gmock/gmock.h>

#include <cmath>

#include "manager/model_site_test.h"

namespace paldera {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kFileBytes = 2'000'000;
constexpr double kTransferRate = 200e6;

struct BeamlineRecord {
  double written_bytes = 0;
  double offered_bytes = 0;
  Duration max_latency{};
  Duration max_stall{};
  TimePoint last_progress{};
  int outstanding_count = 0;
  int error_count = 0;
};

class AdmissionLoopTest : public testing::Test {
 protected:
  static ModelOptions make_options(std::uint32_t server_count) {
    ModelOptions options{make_test_cluster_map(server_count, 10, 4)};
    options.map.mutable_settings()->set_shard_count(64);
    return options;
  }
  static ModelOptions make_primary_options(std::uint64_t backlog_limit_bytes) {
    ModelOptions options = make_options(16);
    options.map.set_role(pb::SITE_ROLE_PRIMARY);
    options.map.mutable_settings()->set_backlog_limit_bytes(backlog_limit_bytes);
    options.drain_rate = 1e9;
    return options;
  }

  Clock& get_clock() { return site_->world.get_clock(); }

  Task<void> write_file(std::string name, std::uint32_t shard_id, double transfer_rate = kTransferRate) {
    BeamlineRecord& record = records_[name];
    const TimePoint start_time = get_clock().get_time();
    if (record.outstanding_count++ == 0) record.last_progress = start_time;
    record.offered_bytes += kFileBytes;
    const Status status = co_await site_->write_file(name, shard_id, kFileBytes, transfer_rate);
    const TimePoint now = get_clock().get_time();
    --record.outstanding_count;
    record.max_latency = std::max(record.max_latency, now - start_time);
    record.max_stall = std::max(record.max_stall, now - std::exchange(record.last_progress, now));
    if (status.is_ok()) {
      record.written_bytes += kFileBytes;
    } else {
      ++record.error_count;
      co_await get_clock().sleep_for(100ms);
    }
  }

  // Closed loop. The writers use shard_count shards from first_shard_id on.
  void start_writers(const std::string& name, std::uint32_t writer_count, std::uint32_t first_shard_id,
                     std::uint32_t shard_count, double transfer_rate = kTransferRate) {
    for (std::uint32_t index = 0; index < writer_count; ++index) {
      writers_.spawn_task([=, this]() -> Task<void> {
        for (;;) co_await write_file(name, first_shard_id + index % shard_count, transfer_rate);
      });
    }
  }

  // Open loop, with exponential intervals.
  void start_detector(const std::string& name, double rate, std::uint32_t shard_id) {
    writers_.spawn_task([=, this]() -> Task<void> {
      for (;;) {
        const double variate = -std::log1p(-site_->world.get_random().generate_fraction());
        co_await get_clock().sleep_for(from_seconds(variate * kFileBytes / rate));
        writers_.spawn_task(write_file(name, shard_id));
      }
    });
  }

  void reset_records() {
    for (auto& [name, record] : records_) {
      record = {.last_progress = record.last_progress, .outstanding_count = record.outstanding_count};
    }
  }

  template <typename Value>
  Value sum_records(Value BeamlineRecord::* field) const {
    Value sum{};
    for (const auto& [name, record] : records_) sum += record.*field;
    return sum;
  }

  // Requires the total rate of each of `window_count` windows to be within `tolerance` of `expected_rate`.
  void expect_steady_rate(double expected_rate, double tolerance, Duration window, int window_count) {
    std::string rates;
    for (int index = 0; index < window_count; ++index) {
      const double previous_bytes = sum_records(&BeamlineRecord::written_bytes);
      site_->world.run_for(window);
      const double rate = (sum_records(&BeamlineRecord::written_bytes) - previous_bytes) / to_seconds(window);
      EXPECT_NEAR(rate, expected_rate, tolerance * expected_rate) << "window " << index;
      rates += fmt::format("{:.1f} ", rate / 1e6);
    }
    RecordProperty("window_rates_mb_per_s", rates);
    RecordProperty("flash_level", fmt::format("{:.2f}", site_->get_status().flash_used_fraction()));
    EXPECT_EQ(sum_records(&BeamlineRecord::error_count), 0);
  }

  Status write_one_file(const std::string& name, std::uint64_t size_bytes = kFileBytes, std::uint32_t shard_id = 3) {
    return site_->world.run_task(site_->write_file(name, shard_id, size_bytes, kTransferRate));
  }

  // Returns the message of the first refusal.
  std::string write_until_refused(const std::string& name, Duration timeout) {
    const Deadline deadline = get_clock().get_deadline(timeout);
    while (get_clock().get_time() < deadline) {
      const Status status = write_one_file(name);
      if (status.has_error(ErrorCode::kFull)) return status.get_error().message;
    }
    return "not refused";
  }

  std::optional<ModelSite> site_;
  std::map<std::string, BeamlineRecord> records_;
  TaskGroup writers_;
};

class CampusBurstTest : public AdmissionLoopTest, public testing::WithParamInterface<double> {};

TEST_P(CampusBurstTest, SettlesAtDrainRateAndSparesQuietBeamlines) {
  ModelOptions options = make_options(GetParam() < 10e9 ? 40 : 16);  // The long burst has fewer heartbeats to simulate.
  options.flash_bytes = GetParam();
  site_.emplace(options);
  const std::vector<double> rates_mb = {14, 9, 6, 4, 3, 2, 1.5, 1.5, 1, 1, 0.5, 0.5, 0.5, 0.5};
  for (std::uint32_t index = 0; index < rates_mb.size(); ++index) {
    start_detector(fmt::format("b{}", index), rates_mb[index] * 1e6, index);
  }
  const Duration fill_duration = from_seconds(GetParam() / 17e6);
  site_->world.run_for(fill_duration * 4 / 10);
  EXPECT_EQ(site_->get_status().admission(), pb::ADMISSION_STATE_OPEN);
  for (const auto& [name, record] : records_) EXPECT_LE(record.max_latency, 11ms) << name;

  site_->world.run_for(fill_duration * 5 / 10 + 30s);
  reset_records();
  expect_steady_rate(28e6, 0.15, 10s, 12);
  EXPECT_NEAR(sum_records(&BeamlineRecord::written_bytes) / 120, 28e6, 0.6e6);
  EXPECT_NEAR(records_["b0"].written_bytes / records_["b1"].written_bytes, 1, 0.05);
  EXPECT_LT(records_["b0"].max_stall, 1s);
  for (const char* name : {"b8", "b9", "b10", "b11", "b12", "b13"}) EXPECT_LE(records_[name].max_latency, 11ms) << name;
  const pb::SiteStatus status = site_->get_status();
  EXPECT_EQ(status.admission(), pb::ADMISSION_STATE_THROTTLED);
  EXPECT_EQ(status.admission_cause(), "flash");
  EXPECT_NEAR(status.drain_bytes_per_second(), 28e6, 2e6);
}

INSTANTIATE_TEST_SUITE_P(FlashSizes, CampusBurstTest, testing::Values(2.4e9, 24e9));

TEST_F(AdmissionLoopTest, SharesFollowWeightsNotWriterOrShardCounts) {
  ModelOptions options = make_options(16);
  pb::BeamlineSettings& beamline = *options.map.mutable_settings()->add_beamlines();
  beamline.set_name("double");
  beamline.set_weight(2);
  site_.emplace(options);
  start_writers("wide", 48, 0, 16);
  start_writers("narrow", 1, 0, 1);
  start_writers("double", 4, 1, 2);
  start_detector("quiet", 2e6, 0);
  site_->world.run_for(60s);
  reset_records();
  expect_steady_rate(28e6, 0.15, 10s, 10);
  RecordProperty("wide_over_narrow",
                 fmt::format("{:.2f}", records_["wide"].written_bytes / records_["narrow"].written_bytes));
  RecordProperty("wide_stall_ms", static_cast<int>(records_["wide"].max_stall / 1ms));
  EXPECT_NEAR(records_["wide"].written_bytes / records_["narrow"].written_bytes, 1, 0.07);
  EXPECT_NEAR(records_["double"].written_bytes / records_["narrow"].written_bytes, 2, 0.14);
  EXPECT_LE(records_["quiet"].max_latency, 11ms);
  for (const auto& [name, record] : records_) EXPECT_LT(record.max_stall, 1s) << name;
}

TEST_F(AdmissionLoopTest, GuaranteedRateHoldsBesideGreedyBeamlinesAndIsLentWhileUnused) {
  ModelOptions options = make_options(16);
  pb::BeamlineSettings& beamline = *options.map.mutable_settings()->add_beamlines();
  beamline.set_name("beamtime");
  beamline.set_guaranteed_bytes_per_second(16'000'000);
  site_.emplace(options);
  for (std::uint32_t index = 0; index < 6; ++index) start_writers(fmt::format("greedy{}", index), 2, index, 1);
  site_->world.run_for(60s);
  expect_steady_rate(28e6, 0.15, 20s, 2);

  writers_.spawn_task([this]() -> Task<void> {
    for (;;) {
      writers_.spawn_task(write_file("beamtime", 9));
      co_await get_clock().sleep_for(from_seconds(kFileBytes / 16e6));
    }
  });
  site_->world.run_for(30s);
  EXPECT_LE(records_["beamtime"].max_latency, 11ms);
  reset_records();
  expect_steady_rate(28e6, 0.15, 20s, 5);
  EXPECT_NEAR(records_["beamtime"].written_bytes / 100, 16e6, 0.1e6);
  EXPECT_LE(records_["beamtime"].max_latency, 11ms);
  EXPECT_NEAR(records_["greedy0"].written_bytes / 100, 2e6, 0.2e6);
  const pb::BeamlineStatus status = site_->get_status().beamlines(0);
  EXPECT_EQ(status.guaranteed_bytes_per_second(), 16'000'000);
  EXPECT_GT(status.share_bytes_per_second(), 16e6);
}

TEST_F(AdmissionLoopTest, QuietBeamlineWritesLargeFileAtFullSpeed) {
  site_.emplace(make_options(16));
  for (std::uint32_t index = 0; index < 8; ++index) start_writers(fmt::format("greedy{}", index), 1, index, 1, 6e6);
  start_detector("quiet", 1e6, 9);
  site_->world.run_for(200s);
  ASSERT_EQ(site_->get_status().admission(), pb::ADMISSION_STATE_THROTTLED);
  const TimePoint start_time = get_clock().get_time();
  ASSERT_TRUE(is_ok(write_one_file("quiet", 48'000'000, 9)));
  EXPECT_LT(get_clock().get_time() - start_time, 300ms);
  // A beamline that keeps exceeding its share uses up its reserve, and then gets no more than the others.
  start_writers("quiet", 4, 9, 1);
  site_->world.run_for(40s);
  reset_records();
  site_->world.run_for(60s);
  EXPECT_NEAR(records_["quiet"].written_bytes / records_["greedy0"].written_bytes, 1, 0.1);
  EXPECT_LT(site_->get_max_flash_level(), 0.88);
}

TEST_F(AdmissionLoopTest, FlashThatFillsBetweenHeartbeatsKeepsDrainBusy) {
  ModelOptions options = make_options(16);
  options.flash_bytes = 1e9;
  options.drain_rate = 4e9;
  site_.emplace(options);
  start_writers("bench", 56, 0, 14, 180e6);
  double max_level = 0;
  site_->world.run_until([&] { return (max_level = std::max(max_level, site_->get_max_flash_level())) > 2; }, 1s);
  RecordProperty("max_flash_level", fmt::format("{:.2f}", max_level));
  EXPECT_LT(max_level, 1.05);
  expect_steady_rate(4e9, 0.1, 1s, 5);
  RecordProperty("max_stall_ms", static_cast<int>(records_["bench"].max_stall / 1ms));
  EXPECT_LT(records_["bench"].max_stall, 100ms);
}

TEST_F(AdmissionLoopTest, FastWritersOnSlowDrainAreDelayedAndNeverRefused) {
  ModelOptions options = make_options(16);
  options.flash_bytes = 0.6e9;
  options.drain_rate = 3e6;
  site_.emplace(options);
  start_writers("bench", 56, 0, 14, 50e6);
  site_->world.run_for(120s);
  expect_steady_rate(3e6, 0.3, 30s, 4);
}

TEST_F(AdmissionLoopTest, SharesHoldWithoutManagerAndCoordinator) {
  site_.emplace(make_options(16));
  start_writers("greedy", 8, (site_->get_manager_index() + 1) % 16, 1);
  site_->world.run_for(60s);
  site_->etcd.has_quorum = false;
  const std::size_t manager_index = site_->get_manager_index();
  site_->kill_server(manager_index);
  reset_records();
  site_->world.run_for(60s);
  EXPECT_NEAR(records_["greedy"].written_bytes / 60, 28e6, 4e6);
  site_->etcd.has_quorum = true;
  site_->world.run_for(30s);
  EXPECT_LT(records_["greedy"].max_stall, 1s);
  EXPECT_EQ(records_["greedy"].error_count, 0);
}

// As after the loss of a server that was both the manager and the beamline's shard leader.
TEST_F(AdmissionLoopTest, PacedBeamlineProgressesAtNewGateWithoutManager) {
  site_.emplace(make_options(16));
  const std::size_t manager_index = site_->get_manager_index();
  start_writers("greedy", 32, (manager_index + 1) % 16, 1);
  site_->world.run_for(60s);
  const double share = site_->get_status().permitted_bytes_per_second();
  writers_.cancel_tasks();
  site_->etcd.has_quorum = false;
  site_->kill_server(manager_index);

  AdmissionGate& gate = site_->servers[(manager_index + 2) % 16].service->get_admission_gate();
  const GrantRequest request{"greedy", 16 * kMiB, 16 * kMiB, false, GrantKind::kNewRow};
  const TimePoint start_time = get_clock().get_time();
  std::uint64_t granted_bytes = 0;
  while (get_clock().get_time() - start_time < 10s) {
    granted_bytes += require_value(site_->world.run_task(gate.acquire_bytes(request, get_clock().get_deadline(600ms))));
  }
  EXPECT_LT(static_cast<double>(granted_bytes) / 10, share / 2);
}

// The campus's burst, in which 1 file in 80 has up to 64 MB. Beamlines 4 to 6 offer 94%, 78% and 67% of their share.
TEST_F(AdmissionLoopTest, BeamlinesUnderTheirShareAreNotDelayedAcrossManagerChanges) {
  ModelOptions options = make_options(16);
  options.flash_bytes = 24e9;
  site_.emplace(options);
  constexpr std::uint32_t kFirstQuietIndex = 4;
  // No gate is on a server that is restarted.
  const std::uint32_t shard_id = (site_->get_manager_index() + 8) % 16;
  std::array<std::vector<double>, 14> slowdowns;
  const auto write_timed_file = [&](std::uint32_t index, double size_bytes) -> Task<void> {
    const TimePoint start_time = get_clock().get_time();
    EXPECT_TRUE(is_ok(co_await site_->write_file(fmt::format("b{}", index), shard_id,
                                                 static_cast<std::uint64_t>(size_bytes), kTransferRate)));
    slowdowns[index].push_back(to_seconds(get_clock().get_time() - start_time) * kTransferRate / size_bytes);
  };
  for (std::uint32_t index = 0; index < slowdowns.size(); ++index) {
    writers_.spawn_task([&, index]() -> Task<void> {
      Random& random = site_->world.get_random();
      const double rate = 45e6 / 3.25 / (index + 1);
      for (;;) {
        co_await get_clock().sleep_for(from_seconds(-std::log1p(-random.generate_fraction()) * 2.2e6 / rate));
        const bool is_large = random.generate_fraction() < 0.0126;
        writers_.spawn_task(write_timed_file(index, 2e6 * (is_large ? std::pow(32, random.generate_fraction()) : 1)));
      }
    });
  }
  site_->world.run_for(1300s);
  for (std::vector<double>& samples : slowdowns) samples.clear();
  for (int round = 0; round < 3; ++round) {
    site_->world.run_for(150s);
    ASSERT_EQ(site_->get_status(shard_id).admission(), pb::ADMISSION_STATE_THROTTLED);
    const std::size_t manager_index = site_->get_manager_index();
    ASSERT_NE(manager_index, shard_id);
    site_->kill_server(manager_index);
    site_->world.run_for(3s);
    site_->start_server(manager_index, options.map);
  }
  site_->world.run_for(150s);
  writers_.cancel_tasks();
  std::string max_slowdowns;
  for (std::uint32_t index = kFirstQuietIndex; index < slowdowns.size(); ++index) {
    EXPECT_LT(std::ranges::max(slowdowns[index]), 2) << "beamline " << index;
    max_slowdowns += fmt::format("{:.1f} ", std::ranges::max(slowdowns[index]));
  }
  RecordProperty("max_slowdowns", max_slowdowns);
  EXPECT_LT(site_->get_status(shard_id).flash_used_fraction(), 0.815) << "a change of manager caused a burst";
}

TEST_F(AdmissionLoopTest, ForecastsDivideFreeUserBytesByNetRate) {
  ModelOptions options = make_primary_options(4'000'000'000);
  options.drain_rate = 30e6;
  site_.emplace(options);
  Duration file_interval = from_seconds(kFileBytes / 40e6);
  writers_.spawn_task([&]() -> Task<void> {
    for (;; co_await get_clock().sleep_for(file_interval)) writers_.spawn_task(write_file("steady", 0));
  });
  site_->world.run_for(90s);
  pb::SiteStatus status = site_->get_status();
  const double flash_seconds = options.flash_bytes * (1 - status.flash_used_fraction()) / (40e6 - options.drain_rate);
  const double backlog_seconds = (4e9 - static_cast<double>(status.backlog_bytes())) / (40e6 - options.wan_rate);
  EXPECT_NEAR(status.seconds_until_flash_full(), flash_seconds, 0.05 * flash_seconds);
  EXPECT_NEAR(status.seconds_until_backlog_full(), backlog_seconds, 0.05 * backlog_seconds);

  file_interval = from_seconds(kFileBytes / 10e6);
  site_->world.run_for(30s);
  status = site_->get_status();
  EXPECT_FALSE(status.has_seconds_until_flash_full());
  EXPECT_FALSE(status.has_seconds_until_backlog_full());
  writers_.cancel_tasks();
}

TEST_F(AdmissionLoopTest, ThrottledFlashHasNoForecastOfBecomingFull) {
  site_.emplace(make_options(16));
  start_writers("greedy", 16, 0, 16);
  int throttled_count = 0;
  for (int second = 0; second < 90; ++second) {
    site_->world.run_for(1s);
    const pb::SiteStatus status = site_->get_status();
    if (status.admission() != pb::ADMISSION_STATE_THROTTLED) continue;
    ++throttled_count;
    EXPECT_FALSE(status.has_seconds_until_flash_full()) << "second " << second;
  }
  EXPECT_GT(throttled_count, 0);
}

TEST_F(AdmissionLoopTest, BacklogSettlesAtWanRate) {
  site_.emplace(make_primary_options(1'000'000'000));
  start_writers("greedy", 8, 0, 4);
  site_->world.run_for(60s);
  expect_steady_rate(25e6, 0.1, 10s, 6);
  EXPECT_EQ(site_->get_status().admission_cause(), "backlog");
  writers_.cancel_tasks();
  site_->world.run_for(15s);
  const pb::SiteStatus status = site_->get_status();
  EXPECT_NEAR(status.seconds_until_backlog_cleared(), static_cast<double>(status.backlog_bytes()) / 25e6, 2);
}

TEST_F(AdmissionLoopTest, FullBacklogRefusesNewFilesAndResumes) {
  site_.emplace(make_primary_options(64 * kMiB));
  site_->options.wan_rate = 0;
  EXPECT_THAT(write_until_refused("b", 15s), HasSubstr("backlog"));
  const pb::SiteStatus status = site_->get_status();
  EXPECT_EQ(status.admission(), pb::ADMISSION_STATE_REFUSING);
  EXPECT_NEAR(static_cast<double>(status.backlog_bytes()), 66e6, 6e6);
  site_->world.run_for(200ms);
  EXPECT_EQ(require_value(site_->call_server<pb::GetClusterMap>(9, {})).refusals_size(), 1);
  AdmissionGate& gate = site_->servers[3].service->get_admission_gate();
  EXPECT_TRUE(is_ok(site_->world.run_task(gate.acquire_bytes({"b", kMiB, kMiB}, get_clock().get_deadline(1s)))));

  site_->options.wan_rate = 25e6;
  for (Duration elapsed{}; site_->get_status().admission() == pb::ADMISSION_STATE_REFUSING; elapsed += 10ms) {
    ASSERT_LT(elapsed, 60s);
    site_->world.run_for(10ms);
  }
  EXPECT_EQ(require_value(site_->call_server<pb::GetClusterMap>(9, {})).refusals_size(), 0);
  EXPECT_TRUE(is_ok(write_one_file("b", kFileBytes, 5)));
}

TEST_F(AdmissionLoopTest, FlashThatDoesNotDrainRefuses) {
  ModelOptions options = make_options(16);
  options.flash_bytes = 0.6e9;
  options.drain_rate = 1e3;
  site_.emplace(options);
  EXPECT_THAT(write_until_refused("b", 35s), HasSubstr("flash"));
  EXPECT_LT(site_->get_max_flash_level(), 0.95);
}

// Drain has had its time to prove itself before a flash tier of realistic size is full.
TEST_F(AdmissionLoopTest, FlashThatFillsSlowlyAndDoesNotDrainRefusesWithoutStall) {
  ModelOptions options = make_options(16);
  options.flash_bytes = 24e9;
  options.drain_rate = 0;
  site_.emplace(options);
  start_writers("b", 1, 3, 1, 45e6);
  ASSERT_TRUE(site_->world.run_until([&] { return records_["b"].error_count > 0; }, 20min));
  RecordProperty("max_stall_ms", static_cast<int>(records_["b"].max_stall / 1ms));
  EXPECT_LT(records_["b"].max_stall, 1s);
  EXPECT_EQ(site_->get_status().admission_cause(), "flash");
}

TEST_F(AdmissionLoopTest, FullCapacityRefusesUntilDataIsDeleted) {
  ModelOptions options = make_options(16);
  options.capacity_bytes = 1e9;
  options.drain_rate = 1e9;
  site_.emplace(options);
  EXPECT_THAT(write_until_refused("b", 20s), HasSubstr("capacity"));
  EXPECT_NEAR(site_->get_status().capacity_used_fraction(), 0.93, 0.05);
  for (ModelSite::Server& server : site_->servers) server.chunk_store.load.set_capacity_used_bytes(0);
  site_->world.run_for(500ms);
  EXPECT_TRUE(is_ok(write_one_file("b")));
}

TEST_F(AdmissionLoopTest, QuotaRefusesOnlyItsBeamlineAndLetsFileFinish) {
  ModelOptions options = make_options(16);
  pb::BeamlineSettings& beamline = *options.map.mutable_settings()->add_beamlines();
  beamline.set_name("limited");
  beamline.set_quota_bytes(21'000'000);
  site_.emplace(options);
  std::optional<Status> large_file_status;
  writers_.spawn_task(
      [&]() -> Task<void> { large_file_status = co_await site_->write_file("limited", 7, 400'000'000, 100e6); });
  EXPECT_THAT(write_until_refused("limited", 1s), HasSubstr("quota"));
  EXPECT_LE(site_->get_status().beamlines(0).size_bytes(), 24'000'000);
  EXPECT_TRUE(is_ok(write_one_file("other")));
  ASSERT_TRUE(site_->world.run_until([&] { return large_file_status.has_value(); }));
  EXPECT_TRUE(is_ok(*large_file_status));
}

TEST_F(AdmissionLoopTest, FencedSiteIsNotOpen) {
  ModelOptions options = make_options(16);
  options.map.set_role(pb::SITE_ROLE_FENCED);
  site_.emplace(options);
  EXPECT_EQ(site_->get_status().admission(), pb::ADMISSION_STATE_REFUSING);
  EXPECT_EQ(site_->get_status().admission_cause(), "fenced");
}

TEST_F(AdmissionLoopTest, ReplicaHasNoBacklogLimit) {
  ModelOptions options = make_primary_options(kMiB);
  options.map.set_role(pb::SITE_ROLE_REPLICA);
  site_.emplace(options);
  site_->shards.summaries[0].set_backlog_bytes(kGiB);
  site_->world.run_for(10s);
  EXPECT_TRUE(is_ok(write_one_file("b")));
  EXPECT_EQ(site_->get_status().admission(), pb::ADMISSION_STATE_OPEN);
}

}  // namespace
}  // namespace paldera
