// The kernel takes the new size of a truncated file only when the truncating thread runs again. Until then it fills a
// short READ with zeros and returns them, so reads wait for that thread.

#include "fuse/file_system.h"
#include "fuse/thread_progress.h"

namespace paldera::mount {
namespace {

constexpr Duration kPollInterval = 1ms;

ThreadProgress read_thread_progress(pid_t thread_id) {
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  return {get_monotonic_time(), status ? std::optional(status->sleep_count) : std::nullopt, read_cpu_time(thread_id)};
}

}  // namespace

// The thread sleeps next after it has set the size, at the latest on the locked page of a waiting read.
void FileSystem::reply_to_truncation(Worker& worker, NodeId id, pid_t thread_id, const std::function<void()>& reply) {
  const ThreadProgress before = read_thread_progress(thread_id);
  reply();
  worker.post_task([=, this, &clock = worker.get_clock()]() -> Task<void> {
    while (!has_applied_reply(before, read_thread_progress(thread_id))) {
      co_await clock.sleep_for(kPollInterval);
    }
    nodes_.end_truncation(id);
  });
}

void FileSystem::defer_read(std::function<void()> read) {
  Worker& worker = get_next_worker();
  worker.post_task([&worker, owned = std::move(read)]() -> Task<void> {
    co_await worker.get_clock().sleep_for(kPollInterval);
    owned();
  });
}

}  // namespace paldera::mount
