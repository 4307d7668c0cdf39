// Measures appends, reads and drain of one device file, without RPC: append_benchmark DIRECTORY [benchmark options].
#include <benchmark/benchmark.h>

#include <filesystem>
#include <fstream>

#include "chunkstore/device_format.h"
#include "chunkstore/disk_copy.h"
#include "chunkstore/flash_copy.h"
#include "io/file_device.h"

namespace paldera {
namespace {

constexpr std::uint64_t kDeviceSize = kGiB;
constexpr std::uint64_t kChunkSize = 64 * kMiB;
constexpr std::uint64_t kBatchBytes = 256 * kMiB;
constexpr std::uint64_t kMaxBatchAppendCount = 32768;

// A flash volume in a temporary file. DiskCopy works on it too.
class BenchmarkVolume {
 public:
  explicit BenchmarkVolume(const std::filesystem::path& directory) {
    const std::filesystem::path path = directory / fmt::format("append-benchmark-{:x}", generate_nonce());
    std::ofstream(path).close();
    std::filesystem::resize_file(path, kDeviceSize);
    auto device = std::make_shared<MonitoredDevice>(loop_->get_runtime().clock,
                                                    *loop_->run_task(provider_->open_device(path)), failed_);
    std::filesystem::remove(path);
    pb::DeviceSuperblock superblock;
    choose_geometry(superblock, kDeviceSize, kChunkSize);
    volume_ = std::make_shared<Volume>(loop_->get_runtime(), device, superblock);
    CHECK(loop_->run_task(volume_->start_journal()).is_ok());
  }

  // Appends `append_count` payloads, spread over `writer_count` chunks that each have one append in progress.
  void run_appends(const Buffer& payload, std::uint64_t append_count, std::uint64_t writer_count) {
    std::vector<Task<Status>> writers;
    for (std::uint64_t index = 0; index < writer_count; ++index) {
      writers.push_back(append_repeatedly(create_copy<FlashCopy>(), payload, append_count / writer_count));
    }
    for (const Status& status : loop_->run_task(wait_for_all(std::move(writers)))) CHECK(status.is_ok());
  }
  void run_drain(std::uint64_t slice_size) {
    const CopyPointer source = copies_.front();
    CHECK(loop_->run_task(copy_slices(static_cast<FlashCopy&>(*source), *create_copy<DiskCopy>(), slice_size)).is_ok());
  }
  // Deletes the newest copies.
  void trim_copies(std::size_t kept_count) {
    for (; copies_.size() > kept_count; copies_.pop_back()) volume_->record_deletion(copies_.back()->get_metadata());
  }

 private:
  std::uint64_t generate_nonce() { return loop_->get_runtime().random.generate_uint64(); }
  template <typename Copy>
  std::shared_ptr<Copy> create_copy() {
    const auto copy = std::make_shared<Copy>(volume_, CopyMetadata{{}, generate_nonce()});
    volume_->register_copy(copy->get_metadata());
    copies_.push_back(copy);
    return copy;
  }
  static Task<Status> append_repeatedly(CopyPointer copy, Buffer payload, std::uint64_t append_count) {
    const Checksum checksum = compute_checksum(payload);
    for (std::uint64_t index = 0; index < append_count; ++index) {
      CO_ASSIGN_OR_RETURN(PreparedWrite write, copy->prepare_append(payload, checksum));
      CO_RETURN_IF_ERROR(co_await copy->complete_append(std::move(write), {}));
    }
    co_return Status{};
  }
  static Task<Status> copy_slices(FlashCopy& source, DiskCopy& destination, std::uint64_t slice_size) {
    const std::uint64_t length = source.get_metadata().length;
    CO_RETURN_IF_ERROR(destination.allocate_length(length));
    for (std::uint64_t offset = 0; offset < length; offset += slice_size) {
      const std::uint64_t size = std::min(slice_size, length - offset);
      CO_ASSIGN_OR_RETURN(ChunkSource bytes, co_await source.open_source(offset, size, {}));
      CO_RETURN_IF_ERROR(co_await destination.copy_range(std::move(bytes), offset, offset + size, {}));
    }
    co_return co_await destination.finish_copy(length, {});
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  std::unique_ptr<DeviceProvider> provider_ = *create_file_device_provider(*loop_);
  Condition failed_;
  VolumePointer volume_;
  std::vector<CopyPointer> copies_;
};

Buffer generate_payload(std::size_t size) { return Buffer::copy_from(SeededRandom(1).generate_bytes(size)); }

// With `reuses_space`, the file system has already allocated the blocks that are written.
void measure_appends(benchmark::State& state, const std::string& directory) {
  const Buffer payload = generate_payload(state.range(0));
  const auto writer_count = static_cast<std::uint64_t>(state.range(1));
  const std::uint64_t append_count =
      round_down(std::min({kBatchBytes / payload.size(), kMaxBatchAppendCount, 512 * writer_count}), writer_count);
  BenchmarkVolume volume(directory);
  if (state.range(2) != 0) volume.run_appends(payload, append_count, writer_count);
  volume.trim_copies(0);
  for ([[maybe_unused]] const auto iteration : state) volume.run_appends(payload, append_count, writer_count);
  state.SetItemsProcessed(static_cast<std::int64_t>(append_count));
  state.SetBytesProcessed(static_cast<std::int64_t>(append_count * payload.size()));
}

void measure_drain(benchmark::State& state, const std::string& directory) {
  const Buffer payload = generate_payload(209'716);
  const std::uint64_t append_count = kBatchBytes / payload.size();
  BenchmarkVolume volume(directory);
  volume.run_appends(payload, append_count, 1);
  for ([[maybe_unused]] const auto iteration : state) volume.run_drain(state.range(0) * DiskCopy::kPagePayloadSize);
  state.SetBytesProcessed(static_cast<std::int64_t>(append_count * payload.size()));
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) {
  benchmark::Initialize(&argument_count, arguments);
  if (argument_count != 2) {
    fmt::print(stderr, "usage: append_benchmark DIRECTORY [benchmark options]\n");
    return 2;
  }
  const std::string directory = arguments[1];
  for (auto* family : {benchmark::RegisterBenchmark("append", paldera::measure_appends, directory)
                           ->ArgNames({"payload_size", "writer_count", "reuses_space"})
                           ->ArgsProduct({{205, 209'716}, {1, 64}, {0, 1}}),
                       benchmark::RegisterBenchmark("drain", paldera::measure_drain, directory)
                           ->ArgName("slice_page_count")
                           ->Arg(8)
                           ->Arg(32)}) {
    family->Iterations(1)->UseRealTime()->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
  }
  benchmark::RunSpecifiedBenchmarks();
}
