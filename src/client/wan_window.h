#pragma once

#include <algorithm>

#include "base/semaphore.h"
#include "base/units.h"

namespace paldera {

// Limits the bytes that one client has requested across the WAN, so that the readers of a slow link queue here and not
// in the link, where their delay would look like failure. The limit follows the latency of completed reads.
class WanWindow {
 public:
  WanWindow(Duration target_latency, std::uint64_t max_bytes)
      : target_latency_(target_latency), max_bytes_(max_bytes) {}

  std::uint64_t get_limit_bytes() const { return limit_bytes_; }

  // In order of arrival. One read is always admitted, whatever its size.
  Task<void> acquire_bytes(std::uint64_t size_bytes) {
    const Semaphore::Permit permit = co_await mutex_.acquire_permit();
    while (used_bytes_ > 0 && used_bytes_ + size_bytes > limit_bytes_) co_await released_.wait();
    used_bytes_ += size_bytes;
  }

  void release_bytes(std::uint64_t size_bytes, Duration latency) {
    if (latency > 2 * target_latency_) {
      limit_bytes_ -= std::min(size_bytes / 2, limit_bytes_ - kMinBytes);
    } else if (latency < target_latency_ && 2 * used_bytes_ >= limit_bytes_) {
      limit_bytes_ = std::max(std::min(limit_bytes_ + size_bytes, max_bytes_), kMinBytes);
    }
    used_bytes_ -= size_bytes;
    released_.notify_all();
  }

 private:
  static constexpr std::uint64_t kMinBytes = kMiB;

  Duration target_latency_;
  std::uint64_t max_bytes_;
  std::uint64_t limit_bytes_ = kMinBytes;
  std::uint64_t used_bytes_ = 0;
  Semaphore mutex_{1};
  Condition released_;
};

}  // namespace paldera
