// The kernel takes the new size of a truncated file only when the truncating thread runs again. Until then it fills a
// short READ with zeros and returns them, so reads wait for that thread.

#include "fuse/file_system.h"

namespace paldera::mount {
namespace {

constexpr Duration kPollInterval = 1ms;
// For a thread that goes on computing.
constexpr Duration kResumptionTimeout = 1s;

std::optional<std::int64_t> read_sleep_count(pid_t thread_id) {
  const std::optional<ThreadStatus> status = read_thread_status(thread_id);
  return status ? std::optional(status->sleep_count) : std::nullopt;
}

}  // namespace

// The thread sleeps next after it has set the size, at the latest on the locked page of a waiting read.
void FileSystem::reply_to_truncation(Worker& worker, NodeId id, pid_t thread_id, const std::function<void()>& reply) {
  const std::optional<std::int64_t> sleep_count = read_sleep_count(thread_id);
  reply();
  worker.post_task([=, this, &clock = worker.get_clock()]() -> Task<void> {
    const Deadline deadline = clock.get_deadline(kResumptionTimeout);
    while (sleep_count && read_sleep_count(thread_id) == sleep_count && clock.get_time() < deadline) {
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
