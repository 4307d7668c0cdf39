#pragma once

#include <functional>
#include <map>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/semaphore.h"
#include "io/clock.h"

namespace paldera {

// Bounds the bytes of clients' reads that are ahead of an append in an event loop and in a flash device, however many
// reads wait, and keeps them from saturating the loops. See journal/background-work-and-closes.md.
class ReadThrottle {
 public:
  // Smaller reads are bounded by the turns of their lookups, and are not throttled.
  static constexpr std::uint64_t kMinReadBytes = 16 * kKiB;
  static constexpr std::uint64_t kWindowBytes = 512 * kKiB;
  static constexpr Duration kIngestIdleTimeout = 1s;
  // While the loops are busy, the bytes of a finished read stay in their window for up to this time.
  static constexpr Duration kMaxReleaseDelay = 2ms;

  // Must not outlive the throttle.
  class Permit {
   public:
    Permit() = default;
    Permit(ReadThrottle& throttle, Semaphore::Permit units, std::uint64_t size_bytes)
        : throttle_(&throttle), units_(std::move(units)), size_bytes_(size_bytes) {}
    Permit(Permit&&) = default;
    ~Permit();

   private:
    ReadThrottle* throttle_ = nullptr;
    Semaphore::Permit units_;
    std::uint64_t size_bytes_ = 0;
  };

  // `get_busy_fraction` returns that of the busiest loop that moves bytes.
  ReadThrottle(Clock& clock, std::function<double()> get_busy_fraction)
      : clock_(clock), get_busy_fraction_(std::move(get_busy_fraction)) {}

  void record_ingest() { ingest_idle_deadline_ = clock_.get_deadline(kIngestIdleTimeout); }

  // Each pair of a loop and a device has its own window, so a device that hangs delays no read of another. Reads wait
  // in the order of arrival. A read without `device_id` does not wait, nor does any while nothing is being ingested.
  Task<Permit> acquire_permit(LoopTag loop_tag, std::optional<DeviceId> device_id, std::uint64_t size_bytes);

 private:
  Duration update_release_delay();

  Clock& clock_;
  std::function<double()> get_busy_fraction_;
  Deadline ingest_idle_deadline_{};
  TimePoint next_update_time_{};
  Duration release_delay_{};
  std::map<std::pair<LoopTag, DeviceId>, Semaphore> windows_;
  TaskGroup releases_;
};

}  // namespace paldera
