// The longest stall of a beamline while a tier fills, with the real write path, chunk stores, drain and replication.
#include <gmock/gmock.h>

#include "simulation/simulated_cluster.h"
#include "support/matchers.h"

namespace paldera {
namespace {

constexpr int kBeamlineCount = 14;

class AdmissionStallTest : public testing::TestWithParam<int> {
 protected:
  struct BeamlineProgress {
    int open_file_count = 0;
    TimePoint last_progress_time;
  };

  // As `cluster up --flash-size 32MiB`: a flash device holds 64 chunks.
  static SimulatedClusterOptions make_options(std::uint64_t backlog_limit_bytes = kTiB) {
    return {.server_count = 16,
            .data_chunk_count = 10,
            .parity_chunk_count = 4,
            .flash_size_bytes = 32 * kMiB,
            .adjust_settings = [=](pb::SiteSettings& settings) {
              settings.set_shard_count(16);
              settings.set_chunk_size_bytes(512 * kKiB);
              settings.set_backlog_limit_bytes(backlog_limit_bytes);
            }};
  }

  void start_cluster(const SimulatedClusterOptions& options) {
    cluster_.emplace(options);
    client_ = cluster_->connect_client(cluster_->get_primary());
  }
  Clock& get_clock() { return cluster_->get_world().get_clock(); }

  void measure_stall(const BeamlineProgress& beamline) {
    if (beamline.open_file_count == 0) return;
    max_stall_ = std::max(max_stall_, get_clock().get_time() - beamline.last_progress_time);
  }

  Task<void> write_file(int dataset_index, Buffer content) {
    BeamlineProgress& beamline = beamlines_[dataset_index % kBeamlineCount];
    if (beamline.open_file_count++ == 0) beamline.last_progress_time = get_clock().get_time();
    const auto record_progress = [this, &beamline](std::uint64_t size_bytes) {
      measure_stall(beamline);
      beamline.last_progress_time = get_clock().get_time();
      progress_bytes_ += static_cast<double>(size_bytes);
    };
    const std::string path = fmt::format("/b{}/p/d{}/{}", dataset_index % kBeamlineCount, dataset_index, file_count_++);
    const auto writer = require_value(co_await client_->create_file(path, {.on_progress = record_progress}));
    EXPECT_TRUE(is_ok(co_await writer->append_data(content)));
    EXPECT_TRUE(is_ok(co_await writer->close_file()));
    record_progress(0);
    --beamline.open_file_count;
  }

  // Each writer has a dataset, and starts a file every `interval` unless it is late.
  void start_writers(int writer_count, std::size_t file_bytes, Duration interval) {
    const Buffer content = Buffer::allocate_zeroed(file_bytes);
    for (int index = 0; index < writer_count; ++index) {
      writers_.spawn_task([=, this]() -> Task<void> {
        for (TimePoint due_time = get_clock().get_time() + interval * index / writer_count;; due_time += interval) {
          co_await get_clock().sleep_until(due_time);
          co_await write_file(index, content);
        }
      });
    }
  }

  // Returns the rate of durable progress.
  double run_writers(Duration duration) {
    progress_bytes_ = 0;
    const TimePoint start_time = get_clock().get_time();
    while (get_clock().get_time() < start_time + duration) {
      cluster_->get_world().run_for(250ms);
      const pb::SiteStatus status = require_value(cluster_->get_status(cluster_->get_primary()));
      max_flash_level_ = std::max(max_flash_level_, status.flash_used_fraction());
      max_backlog_bytes_ = std::max(max_backlog_bytes_, status.backlog_bytes());
    }
    const double rate = progress_bytes_ / to_seconds(get_clock().get_time() - start_time);
    for (const BeamlineProgress& beamline : beamlines_) measure_stall(beamline);
    RecordProperty("max_stall_ms", static_cast<int>(max_stall_ / 1ms));
    RecordProperty("mb_per_s", fmt::format("{:.1f}", rate / 1e6));
    RecordProperty("max_flash_level", fmt::format("{:.2f}", max_flash_level_));
    RecordProperty("max_backlog_mb", static_cast<int>(max_backlog_bytes_ / 1'000'000));
    return rate;
  }

  std::optional<SimulatedCluster> cluster_;
  std::unique_ptr<Client> client_;
  std::array<BeamlineProgress, kBeamlineCount> beamlines_;
  int file_count_ = 0;
  double progress_bytes_ = 0;
  Duration max_stall_{};
  double max_flash_level_ = 0;
  std::uint64_t max_backlog_bytes_ = 0;
  TaskGroup writers_;
};

using OpenSegmentsTest = AdmissionStallTest;

// Flash holds 100 full segments, and drain has no limit.
TEST_P(OpenSegmentsTest, PacedWritersOfManyDatasetsKeepTheirRate) {
  constexpr double kRate = 55e6;
  constexpr std::size_t kFileBytes = 256 * kKiB;
  start_cluster(make_options());
  start_writers(GetParam(), kFileBytes, from_seconds(GetParam() * kFileBytes / kRate));
  EXPECT_NEAR(run_writers(10s), kRate, 0.02 * kRate);
  EXPECT_LT(max_flash_level_, 0.7);
  EXPECT_LT(max_stall_, 1s);
}

INSTANTIATE_TEST_SUITE_P(DatasetCounts, OpenSegmentsTest, testing::Values(14, 200, 800, 2000));

using SuddenFillTest = AdmissionStallTest;

TEST_P(SuddenFillTest, FlashFillsWithinOneSecond) {
  SimulatedClusterOptions options = make_options();
  options.disk_count = 4;
  options.disk_model.drain_bytes_per_second = 110'000;  // 5 MB/s for the site. A chunk takes 4.8 s.
  start_cluster(options);
  cluster_->get_world().run_for(10s);
  start_writers(GetParam(), 2'000'000, 0s);
  run_writers(20s);
  EXPECT_NEAR(run_writers(40s), 5e6, 1.5e6);
  EXPECT_LT(max_flash_level_, 0.88);
  EXPECT_LT(max_stall_, 1s);
}

// Flash holds only 11 s of drain, so the beamlines' buckets are as large as its free space.
TEST_P(SuddenFillTest, FlashFillsWithinOneSecondAtFourFifthsOfAFastDrain) {
  constexpr std::size_t kPacedFileBytes = 256 * kKiB;
  SimulatedClusterOptions options = make_options();
  options.disk_count = 4;
  options.disk_model.drain_bytes_per_second = 1'093'750;  // 50 MB/s for the site.
  start_cluster(options);
  start_writers(kBeamlineCount, kPacedFileBytes, from_seconds(kBeamlineCount * kPacedFileBytes / 40e6));
  run_writers(4s);
  start_writers(GetParam(), 2'000'000, 0s);
  run_writers(6s);
  EXPECT_LT(max_flash_level_, 0.88);
  EXPECT_LT(max_stall_, 1s);
}

TEST_P(SuddenFillTest, BacklogFillsWithinOneSecond) {
  SimulatedClusterOptions options = make_options(128 * kMiB);
  options.has_north = true;
  options.wan_bytes_per_second = 5'000'000;
  start_cluster(options);
  cluster_->get_world().run_for(10s);
  start_writers(GetParam(), 2'000'000, 0s);
  run_writers(20s);
  EXPECT_NEAR(run_writers(20s), 10e6, 2e6);
  EXPECT_LT(max_backlog_bytes_, 128 * kMiB);
  EXPECT_LT(max_stall_, 1s);
}

INSTANTIATE_TEST_SUITE_P(WriterCounts, SuddenFillTest, testing::Values(16, 56));

}  // namespace
}  // namespace paldera
