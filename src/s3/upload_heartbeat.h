#pragma once

#include "base/condition.h"
#include "s3/call.h"
#include "s3/user_agents.h"

namespace paldera::s3 {

inline constexpr Duration kUploadHeartbeatInterval = 10s;

// Buffers can hold the whole body of a throttled upload, and botocore gives up after 60 s without a byte of a response.
// So while `write` stores the body, this repeats "100 Continue". Other clients wait longer, and Go's older versions
// accept only five such responses. `write` must not use the connection.
template <typename Value>
Task<Value> run_with_heartbeat(Call& call, Task<Value> write) {
  if (!call.get_fields().has_field("expect") || !uses_botocore(call.get_fields())) co_return co_await std::move(write);
  Clock& clock = call.gateway.clock;
  if (!call.next_continue_time) call.next_continue_time = clock.get_deadline(kUploadHeartbeatInterval);
  std::optional<Value> result;
  Condition finished;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    result.emplace(co_await std::move(write));
    finished.notify_all();
  });
  while (!result) {
    if (co_await clock.wait_for_notification(finished, *call.next_continue_time) || result) continue;
    call.next_continue_time = clock.get_deadline(kUploadHeartbeatInterval);
    // After an error, the next use of the connection fails too.
    static_cast<void>(co_await call.exchange.send_continue());
  }
  co_return *std::move(result);
}

}  // namespace paldera::s3
