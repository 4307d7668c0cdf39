#include "io/transfer_monitor.h"

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace paldera {
namespace {

constexpr std::uint64_t kSampleBytes = 48 * kMiB;
// A sample that is this short has about half the rate that one core reaches.
constexpr Duration kMaxSampleDuration = 50ms;
constexpr double kMinBusyFraction = 0.75;
// A process that spreads its transfers over more loops than this has parallelized them itself.
constexpr std::uint64_t kMaxTransferringLoopCount = 4;
// With one I/O loop, the work would only move to another core.
constexpr std::size_t kMinLoopCount = 2;
constexpr std::size_t kMaxLoopCount = 8;

std::atomic<std::uint64_t> process_bytes = 0;

}  // namespace

std::size_t TransferMonitor::record_transfer(std::size_t size_bytes) {
  const std::uint64_t previous_process_bytes = process_bytes.fetch_add(size_bytes, std::memory_order_relaxed);
  if (sample_bytes_ == 0) {
    process_bytes_before_sample_ = previous_process_bytes;
    sample_start_time_ = clock_.get_time();
  }
  sample_bytes_ += size_bytes;
  if (sample_bytes_ < kSampleBytes) return 0;
  const std::uint64_t own_bytes = std::exchange(sample_bytes_, 0);
  const std::uint64_t all_bytes = previous_process_bytes + size_bytes - process_bytes_before_sample_;
  const bool is_loaded =
      clock_.get_time() - sample_start_time_ <= kMaxSampleDuration || clock_.get_busy_fraction() >= kMinBusyFraction;
  if (!is_loaded || own_bytes * kMaxTransferringLoopCount <= all_bytes) return 0;
  const std::size_t own_core_count = count_cores_() * own_bytes / all_bytes;
  return own_core_count <= kMinLoopCount ? 0 : std::min(own_core_count - 1, kMaxLoopCount);
}

}  // namespace paldera
