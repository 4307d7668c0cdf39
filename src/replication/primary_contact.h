#pragma once

#include "base/scope_exit.h"
#include "base/task_group.h"
#include "io/clock.h"
#include "topology/cluster_view.h"

namespace paldera {

class SiteClients;

// Runs the calls that a server of a replica makes to the primary for its users. While no server of the primary answers,
// at most one call waits for it, because the users' requests hold permits and memory of their gateways.
class PrimaryContact {
 public:
  PrimaryContact(Clock& clock, const ClusterView& view, SiteClients& clients)
      : clock_(clock), view_(view), clients_(clients) {}

  // For a call that may need a new connection over links that replication keeps full.
  Task<Duration> get_call_timeout();

  // kUnavailable without starting `call` if the primary is silent and another call waits.
  template <typename T>
  Task<Result<T>> run_call(Task<Result<T>> call, Duration timeout) {
    if (is_primary_silent_ && waiting_call_count_ > 0) {
      co_return Error{ErrorCode::kUnavailable, "none of its servers answers"};
    }
    ++waiting_call_count_;
    const ScopeExit end_call([this] { --waiting_call_count_; });
    Result<T> result = co_await run_with_deadline(clock_, clock_.get_deadline(timeout), std::move(call));
    if (result.is_ok() || !is_transient(result.get_error().code)) {
      is_primary_silent_ = false;
    } else if (probe_task_.get_task_count() == 0) {
      probe_task_.spawn_task(wait_for_any_server());
    }
    co_return result;
  }

 private:
  // Returns when any server of the primary has answered, or this site is no replica.
  Task<void> wait_for_any_server();
  Task<Status> call_any_server();

  Clock& clock_;
  const ClusterView& view_;
  SiteClients& clients_;
  bool is_primary_silent_ = false;
  std::size_t waiting_call_count_ = 0;
  TaskGroup probe_task_;
};

}  // namespace paldera
