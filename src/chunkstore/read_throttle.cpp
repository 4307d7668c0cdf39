#include "chunkstore/read_throttle.h"

#include "base/experiment.h"

namespace paldera {

Task<Semaphore::Permit> ReadThrottle::acquire_permit(LoopTag loop_tag, DeviceId device_id, std::uint64_t size_bytes) {
  if (size_bytes < kMinReadBytes || clock_.get_time() >= ingest_idle_deadline_) co_return Semaphore::Permit{};
  const std::uint64_t window_bytes = EXPERIMENT_VALUE(WINDOW, 512) * kKiB;
  if (window_bytes == 0) co_return Semaphore::Permit{};
  Semaphore& window = windows_.try_emplace({loop_tag, device_id}, window_bytes).first->second;
  co_return co_await window.acquire_permit(size_bytes);
}

void ReadThrottle::release_after_poll(Semaphore::Permit permit) {
  if (!permit) return;
  // Unlike a yield, a timer fires only after the loop has polled.
  releases_.spawn_task([this, owned = std::move(permit)]() -> Task<void> {
    co_await clock_.sleep_for(std::chrono::microseconds(EXPERIMENT_VALUE(HOLD, 0)));
  });
}

}  // namespace paldera
