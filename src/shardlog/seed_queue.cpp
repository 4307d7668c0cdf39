#include "shardlog/seed_queue.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace paldera::shardlog {

// Every waiter is queued at the semaphore, so a permit that the others pass on reaches the one with the largest log.
Task<Semaphore::Permit> SeedQueue::acquire_permit(std::function<std::uint64_t()> get_log_bytes) {
  const auto waiter = waiters_.insert(waiters_.end(), std::move(get_log_bytes));
  const ScopeExit unregister([&] { waiters_.erase(waiter); });
  while (true) {
    Semaphore::Permit permit = co_await permits_.acquire_permit();
    const std::uint64_t log_bytes = (*waiter)();
    if (std::ranges::none_of(waiters_, [&](const auto& other) { return other() > log_bytes; })) co_return permit;
  }
}

}  // namespace paldera::shardlog
