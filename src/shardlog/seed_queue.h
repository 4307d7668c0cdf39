#pragma once

#include <functional>
#include <list>

#include "base/semaphore.h"

namespace paldera::shardlog {

// Limits the concurrent seeds of one server. The shard with the largest log is next, because its ingest would be the
// first to wait. It must outlive its permits and waiters.
class SeedQueue {
 public:
  explicit SeedQueue(std::uint64_t max_seed_count) : permits_(max_seed_count) {}

  // `get_log_bytes` is called whenever a permit becomes free.
  Task<Semaphore::Permit> acquire_permit(std::function<std::uint64_t()> get_log_bytes);

 private:
  Semaphore permits_;
  std::list<std::function<std::uint64_t()>> waiters_;
};

}  // namespace paldera::shardlog
