#pragma once

#include "base/condition.h"
#include "s3/call.h"
#include "s3/user_agents.h"

// Clients give up on a gateway that sends nothing. The tasks that these functions run must not use the connection.
namespace paldera::s3 {

inline constexpr Duration kUploadHeartbeatInterval = 10s;

// Until `task` has ended, calls `send_heartbeat` at `heartbeat_time`, which that must advance. Its error cancels
// `task`.
template <typename Value>
Task<Result<Value>> run_with_heartbeats(Clock& clock, Task<Result<Value>> task, const TimePoint& heartbeat_time,
                                        std::function<Task<Status>()> send_heartbeat) {
  std::optional<Result<Value>> result;
  Condition finished;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    result.emplace(co_await std::move(task));
    finished.notify_all();
  });
  while (!result) {
    co_await clock.wait_for_notification(finished, heartbeat_time);
    if (!result) CO_RETURN_IF_ERROR(co_await send_heartbeat());
  }
  co_return *std::move(result);
}

// Buffers can hold the whole body of a throttled upload, and botocore gives up after 60 s without a byte of a response.
// So while `step` stores the body, this repeats "100 Continue". Other clients wait longer, and Go's older versions
// accept only five such responses.
template <typename Value>
Task<Result<Value>> run_upload_step(Call& call, Task<Result<Value>> step) {
  if (!call.get_fields().has_field("expect") || !uses_botocore(call.get_fields())) return step;
  Clock& clock = call.gateway.clock;
  if (!call.next_continue_time) call.next_continue_time = clock.get_deadline(kUploadHeartbeatInterval);
  return run_with_heartbeats(clock, std::move(step), *call.next_continue_time, [&call, &clock] {
    call.next_continue_time = clock.get_deadline(kUploadHeartbeatInterval);
    return call.exchange.send_continue();
  });
}

}  // namespace paldera::s3
