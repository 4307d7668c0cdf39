#include "fuse/request_barrier.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>

namespace paldera::mount {

void RequestBarrier::run_after_received(std::function<void()> function) {
  receives_.run_after_operations({}, receives_.get_last_serial(), std::move(function));
}

// The marker is the reply to an empty FUSE_NOTIFY_RETRIEVE, which the kernel appends to its queue of requests.
void RequestBarrier::run_after_queued(std::uint64_t node_id, std::function<void(bool)> function) {
  struct {
    fuse_out_header header;
    fuse_notify_retrieve_out body;
  } message{{.len = sizeof message, .error = FUSE_NOTIFY_RETRIEVE}, {.nodeid = node_id}};
  {
    const std::lock_guard lock(mutex_);
    message.body.notify_unique = ++last_marker_id_;
    functions_.emplace(last_marker_id_, std::move(function));
  }
  if (write(descriptor_, &message, sizeof message) >= 0) return;
  // A request keeps its inode until the reply, so none is queued for a node that the kernel does not have.
  if (errno == ENOENT) return dispatch_marker(message.body.notify_unique);
  if (const auto failed_function = take_function(message.body.notify_unique)) failed_function(false);
}

void RequestBarrier::dispatch_marker(std::uint64_t marker_id) {
  if (const auto function = take_function(marker_id)) run_after_received([function] { function(true); });
}

std::function<void(bool)> RequestBarrier::take_function(std::uint64_t marker_id) {
  const std::lock_guard lock(mutex_);
  auto element = functions_.extract(marker_id);
  return element ? std::move(element.mapped()) : nullptr;
}

}  // namespace paldera::mount
