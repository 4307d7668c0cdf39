// Admission control with the real write path, chunk stores, drain and replication.
#include <gmock/gmock.h>

#include "bench/payload.h"
#include "rpc/conversions.h"
#include "simulation/simulated_cluster.h"
#include "support/matchers.h"
#include "support/server_fixture.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

using testing::HasSubstr;

constexpr std::size_t kFileBytes = 500'000;
constexpr std::uint64_t kCellBytes = 256 * kKiB;

class AdmissionTest : public testing::Test {
 protected:
  void start_cluster(const SimulatedClusterOptions& options) {
    cluster_.emplace(options);
    client_ = cluster_->connect_client(cluster_->get_primary());
  }
  SimulatedWorld& get_world() { return cluster_->get_world(); }
  pb::SiteStatus get_status() { return require_value(cluster_->get_status(cluster_->get_primary())); }

  Task<Result<pb::Entry>> put_next_file(const std::string& dataset_path) {
    return client_->put_file(fmt::format("{}/{}", dataset_path, file_count_++), Buffer::allocate_zeroed(kFileBytes));
  }

  // Returns the message of the first error.
  std::string write_until_error(const std::string& dataset_path, int max_file_count) {
    for (int index = 0; index < max_file_count; ++index) {
      const auto entry = get_world().run_task(put_next_file(dataset_path));
      if (entry.is_ok()) continue;
      EXPECT_TRUE(has_error(entry, ErrorCode::kFull));
      return entry.get_error().message;
    }
    return "no error";
  }

  void start_writer(const std::string& dataset_path, Duration interval, std::vector<Duration>& latencies) {
    writers_.spawn_task([=, this, &latencies]() -> Task<void> {
      Clock& clock = get_world().get_clock();
      for (;;) {
        const TimePoint start_time = clock.get_time();
        EXPECT_TRUE(is_ok(co_await put_next_file(dataset_path)));
        latencies.push_back(clock.get_time() - start_time);
        co_await clock.sleep_until(start_time + interval);
      }
    });
  }

  // Speaks the protocol itself, claims to be in the middle of a file, and appends whatever its capability says.
  Task<void> append_without_pacing(std::string dataset_path) {
    const Runtime runtime = client_->get_runtime();
    const auto rpc_client = create_site_rpc_client(runtime, cluster_->get_primary().make_client_options().credentials,
                                                   client_->get_view().get_map());
    pb::OpenSegment::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(client_->get_view().get_settings(), dataset_path)));
    request.set_dataset_path(dataset_path);
    request.set_client_id(runtime.random.generate_uint64());
    request.set_minimum_length(kCellBytes);
    request.set_requested_length(kMiB);
    request.set_continues_file(true);
    while (true) {
      request.set_request_serial(request.request_serial() + 1);
      const auto opened =
          co_await client_->get_router().call_leader<pb::OpenSegment>(request, runtime.clock.get_deadline(1min));
      if (!opened.is_ok()) continue;
      pb::ReleaseSegment::Request release;
      release.set_shard_id(request.shard_id());
      release.set_segment_id(opened->location().segment().segment_id());
      release.set_client_id(request.client_id());
      release.set_open_request_serial(request.request_serial());
      release.set_length(co_await append_until_refused(*rpc_client, opened->location()));
      release.set_seals(true);
      EXPECT_TRUE(is_ok(
          co_await client_->get_router().call_leader<pb::ReleaseSegment>(release, runtime.clock.get_deadline(1min))));
    }
  }

  // Returns the length of the segment.
  Task<std::uint64_t> append_until_refused(RpcClient& rpc_client, const pb::SegmentLocation& location) {
    const Buffer cell = Buffer::allocate_zeroed(kCellBytes);
    pb::AppendChunk::Request request;
    request.mutable_chunk_id()->set_segment_id(location.segment().segment_id());
    request.set_checksum(compute_checksum(cell));
    *request.mutable_capability() = location.capability();
    for (request.set_offset(location.segment().length());; request.set_offset(request.offset() + kCellBytes)) {
      for (std::uint32_t index = 0; const pb::ChunkLocation& chunk : location.segment().chunks()) {
        request.mutable_chunk_id()->set_index(index++);
        request.mutable_chunk_id()->set_generation(chunk.generation());
        const auto reply = co_await rpc_client.call_with_payload<pb::AppendChunk>(
            ServerId{chunk.server_id()}, request, {get_world().get_clock().get_deadline(1min), Lane::kBulk, {cell}});
        if (!reply.is_ok()) co_return request.offset();
      }
      unpaced_bytes_ += client_->get_view().get_settings().data_chunk_count() * kCellBytes;
    }
  }

  static SimulatedClusterOptions make_backlog_options() {
    return {.has_north = true,
            .adjust_settings = [](pb::SiteSettings& settings) { settings.set_backlog_limit_bytes(16 * kMiB); }};
  }

  std::optional<SimulatedCluster> cluster_;
  std::unique_ptr<Client> client_;
  int file_count_ = 0;
  double unpaced_bytes_ = 0;
  std::vector<Duration> greedy_latencies_;
  std::vector<Duration> quiet_latencies_;
  TaskGroup writers_;
};

TEST_F(AdmissionTest, BurstSettlesAtDrainRateBesideQuietBeamline) {
  // 16 disks at 3+3 drain 4 MB/s of user data.
  start_cluster({.flash_size_bytes = 32 * kMiB, .disk_model = {.drain_bytes_per_second = 500'000}});
  for (int index = 0; index < 4; ++index) start_writer(fmt::format("/greedy/p/d{}", index % 2), 0s, greedy_latencies_);
  start_writer("/quiet/p/d", 1s, quiet_latencies_);
  get_world().run_for(30s);
  greedy_latencies_.clear();
  quiet_latencies_.clear();
  get_world().run_for(40s);
  const double rate = static_cast<double>((greedy_latencies_.size() + quiet_latencies_.size()) * kFileBytes) / 40;
  EXPECT_NEAR(rate, 4e6, 0.4e6);
  EXPECT_EQ(quiet_latencies_.size(), 40);
  EXPECT_LT(std::ranges::max(quiet_latencies_), 50ms);
  EXPECT_LT(std::ranges::max(greedy_latencies_), 2s);
  EXPECT_EQ(get_status().admission(), pb::ADMISSION_STATE_THROTTLED);
}

// A row of 768 KiB takes over 5 s of each share. The writers of a beamline use several gates, and share some of them.
TEST_F(AdmissionTest, SmallSharesProgressSteadilyAndStoreIntactFiles) {
  start_cluster({.flash_size_bytes = 32 * kMiB, .disk_model = {.drain_bytes_per_second = 75'000}});
  constexpr int kBeamlineCount = 4;
  constexpr std::size_t kLargeFileBytes = 1'000'000;
  std::array<TimePoint, kBeamlineCount> progress_times{};
  Duration max_stall{};
  std::uint64_t progress_bytes = 0;
  std::vector<std::string> paths;
  Clock& clock = get_world().get_clock();
  const auto write_files = [&](int beamline_index, int dataset_index) -> Task<void> {
    const auto record_progress = [&](std::uint64_t size_bytes) {
      max_stall =
          std::max(max_stall, clock.get_time() - std::exchange(progress_times[beamline_index], clock.get_time()));
      progress_bytes += size_bytes;
    };
    for (;;) {
      co_await clock.sleep_for(4s);
      const std::string path = fmt::format("/b{}/p/d{}/{}", beamline_index, dataset_index, file_count_++);
      const auto writer = require_value(co_await client_->create_file(path, {.on_progress = record_progress}));
      EXPECT_TRUE(is_ok(co_await writer->append_data(Payload(path).generate_range(0, kLargeFileBytes))));
      EXPECT_TRUE(is_ok(co_await writer->close_file()));
      paths.push_back(path);
    }
  };
  for (int index = 0; index < 6 * kBeamlineCount; ++index) {
    writers_.spawn_task(write_files(index % kBeamlineCount, index / kBeamlineCount));
  }
  get_world().run_for(90s);
  max_stall = {};
  progress_bytes = 0;
  paths.clear();
  get_world().run_for(150s);
  writers_.cancel_tasks();
  RecordProperty("max_stall_ms", static_cast<int>(max_stall / 1ms));
  EXPECT_LT(max_stall, 1s);
  EXPECT_NEAR(static_cast<double>(progress_bytes) / 150, 0.6e6, 0.15e6);
  EXPECT_NEAR(static_cast<double>(paths.size() * kLargeFileBytes), static_cast<double>(progress_bytes), 12e6);
  for (const std::string& path : paths) {
    const auto reader = require_value(get_world().run_task(client_->open_file(path, RedirectPolicy::kRefuse)));
    const Buffer content =
        concatenate_buffers(require_value(get_world().run_task(reader->read_range(0, kLargeFileBytes))));
    EXPECT_EQ(compute_checksum(content), compute_checksum(Payload(path).generate_range(0, kLargeFileBytes))) << path;
  }
}

// Each file of 100 bytes takes an allocation unit on six servers, so flash fills although little data drains.
TEST_F(AdmissionTest, TinySegmentsThatOutrunDrainAreDelayedAndNeverRefused) {
  start_cluster(
      {.flash_device_count = 1, .flash_size_bytes = 32 * kMiB, .disk_model = {.drain_bytes_per_second = 200}});
  int stored_count = 0;
  for (int index = 0; index < 16; ++index) {
    writers_.spawn_task([&]() -> Task<void> {
      for (;;) {
        const auto entry =
            co_await client_->put_file(fmt::format("/b/p/d{}/file", file_count_++), Buffer::allocate_zeroed(100));
        EXPECT_TRUE(is_ok(entry));
        if (!entry.is_ok()) co_return;
        ++stored_count;
      }
    });
  }
  get_world().run_for(30s);
  EXPECT_GT(get_status().flash_used_fraction(), 0.8);
  const int earlier_count = stored_count;
  get_world().run_for(125s);
  writers_.cancel_tasks();
  // 16 disks drain 94 chunks of 34 bytes a second.
  EXPECT_NEAR((stored_count - earlier_count) / 125.0, 94.0 / 6, 3);
}

// The client commits nothing, so its bytes do not stay on flash. The other beamline keeps the site throttled.
TEST_F(AdmissionTest, ClientThatDoesNotPaceGetsOnlyItsShare) {
  start_cluster({.flash_size_bytes = 32 * kMiB, .disk_model = {.drain_bytes_per_second = 500'000}});
  ASSERT_TRUE(is_ok(get_world().run_task(put_next_file("/unpaced/p/d"))));
  for (int index = 0; index < 4; ++index) start_writer("/greedy/p/d", 0s, greedy_latencies_);
  get_world().run_for(10s);
  for (int index = 0; index < 8; ++index) writers_.spawn_task(append_without_pacing("/unpaced/p/d"));
  get_world().run_for(20s);
  unpaced_bytes_ = 0;
  greedy_latencies_.clear();
  get_world().run_for(40s);
  const auto greedy_bytes = static_cast<double>(greedy_latencies_.size() * kFileBytes);
  EXPECT_NEAR(greedy_bytes / 40, 4e6, 0.4e6);
  EXPECT_NEAR(unpaced_bytes_ / greedy_bytes, 1, 0.15);
}

TEST_F(AdmissionTest, CutWanRefusesAtBacklogLimitAndFileInProgressFinishes) {
  start_cluster(make_backlog_options());
  const auto writer = require_value(get_world().run_task(client_->create_file("/b/p/large/file", {})));
  ASSERT_TRUE(is_ok(get_world().run_task(writer->append_data(Buffer::allocate_zeroed(4 * kMiB)))));
  cluster_->set_wan_cut(true);
  EXPECT_THAT(write_until_error("/b/p/d", 40), HasSubstr("backlog"));
  EXPECT_EQ(get_status().admission(), pb::ADMISSION_STATE_REFUSING);
  EXPECT_TRUE(is_ok(get_world().run_task(client_->open_file("/b/p/d/0", RedirectPolicy::kRefuse))));
  EXPECT_TRUE(is_ok(get_world().run_task(writer->append_data(Buffer::allocate_zeroed(8 * kMiB)))));
  EXPECT_TRUE(is_ok(get_world().run_task(writer->close_file())));

  cluster_->set_wan_cut(false);
  ASSERT_TRUE(cluster_->wait_for_status(cluster_->get_primary(), [](const pb::SiteStatus& status) {
    return status.admission() != pb::ADMISSION_STATE_REFUSING;
  }));
  EXPECT_EQ(write_until_error("/b/p/d", 10), "no error");
}

TEST_F(AdmissionTest, ShardRefusesNewFileOfClientThatIgnoresRefusalAndAcceptsOpenFile) {
  start_cluster(make_backlog_options());
  const auto writer = require_value(get_world().run_task(client_->create_file("/b/p/open/file", {})));
  ASSERT_TRUE(is_ok(get_world().run_task(writer->append_data(Buffer::allocate_zeroed(100)))));
  pb::Mutation mutation;
  mutation.set_dataset_path("/b/p/d");
  mutation.mutable_write_file()->set_publishes(true);
  mutation.mutable_write_file()->set_creates_parents(true);
  const auto publish_empty_file = [&](const std::string& path, std::uint64_t request_serial) {
    pb::Mutate::Request request;
    request.set_shard_id(to_integer(get_dataset_shard(client_->get_view().get_settings(), mutation.dataset_path())));
    mutation.set_client_id(1);
    mutation.set_request_serial(request_serial);
    mutation.mutable_write_file()->set_path(path);
    *request.add_mutations() = mutation;
    const Deadline deadline = get_world().get_clock().get_deadline(10s);
    return from_proto(
        require_value(get_world().run_task(client_->get_router().call_leader<pb::Mutate>(request, deadline)))
            .results(0)
            .status());
  };
  EXPECT_TRUE(is_ok(publish_empty_file("/b/p/d/early", 1)));
  cluster_->set_wan_cut(true);
  EXPECT_THAT(write_until_error("/b/p/d", 40), HasSubstr("backlog"));
  get_world().run_for(12s);
  EXPECT_TRUE(has_error(publish_empty_file("/b/p/d/late", 2), ErrorCode::kFull));
  EXPECT_TRUE(is_ok(publish_empty_file("/b/p/d/early", 1))) << "a retry gets the first outcome";
  EXPECT_EQ(require_value(get_world().run_task(writer->close_file())).size(), 100);
}

TEST_F(AdmissionTest, SlowWanDelaysAndNeverRefuses) {
  SimulatedClusterOptions options = make_backlog_options();
  options.wan_bytes_per_second = 1'000'000;
  start_cluster(options);
  for (int index = 0; index < 4; ++index) start_writer("/greedy/p/d", 0s, greedy_latencies_);
  get_world().run_for(20s);
  greedy_latencies_.clear();
  get_world().run_for(30s);
  EXPECT_NEAR(static_cast<double>(greedy_latencies_.size() * kFileBytes) / 30, 2e6, 0.2e6);
  EXPECT_EQ(get_status().admission_cause(), "backlog");
}

TEST_F(AdmissionTest, ThrottledFilesDoNotSlowAStagedFileOfTheirClient) {
  SimulatedClusterOptions options = make_backlog_options();
  options.wan_bytes_per_second = 250'000;
  start_cluster(options);
  ClientOptions client_options = cluster_->get_primary().make_client_options();
  client_options.memory_budget_bytes = 16 * kMiB;
  client_ = require_value(get_world().run_task(Client::connect(client_->get_runtime(), client_options)));
  ASSERT_TRUE(is_ok(get_world().run_task(client_->stage_dataset("/greedy/p/staged"))));
  for (int index = 0; index < 16; ++index) start_writer("/greedy/p/d", 0s, greedy_latencies_);
  get_world().run_for(10s);
  ASSERT_EQ(get_status().admission(), pb::ADMISSION_STATE_THROTTLED);
  const TimePoint start_time = get_world().get_clock().get_time();
  StagedOpenOptions open_options;
  open_options.creates_file = true;
  const auto writer =
      require_value(get_world().run_task(client_->open_staged_file("/greedy/p/staged/f", open_options)));
  EXPECT_TRUE(is_ok(get_world().run_task(writer->append_data(Buffer::allocate_zeroed(4 * kMiB)))));
  EXPECT_TRUE(is_ok(get_world().run_task(writer->close_file())));
  EXPECT_LT(to_seconds(get_world().get_clock().get_time() - start_time), 1);
}

TEST_F(AdmissionTest, FullDisksRefuseUntilFilesArePurged) {
  start_cluster({.disk_size_bytes = 32 * kMiB,
                 .adjust_settings = [](pb::SiteSettings& settings) { settings.set_retention_ns(1); }});
  EXPECT_THAT(write_until_error("/b/p/d", 600), HasSubstr("capacity"));
  // capacity_used_fraction excludes the undrained bytes, which the refusal counts.
  ASSERT_TRUE(cluster_->wait_for_status(cluster_->get_primary(),
                                        [](const pb::SiteStatus& status) { return status.undrained_bytes() == 0; }));
  EXPECT_GT(get_status().capacity_used_fraction(), 0.9);
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(is_ok(get_world().run_task(client_->delete_file(fmt::format("/b/p/d/{}", index)))));
  }
  ASSERT_TRUE(cluster_->wait_for_status(cluster_->get_primary(), [](const pb::SiteStatus& status) {
    return status.admission() == pb::ADMISSION_STATE_OPEN;
  }));
  EXPECT_EQ(write_until_error("/b/p/d", 10), "no error");
}

TEST_F(AdmissionTest, StatusAndWritersNameTheLackOfServers) {
  start_cluster({.server_count = 8, .data_chunk_count = 4});
  SimulatedSite& site = cluster_->get_primary();
  ASSERT_EQ(write_until_error("/b/p/d", 1), "no error");
  for (const std::size_t index : {6, 7}) site.get_server(index).kill_process();
  get_world().run_for(5s);
  const pb::SiteStatus status = get_status();
  EXPECT_EQ(status.admission(), pb::ADMISSION_STATE_REFUSING);
  EXPECT_EQ(status.admission_cause(), "servers");
  EXPECT_THAT(status.admission_message(), HasSubstr("a write needs 7 servers, but only 6 are up"));
  const auto entry = get_world().run_task(put_next_file("/b/p/d"));
  ASSERT_FALSE(entry.is_ok());
  EXPECT_THAT(entry.get_error().message, HasSubstr(status.admission_message()));

  site.get_server(std::size_t{7}).start_process();
  ASSERT_TRUE(cluster_->wait_for_status(
      site, [](const pb::SiteStatus& present) { return present.admission() == pb::ADMISSION_STATE_OPEN; }));
  EXPECT_EQ(write_until_error("/b/p/d", 1), "no error");
}

TEST_F(AdmissionTest, StatusIncludesFileThatWasJustAcknowledged) {
  start_cluster(make_backlog_options());
  cluster_->set_wan_cut(true);
  ASSERT_EQ(write_until_error("/b/p/d", 1), "no error");
  const pb::SiteStatus status = get_status();
  EXPECT_EQ(status.backlog_bytes(), kFileBytes);
  EXPECT_GE(status.undrained_bytes(), kFileBytes);
}

}  // namespace
}  // namespace paldera
