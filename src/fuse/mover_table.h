#pragma once

#include <map>
#include <memory>

#include "fuse/move_source.h"
#include "fuse/process_inspection.h"

namespace paldera::mount {

// The processes that copy what they have failed to rename, until they exit or remove its source. Thread-safe. Calls
// that take a thread id fail if the mount has no descriptor to identify its process.
class MoverTable {
 public:
  Status record_failed_rename(pid_t thread_id, const std::string& path, const NodeAttributes& attributes);
  // The source of the thread's process at or above `path`, or null.
  Result<std::shared_ptr<MoveSource>> find_source(pid_t thread_id, std::string_view path);
  void remove_source(const MoveSource& source);

 private:
  struct Mover {
    explicit Mover(pid_t process_id) : watch(process_id) {}
    std::shared_ptr<MoveSource> find_source(std::string_view path) const;

    ProcessWatch watch;
    std::map<std::string, std::shared_ptr<MoveSource>, std::less<>> sources;  // By path.
  };

  // Also removes the movers that have exited. 0 outside the mount's PID namespace, where no process can write a copy.
  Result<pid_t> identify_process(pid_t thread_id);

  std::mutex mutex_;
  std::map<pid_t, Mover> movers_;  // By process id.
};

}  // namespace paldera::mount
