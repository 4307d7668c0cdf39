#include "chunkstore/read_throttle.h"

#include "support/chunk_store_harness.h"

namespace paldera {
namespace {

class ReadThrottleTest : public testing::Test, public ChunkStoreHarness {
 protected:
  static constexpr std::uint64_t kReadBytes = 256 * kKiB;
  static constexpr int kReadCount = 100;

  void SetUp() override {
    set_devices(2, 8 * kMiB, 2, 32 * kMiB);
    ASSERT_TRUE(is_ok(start_server()));
    bytes_ = generate_bytes(kReadBytes);
    ASSERT_TRUE(is_ok(write_chunk(chunk_id_, bytes_)));
  }

  SimulatedMedium& get_medium(ChunkId chunk_id) {
    const bool is_first = to_integer(store->find_chunk(chunk_id)->device_id) == store->get_devices()[0].device_id();
    return devices.get_medium(is_first ? "flash0" : "flash1");
  }

  void start_reads(ChunkId chunk_id, TaskGroup& reads) {
    for (int index = 0; index < kReadCount; ++index) {
      reads.spawn_task([this, chunk_id]() -> Task<void> {
        const Result<std::string> bytes = co_await start_read(chunk_id, 0, kReadBytes);
        EXPECT_TRUE(bytes.is_ok() && *bytes == bytes_);
      });
    }
  }

  Duration measure_duration(const std::function<void()>& function) {
    const TimePoint start_time = world.get_clock().get_time();
    function();
    return world.get_clock().get_time() - start_time;
  }

  // On a device that takes 10 to 20 ms for any number of concurrent reads.
  Duration measure_reads(ChunkId chunk_id) {
    get_medium(chunk_id).latency = 10ms;
    TaskGroup reads;
    start_reads(chunk_id, reads);
    return measure_duration([&] { world.run_task(reads.join_tasks()); });
  }

  const ChunkId chunk_id_ = make_data_chunk_id(1);
  std::string bytes_;
};

TEST_F(ReadThrottleTest, AppendWaitsBehindOneWindowOfReads) {
  get_medium(chunk_id_).throttle_period = 1ms;
  TaskGroup reads;
  start_reads(chunk_id_, reads);
  world.run_task(world.get_clock().sleep_for(5ms));
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(is_ok(append_bytes(chunk_id_, kReadBytes, "frame"))); }), 20ms);
  EXPECT_GT(reads.get_task_count(), kReadCount / 2);
  world.run_task(reads.join_tasks());
}

TEST_F(ReadThrottleTest, LimitsConcurrencyOnlyDuringIngest) {
  EXPECT_GT(measure_reads(chunk_id_), 400ms);
  world.run_task(world.get_clock().sleep_for(ReadThrottle::kIngestIdleTimeout));
  EXPECT_LT(measure_reads(chunk_id_), 100ms);
}

TEST_F(ReadThrottleTest, DoesNotLimitLogsOrReplication) {
  ASSERT_TRUE(is_ok(write_chunk(make_log_chunk_id(1), bytes_)));
  EXPECT_LT(measure_reads(make_log_chunk_id(1)), 100ms);
  read_io_class = pb::IO_CLASS_REPLICATION;
  EXPECT_LT(measure_reads(chunk_id_), 100ms);
}

TEST_F(ReadThrottleTest, HangingDeviceDelaysNoReadOfAnother) {
  const ChunkId other_id = make_data_chunk_id(2);
  ASSERT_TRUE(is_ok(write_chunk(other_id, bytes_)));
  ASSERT_NE(&get_medium(other_id), &get_medium(chunk_id_));
  get_medium(chunk_id_).latency = 1s;
  TaskGroup reads;
  start_reads(chunk_id_, reads);
  world.run_task(world.get_clock().sleep_for(5ms));
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(has_contents(other_id, bytes_)); }), 10ms);
}

TEST(ReadThrottle, RateFallsToItsFloorWhileTheLoopsAreBusyAndRecovers) {
  SimulatedWorld world;
  Clock& clock = world.get_clock();
  double busy_fraction = 1;
  ReadThrottle throttle(clock, [&] { return busy_fraction; });
  // Each read takes 100 us, and fills two windows.
  const auto count_reads = [&](Duration duration) -> Task<int> {
    int read_count = 0;
    for (const Deadline deadline = clock.get_deadline(duration); clock.get_time() < deadline; ++read_count) {
      throttle.record_ingest();
      const ReadThrottle::Permit permit =
          co_await throttle.acquire_permit(kNoLoopTag, DeviceId{1}, 2 * ReadThrottle::kWindowBytes);
      co_await clock.sleep_for(100us);
    }
    co_return read_count;
  };
  world.run_task(count_reads(500ms));
  EXPECT_NEAR(world.run_task(count_reads(10 * (2 * ReadThrottle::kMaxReleaseDelay + 100us))), 10, 1);
  busy_fraction = 0.3;
  world.run_task(count_reads(1500ms));
  EXPECT_NEAR(world.run_task(count_reads(10ms)), 100, 1);
}

}  // namespace
}  // namespace paldera
