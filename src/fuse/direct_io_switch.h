#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "fuse/process_inspection.h"

namespace paldera::mount {

// Sets O_DIRECT on the open file descriptions that stream into one file, because filling the page cache takes their
// writer twice as long as the transfer to the mount. Unlike FOPEN_DIRECT_IO, the flag can be cleared again, and the
// kernel repeats a write that DirectWriteGuard declines. It thus affects only the speed. Thread-safe.
// See journal/mount-speed.md.
class DirectIoSwitch {
 public:
  // Of one open file description. The switch guards the fields.
  struct HandleState {
    std::uint64_t stream_bytes = 0;
    bool has_flag = false;  // Set by the switch, and not by the program.
    bool is_final = false;
  };

  explicit DirectIoSwitch(FileIdentity file) : file_(file) {}

  // These two require that `thread_id` waits for the reply to a request of `handle`, so that it keeps its descriptor
  // and cannot complete an execve(). They have no effect if the mount may not trace it.
  // For a write of `size` bytes. Sets the flag once the handle has written enough in large requests.
  void record_write(HandleState& handle, pid_t thread_id, std::size_t size);
  // Clears the flag if the switch has set it, and never sets it again.
  void restore_flags(HandleState& handle, pid_t thread_id);

  // Each change duplicates the caller's descriptor on a new thread. The duplicate's close sends a FLUSH.
  bool is_own_thread(pid_t thread_id) const;
  // While this is true, a close by the program is not the last one.
  bool has_duplicate() const;

 private:
  // Outlives the switch, as the threads can.
  struct SharedState {
    std::mutex mutex;
    std::set<pid_t> thread_ids;
  };

  // Returns whether the flag has changed. Unset while the thread runs, so that the next request must try again.
  std::optional<bool> change_flag(pid_t thread_id, bool is_set) const;

  const FileIdentity file_;
  std::mutex handle_mutex_;
  const std::shared_ptr<SharedState> shared_ = std::make_shared<SharedState>();
};

}  // namespace paldera::mount
