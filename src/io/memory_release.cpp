#include "io/memory_release.h"

#include <algorithm>

#include "base/allocator.h"
#include "base/buffer_pool.h"

namespace paldera {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr int kSamplesPerRelease = 10;
// Bounds the time for which a release holds the allocator's lock, and the page faults if the memory is needed again.
constexpr std::uint64_t kMaxReleaseBytes = 64 * kMiB;

}  // namespace

Task<void> run_thread_cache_flush(Clock& clock) {
  while (true) {
    co_await clock.sleep_for(kSamplesPerRelease * kSampleInterval);
    flush_thread_cache();
  }
}

Task<void> run_memory_release(Clock& clock) {
  while (true) {
    flush_thread_cache();
    std::uint64_t unused_bytes = kMaxReleaseBytes;
    for (int index = 0; index < kSamplesPerRelease; ++index) {
      co_await clock.sleep_for(kSampleInterval);
      unused_bytes = std::min(unused_bytes, measure_releasable_bytes());
    }
    release_heap_pages(unused_bytes);
    if (BufferPool* const pool = find_buffer_pool()) pool->release_idle_slabs();
  }
}

}  // namespace paldera
