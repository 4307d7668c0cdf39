#include "metadata/service/deletion_pacer.h"

#include <algorithm>

namespace paldera::metadata {

Deadline DeletionPacer::get_pacing_deadline(Deadline deadline) const {
  const TimePoint now = clock_.get_time();
  return now + (deadline - now) / 4;
}

Task<std::size_t> DeletionPacer::wait_for_turn(std::size_t file_count, Deadline pacing_deadline) {
  const std::size_t paced_count = std::min(file_count, kMaxCommandFileCount);
  co_return co_await wait_for_reservation(next_turn_time_, paced_count, pacing_deadline) ? paced_count : file_count;
}

Task<void> DeletionPacer::wait_for_whole_command(std::size_t file_count, Deadline pacing_deadline) {
  co_await wait_for_reservation(next_whole_command_time_, file_count, pacing_deadline);
}

// Returns false if pacing does not apply.
Task<bool> DeletionPacer::wait_for_reservation(TimePoint& next_start_time, std::size_t file_count,
                                               Deadline pacing_deadline) {
  const TimePoint now = clock_.get_time();
  const TimePoint start_time = std::max(now, next_start_time);
  const bool is_idle = std::max(last_commit_time_, get_last_ingest_time_()) < now - kIngestIdleTimeout;
  if (is_idle || start_time > pacing_deadline) co_return false;
  next_start_time = start_time + static_cast<int>(file_count) * kFileInterval;
  if (start_time > now) co_await clock_.sleep_until(start_time);
  co_return true;
}

}  // namespace paldera::metadata
