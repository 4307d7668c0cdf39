#pragma once

#include <future>
#include <memory>

#include "base/result.h"

// The library's threads pause while the host program forks, and stop when it exits.
namespace paldera {

class ClientThread;

// Fails if the process is exiting, or out of descriptors or threads.
Result<std::shared_ptr<ClientThread>> start_client_thread();
// True once the threads begin to stop. No call may start then.
bool is_process_exiting();
// True once no thread will run again, so none accesses a caller's memory.
bool have_client_threads_stopped();

inline Error make_exiting_error() { return {ErrorCode::kUnavailable, "the process is exiting"}; }

// Waits for a Status or a Result from a client's thread. An exit handler may be joining the calling thread. Without
// one, the process usually ends before the interval does.
template <typename T>
T wait_for_result(std::future<T>& result) {
  constexpr std::chrono::seconds kExitCheckInterval(1);
  for (bool has_stopped = false; result.wait_for(kExitCheckInterval) != std::future_status::ready;) {
    if (std::exchange(has_stopped, have_client_threads_stopped())) return make_exiting_error();
  }
  return result.get();
}

}  // namespace paldera
