#pragma once

#include <cstdint>
#include <functional>

#include "base/condition.h"
#include "base/result.h"
#include "base/task_group.h"
#include "base/units.h"

namespace paldera {

struct TimerId {
  TimePoint expiry;
  std::uint64_t serial = 0;

  auto operator<=>(const TimerId&) const = default;
};

class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic.
  virtual TimePoint get_time() const = 0;
  // For timestamps and expiry dates only: it can jump, and differs between hosts.
  virtual WallTime get_wall_time() const = 0;

  // The share of recent time in which the event loop was not waiting. In virtual time, work takes no time.
  // Thread-safe.
  virtual double get_busy_fraction() const { return 0; }

  // Calls `callback` from the event loop at or after `expiry`. Timers fire in the order of their ids.
  virtual TimerId start_timer(TimePoint expiry, std::function<void()> callback) = 0;
  // Has no effect if the timer has fired.
  virtual void cancel_timer(TimerId timer_id) = 0;

  Deadline get_deadline(Duration timeout) const { return get_time() + timeout; }
  Task<void> sleep_until(TimePoint time);
  Task<void> sleep_for(Duration duration) { return sleep_until(get_deadline(duration)); }
  // Waits for a notification or the deadline, and returns false if the deadline has passed:
  // `while (!predicate() && co_await clock.wait_for_notification(condition, deadline)) {}`.
  Task<bool> wait_for_notification(Condition& condition, Deadline deadline);
};

// Returns the result of `task`, or cancels it at `deadline` and returns kTimeout.
template <typename T>
Task<Result<T>> run_with_deadline(Clock& clock, Deadline deadline, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  Condition finished;
  TaskGroup group;
  group.spawn_task([&, owned_task = std::move(task)]() mutable -> Task<void> {
    result.emplace(co_await owned_task);
    finished.notify_all();
  });
  co_await clock.wait_for_notification(finished, deadline);
  if (!result) co_return Error{ErrorCode::kTimeout, "deadline exceeded"};
  co_return std::move(*result);
}

}  // namespace paldera
