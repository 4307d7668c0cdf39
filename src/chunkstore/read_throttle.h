#pragma once

#include <map>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/semaphore.h"
#include "io/clock.h"

namespace paldera {

// Bounds the bytes of clients' reads that are ahead of an append in an event loop and in a flash device, however many
// reads wait. See journal/background-work-and-closes.md.
class ReadThrottle {
 public:
  // Smaller reads cost less than waiting for a permit does, and are not throttled.
  static constexpr std::uint64_t kMinReadBytes = 16 * kKiB;
  static constexpr std::uint64_t kWindowBytes = 512 * kKiB;
  static constexpr Duration kIngestIdleTimeout = 1s;

  explicit ReadThrottle(Clock& clock) : clock_(clock) {}

  void record_ingest() { ingest_idle_deadline_ = clock_.get_deadline(kIngestIdleTimeout); }

  // Each pair of a loop and a device has its own window, so a device that hangs delays no read of another. Reads wait
  // in the order of arrival. The permit is empty if the read is small or nothing is being ingested.
  Task<Semaphore::Permit> acquire_permit(LoopTag loop_tag, DeviceId device_id, std::uint64_t size_bytes);
  // Releases `permit` after the loop has polled its sockets, because a read may complete without any suspension.
  void release_after_poll(Semaphore::Permit permit);

 private:
  Clock& clock_;
  Deadline ingest_idle_deadline_{};
  std::map<std::pair<LoopTag, DeviceId>, Semaphore> windows_;
  TaskGroup releases_;
};

}  // namespace paldera
