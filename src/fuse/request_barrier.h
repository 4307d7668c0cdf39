#pragma once

#include <atomic>

#include "fuse/operation_tracker.h"

namespace paldera::mount {

// close() does not wait for the RELEASE of a handle, but has queued it when it returns. The kernel's queue is ordered,
// so a barrier tells whether that has happened. Thread-safe. Its functions run on any thread, and must not block.
class RequestBarrier {
 public:
  void set_device_descriptor(int descriptor) { descriptor_ = descriptor; }
  // The kernel has ended the connection, and dropped its queue.
  void record_disconnection() { is_disconnected_ = true; }
  bool is_disconnected() const { return is_disconnected_; }

  // A receiver calls these before its read of a request, which must not block, and after the request's dispatch.
  std::uint64_t begin_receive() { return receives_.begin_operation({}); }
  void end_receive(std::uint64_t serial) { receives_.end_operation({}, serial); }
  // The dispatch of a FUSE_NOTIFY_REPLY.
  void dispatch_marker(std::uint64_t marker_id);

  // Calls `function` once every request that a receiver has read so far is dispatched. During the dispatch of a
  // request, those include all that were queued before it.
  void run_after_received(std::function<void()> function);
  // The same for every request of the node that the kernel has queued so far. The argument is false if that is unknown.
  void run_after_queued(std::uint64_t node_id, std::function<void(bool)> function);

 private:
  // Null if it has been taken.
  std::function<void(bool)> take_function(std::uint64_t marker_id);

  std::atomic<int> descriptor_ = -1;
  std::atomic<bool> is_disconnected_ = false;
  OperationTracker receives_;
  std::mutex mutex_;
  std::uint64_t last_marker_id_ = 0;
  std::map<std::uint64_t, std::function<void(bool)>> functions_;  // By marker id.
};

}  // namespace paldera::mount
