#pragma once

#include <cstdint>
#include <map>

#include "base/condition.h"
#include "base/result.h"
#include "base/semaphore.h"

namespace paldera {

// Runs the merges of a dataset's files concurrently, and lets them publish in the order of their events, without gaps.
class MergeOrder {
 public:
  // Calls must begin in the order of `sequence`. No merge starts after one has failed: during an outage, each would
  // wait for its own timeout.
  Task<Status> run_merge(std::uint64_t sequence, Task<Status> merge) {
    const Semaphore::Permit permit = co_await slots_.acquire_permit();
    for (const auto& [earlier_sequence, status] : unmerged_events_) CO_RETURN_IF_ERROR(status);
    const auto event = unmerged_events_.try_emplace(sequence).first;
    const Status status = co_await merge;
    if (status.is_ok()) {
      unmerged_events_.erase(event);
    } else {
      event->second = status;
    }
    merge_ended_.notify_all();
    co_return status;
  }

  // kConflict if the merge of an event before `sequence` has failed.
  Task<Status> wait_for_earlier_merges(std::uint64_t sequence) {
    while (!unmerged_events_.empty() && unmerged_events_.begin()->first < sequence) {
      if (const auto first = unmerged_events_.begin(); !first->second.is_ok()) {
        co_return make_error(ErrorCode::kConflict, "the merge of the earlier event {} has failed", first->first);
      }
      co_await merge_ended_.wait();
    }
    co_return Status{};
  }

 private:
  static constexpr std::uint64_t kMaxConcurrentMergeCount = 16;

  Semaphore slots_{kMaxConcurrentMergeCount};
  std::map<std::uint64_t, Status> unmerged_events_;  // By sequence number. The status is ok while the merge runs.
  Condition merge_ended_;
};

}  // namespace paldera
