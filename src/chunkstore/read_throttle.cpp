#include "chunkstore/read_throttle.h"

#include <algorithm>

namespace paldera {
namespace {

// An append needs several iterations of each of k+m servers' loops, so it meets a read in many of them above this.
constexpr double kMaxBusyFraction = 0.4;
constexpr Duration kUpdateInterval = 50ms;
constexpr Duration kDelayIncrement = 400us;
constexpr Duration kDelayDecrement = 100us;

}  // namespace

// A read may complete without any suspension. Unlike a yield, even a timer without delay fires only after the loop has
// polled its sockets.
ReadThrottle::Permit::~Permit() {
  if (!units_) return;
  const auto window_count = static_cast<int>(divide_rounding_up(size_bytes_, kWindowBytes));
  const TimePoint release_time = throttle_->clock_.get_deadline(window_count * throttle_->update_release_delay());
  throttle_->releases_.spawn_task(
      [&clock = throttle_->clock_, release_time, owned = std::move(units_)]() -> Task<void> {
        co_await clock.sleep_until(release_time);
      });
}

Task<ReadThrottle::Permit> ReadThrottle::acquire_permit(LoopTag loop_tag, std::optional<DeviceId> device_id,
                                                        std::uint64_t size_bytes) {
  if (!device_id || size_bytes < kMinReadBytes || clock_.get_time() >= ingest_idle_deadline_) co_return Permit();
  Semaphore& window = windows_.try_emplace({loop_tag, *device_id}, kWindowBytes).first->second;
  Semaphore::Permit units = co_await window.acquire_permit(size_bytes);
  co_return Permit(*this, std::move(units), size_bytes);
}

Duration ReadThrottle::update_release_delay() {
  const TimePoint now = clock_.get_time();
  if (now >= ingest_idle_deadline_) return {};
  if (now >= next_update_time_) {
    next_update_time_ = now + kUpdateInterval;
    const Duration change = get_busy_fraction_() > kMaxBusyFraction ? kDelayIncrement : -kDelayDecrement;
    release_delay_ = std::clamp(release_delay_ + change, Duration{}, kMaxReleaseDelay);
  }
  return release_delay_;
}

}  // namespace paldera
