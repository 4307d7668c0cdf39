#pragma once

#include <map>

#include "chunkstore/chunk_store.h"
#include "chunkstore/disk_scheduler.h"

namespace paldera {

// The largest transfer that a disk serves without consulting its scheduler again.
inline constexpr std::uint64_t kDiskSliceBytes = kMiB;

// Runs the transfers of one disk in the order of its DiskScheduler, at most `queue_depth` at a time.
class DiskQueue {
 public:
  DiskQueue(Clock& clock, std::uint32_t queue_depth) : clock_(clock), queue_depth_(queue_depth) {}

  // Queues `transfer` at `ready_time`, or now, and runs it when the scheduler selects it. kUnavailable if the queue is
  // full.
  Task<Status> run_request(IoPriority priority, Task<Status> transfer, std::optional<TimePoint> ready_time = {});
  // The recent fraction of time that the disk spent on anything but scrub.
  double get_busy_fraction() const;

 private:
  void start_requests();

  Clock& clock_;
  std::uint32_t queue_depth_;
  DiskScheduler scheduler_;
  std::map<DiskScheduler::RequestId, Condition*> waiting_requests_;
  DiskScheduler::RequestId next_request_id_ = 0;
  std::uint32_t active_count_ = 0;
  double busy_fraction_ = 0;
  TimePoint busy_fraction_time_{};
};

}  // namespace paldera
