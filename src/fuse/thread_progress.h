#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"

namespace paldera::mount {

struct ThreadProgress {
  TimePoint time;
  std::optional<std::int64_t> sleep_count;  // Unset if the thread does not exist.
  std::optional<Duration> cpu_time;         // Unset if the kernel does not account it.
};

// Whether a thread that was waiting for a reply at `before` has applied it by `now`. A thread that the scheduler does
// not run has not, however long that takes.
inline bool has_applied_reply(const ThreadProgress& before, const ThreadProgress& now) {
  constexpr Duration kMinCpuTime = 100ms;
  constexpr Duration kUnaccountedTimeout = 1s;
  if (!before.sleep_count || now.sleep_count != before.sleep_count) return true;
  if (before.cpu_time && now.cpu_time) return *now.cpu_time - *before.cpu_time >= kMinCpuTime;
  return now.time - before.time >= kUnaccountedTimeout;
}

}  // namespace paldera::mount
