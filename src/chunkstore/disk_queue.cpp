#include "chunkstore/disk_queue.h"

#include <algorithm>
#include <cmath>

#include "base/scope_exit.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxWaitingCount = 4096;
constexpr Duration kBusyAveragingTime = 2s;

}  // namespace

Task<Status> DiskQueue::run_request(IoPriority priority, Task<Status> transfer, std::optional<TimePoint> ready_time) {
  if (ready_time) co_await clock_.sleep_until(*ready_time);
  if (waiting_requests_.size() >= kMaxWaitingCount && priority.io_class != pb::IO_CLASS_DRAIN &&
      priority.io_class != pb::IO_CLASS_REPAIR) {
    co_return make_error(ErrorCode::kUnavailable, "the disk has {} waiting requests", waiting_requests_.size());
  }
  const DiskScheduler::RequestId request_id = next_request_id_++;
  Condition became_first;
  waiting_requests_[request_id] = &became_first;
  scheduler_.add_request(request_id, priority);
  const ScopeExit leave_queue([&] {
    scheduler_.remove_request(request_id, priority);
    if (waiting_requests_.erase(request_id) == 0) --active_count_;
    start_requests();
  });
  start_requests();
  if (waiting_requests_.contains(request_id)) co_await became_first.wait();

  const TimePoint start_time = clock_.get_time();
  Status status = co_await transfer;
  const Duration elapsed_time = clock_.get_time() - start_time;
  scheduler_.charge_time(priority, elapsed_time);
  if (priority.io_class != pb::IO_CLASS_SCRUB) {
    busy_fraction_ = std::min(1.0, get_busy_fraction() + to_seconds(elapsed_time) / to_seconds(kBusyAveragingTime));
    busy_fraction_time_ = clock_.get_time();
  }
  co_return status;
}

void DiskQueue::start_requests() {
  while (active_count_ < queue_depth_) {
    const std::optional<DiskScheduler::RequestId> request_id = scheduler_.take_next_request();
    if (!request_id) return;
    ++active_count_;
    waiting_requests_.extract(*request_id).mapped()->notify_all();
  }
}

double DiskQueue::get_busy_fraction() const {
  return busy_fraction_ *
         std::exp(-to_seconds(clock_.get_time() - busy_fraction_time_) / to_seconds(kBusyAveragingTime));
}

}  // namespace paldera
