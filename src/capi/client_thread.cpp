#include "capi/client_thread.h"

#include <csignal>

#include "base/buffer_pool.h"
#include "base/scope_exit.h"
#include "capi/process_hooks.h"
#include "io/memory_release.h"

namespace paldera {
namespace {

constexpr Duration kExitPollInterval = 200ms;

// The exit handler cannot pause a client that is being destroyed, and waits for it for less time than silent servers
// can take. Segments that are not released are treated as those of a crashed client.
Task<void> release_segments_until_exit(Client& client) {
  Clock& clock = client.get_runtime().clock;
  bool is_released = false;
  Condition released;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    co_await client.release_segments();
    is_released = true;
    released.notify_all();
  });
  for (bool is_exiting = false; !is_released && !is_exiting; is_exiting = is_process_exiting()) {
    co_await clock.wait_for_notification(released, clock.get_deadline(kExitPollInterval));
  }
}

}  // namespace

// The library's threads inherit a full mask, so the host program's signals go to its own threads.
ClientThread::ClientThread() {
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  {
    const ScopeExit restore_mask([&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); });
    thread_.emplace("paldera");
  }
  // glibc's malloc returns large blocks to the kernel at once, so that every reuse costs page faults.
  enable_buffer_pool();
  Loop& loop = thread_->get_loop();
  loop.post_function([&loop] { loop.get_detached_tasks().spawn_task(run_memory_release(loop.get_runtime().clock)); });
}

ClientThread::~ClientThread() {
  static_cast<void>(run_task([this]() -> Task<Status> {
    if (client_) co_await release_segments_until_exit(*client_);
    client_.reset();
    co_return Status{};
  }));
  thread_.reset();
  // The first call only marks the slabs that have been used.
  for (int count = 0; count < 2; ++count) find_buffer_pool()->release_idle_slabs();
}

Result<std::shared_ptr<ClientThread>> ClientThread::connect(ClientOptions options) {
  ASSIGN_OR_RETURN(std::shared_ptr<ClientThread> thread, start_client_thread());
  ASSIGN_OR_RETURN(thread->client_, thread->run_task([&] {
    return Client::connect(thread->thread_->get_loop().get_runtime(), std::move(options));
  }));
  return thread;
}

}  // namespace paldera
