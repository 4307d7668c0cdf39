#include "io/file_device.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "io/io_loops.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace paldera {
namespace {

constexpr std::uint64_t kDeviceSize = 8 * kGiB;

// The contract of Device. The parameter is the directory of a real file, or empty for the simulated device.
class DeviceContractTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (!is_simulated()) path_ = directory_.emplace(GetParam()).get_path() / "device";
    create_medium();
    device_ = require_value(open_device());
  }
  bool is_simulated() const { return GetParam().empty(); }
  template <typename T>
  T run_task(Task<T> task) {
    return is_simulated() ? world_.run_task(std::move(task)) : run_bounded_task(*loop_, std::move(task));
  }
  Result<std::unique_ptr<Device>> open_device() {
    return run_task(is_simulated() ? simulated_devices_.open_device(path_) : file_devices_->open_device(path_));
  }
  void remove_medium() {
    is_simulated() ? simulated_devices_.remove_medium(path_) : void(std::filesystem::remove(path_));
  }
  void create_medium() {
    is_simulated() ? void(simulated_devices_.create_medium(path_, 0)) : std::ofstream(path_).close();
    resize_medium(kDeviceSize);
  }
  void resize_medium(std::uint64_t size) {
    if (is_simulated()) {
      simulated_devices_.get_medium(path_).size_bytes = size;
    } else {
      std::filesystem::resize_file(path_, size);
    }
  }
  std::uint64_t get_medium_size() {
    return is_simulated() ? simulated_devices_.get_medium(path_).size_bytes : std::filesystem::file_size(path_);
  }
  std::uint64_t get_backing_bytes() {
    if (is_simulated()) return simulated_devices_.get_medium(path_).contents.size() * kBlockSize;
    struct stat status{};
    EXPECT_EQ(stat(path_.c_str(), &status), 0);
    return status.st_blocks * 512;
  }
  Buffer generate_blocks(std::size_t block_count) {
    return Buffer::copy_from(world_.get_random().generate_bytes(block_count * kBlockSize));
  }
  bool has_contents(std::uint64_t offset, const Buffer& expected) {
    return require_value(run_task(device_->read_blocks(offset, expected.size()))).as_string_view() ==
           expected.as_string_view();
  }

  SimulatedWorld world_;
  SimulatedDevices& simulated_devices_ = world_.get_host("host").get_devices();
  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<DeviceProvider> file_devices_ = require_value(create_file_device_provider(*loop_));
  std::optional<TemporaryDirectory> directory_;
  std::string path_ = "device";
  std::unique_ptr<Device> device_;
};

// On tmpfs the ordinary writes also start the prefetch of huge pages.
TEST_P(DeviceContractTest, CopiesGeneratedBlocksAndChangesNothingElse) {
  constexpr std::size_t kPieceSize = 32 * kBlockSize;
  constexpr std::uint64_t kCopyCount = 32;
  const Buffer blocks = generate_blocks(256);
  const std::uint64_t later_offset = (kCopyCount + 8) * blocks.size();
  EXPECT_TRUE(is_ok(run_task(device_->write_blocks(0, {blocks}))));
  EXPECT_TRUE(is_ok(run_task(device_->write_blocks(later_offset, {blocks}))));
  device_.reset();
  device_ = require_value(open_device());
  const BlockSource source = require_value(run_task(device_->open_blocks(later_offset, blocks.size())));
  for (std::uint64_t index = 1; index < kCopyCount; ++index) {
    const auto generate_piece = [&, position = std::size_t{0}]() mutable {
      if (position == blocks.size()) return Buffer();
      return require_value(source(later_offset + std::exchange(position, position + kPieceSize), kPieceSize));
    };
    const std::uint64_t offset = index * blocks.size();
    EXPECT_TRUE(is_ok(run_task(index % 4 == 0 ? device_->write_generated_blocks(offset, blocks.size(), generate_piece)
                                              : device_->write_blocks(offset, {blocks}))));
  }
  EXPECT_TRUE(is_ok(run_task(device_->write_generated_blocks(0, blocks.size(), [] { return Buffer(); }))));
  for (std::uint64_t index = 0; index < kCopyCount; ++index) EXPECT_TRUE(has_contents(index * blocks.size(), blocks));
  EXPECT_TRUE(has_contents(kCopyCount * blocks.size(), Buffer::allocate_zeroed(8 * blocks.size())));
  EXPECT_TRUE(has_contents(later_offset, blocks));
  EXPECT_EQ(get_medium_size(), kDeviceSize);
}

TEST_P(DeviceContractTest, GeneratesAndInspectsBlocksOnIoLoops) {
  if (!is_simulated()) loop_->start_io_loops(2);
  IoLoops& io_loops = (is_simulated() ? world_.get_host("host").get_runtime() : loop_->get_runtime()).io_loops;
  const Buffer blocks = generate_blocks(256);
  const auto generate_once = [remaining = blocks]() mutable { return std::exchange(remaining, {}); };
  ASSERT_TRUE(is_ok(run_task(device_->write_generated_blocks(kBlockSize, blocks.size(), generate_once))));

  BufferList inspected;
  const auto keep_buffer = [&](Buffer buffer) { inspected.push_back(std::move(buffer)); };
  const BlockInspector inspector{io_loops, blocks.size(), LoopTag{2}, keep_buffer};
  EXPECT_TRUE(is_ok(run_task(device_->inspect_blocks(kBlockSize, kBlockSize, inspector))));
  EXPECT_TRUE(is_ok(run_task(device_->inspect_blocks(2 * kBlockSize, blocks.size() - kBlockSize, inspector))));
  EXPECT_TRUE(has_error(run_task(device_->inspect_blocks(kDeviceSize, kBlockSize, inspector)), ErrorCode::kIoError));
  ASSERT_EQ(inspected.size(), 2);
  EXPECT_TRUE(concatenate_buffers(inspected).as_string_view() == blocks.as_string_view());
  // The small read is part of large work.
  if (!is_simulated()) EXPECT_EQ(inspected.front().get_loop_tag(), inspector.loop_tag);
}

TEST_P(DeviceContractTest, KeepsVectoredWriteAcrossReopening) {
  EXPECT_EQ(device_->get_size_bytes(), kDeviceSize);
  BufferList buffers;
  // More buffers than one system call takes.
  for (int index = 0; index < 1500; ++index) buffers.push_back(generate_blocks(1 + index % 2));
  ASSERT_TRUE(is_ok(run_task(device_->write_blocks(5 * kGiB, buffers))));
  ASSERT_TRUE(is_ok(run_task(device_->sync_writes())));
  EXPECT_TRUE(is_ok(run_task(device_->check_medium())));
  device_.reset();
  device_ = require_value(open_device());
  EXPECT_TRUE(has_contents(5 * kGiB, concatenate_buffers(buffers)));
  EXPECT_TRUE(has_contents(0, Buffer::allocate_zeroed(kBlockSize)));
}

TEST_P(DeviceContractTest, CompletesMoreConcurrentWritesThanTheRingHolds) {
  const Buffer expected = generate_blocks(3000);
  std::vector<Task<Status>> writes;
  for (std::uint64_t offset = 0; offset < expected.size(); offset += kBlockSize) {
    writes.push_back(device_->write_blocks(offset, {expected.get_slice(offset, kBlockSize)}));
  }
  for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_TRUE(is_ok(status));
  EXPECT_TRUE(has_contents(0, expected));
}

TEST_P(DeviceContractTest, SurvivesCancelledOperations) {
  const auto start_and_cancel = [&]() -> Task<void> {
    TaskGroup group;
    for (int index = 0; index < 100; ++index) {
      group.spawn_task([&]() -> Task<void> { std::ignore = co_await device_->read_blocks(0, 16 * kBlockSize); });
      group.spawn_task([&]() -> Task<void> { std::ignore = co_await device_->write_blocks(0, {generate_blocks(4)}); });
    }
    co_await yield_execution();
  };
  run_task(start_and_cancel());
  const Buffer expected = generate_blocks(1);
  ASSERT_TRUE(is_ok(run_task(device_->write_blocks(kMiB, {expected}))));
  EXPECT_TRUE(has_contents(kMiB, expected));
}

TEST_P(DeviceContractTest, DiscardReleasesOnlyItsRange) {
  const Buffer kept = generate_blocks(1);
  ASSERT_TRUE(is_ok(run_task(device_->write_blocks(0, {kept}))));
  ASSERT_TRUE(is_ok(run_task(device_->write_blocks(5 * kGiB, {generate_blocks(512)}))));
  ASSERT_TRUE(is_ok(run_task(device_->discard_blocks(kBlockSize, 6 * kGiB))));
  EXPECT_LT(get_backing_bytes(), kMiB);
  EXPECT_TRUE(has_contents(0, kept));
  EXPECT_EQ(get_medium_size(), kDeviceSize);
}

TEST_P(DeviceContractTest, RefusesRangePastTheEnd) {
  EXPECT_TRUE(has_error(run_task(device_->write_blocks(kDeviceSize, {generate_blocks(1)})), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(run_task(device_->read_blocks(kDeviceSize, kBlockSize)), ErrorCode::kIoError));
  EXPECT_EQ(get_medium_size(), kDeviceSize);
}

TEST_P(DeviceContractTest, DetectsTruncationAndDoesNotExtendTheMedium) {
  resize_medium(0);
  EXPECT_TRUE(has_error(run_task(device_->write_blocks(kMiB, {generate_blocks(1)})), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(run_task(device_->read_blocks(0, kBlockSize)), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(run_task(device_->check_medium()), ErrorCode::kIoError));
  EXPECT_EQ(get_medium_size(), 0);
}

TEST_P(DeviceContractTest, DetectsRemovalAndReplacement) {
  remove_medium();
  EXPECT_TRUE(has_error(run_task(device_->check_medium()), ErrorCode::kIoError));
  EXPECT_TRUE(has_error(open_device(), ErrorCode::kNotFound));
  create_medium();
  EXPECT_TRUE(has_error(run_task(device_->check_medium()), ErrorCode::kIoError));
}

TEST_P(DeviceContractTest, OpensExclusively) { EXPECT_TRUE(has_error(open_device(), ErrorCode::kConflict)); }

INSTANTIATE_TEST_SUITE_P(Simulated, DeviceContractTest, testing::Values(""));
INSTANTIATE_TEST_SUITE_P(File, DeviceContractTest, testing::Values(testing::TempDir()));
INSTANTIATE_TEST_SUITE_P(MemoryFile, DeviceContractTest, testing::Values("/dev/shm"));

}  // namespace
}  // namespace paldera
