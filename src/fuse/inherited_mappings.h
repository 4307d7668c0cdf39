#pragma once

#include <map>
#include <mutex>
#include <set>

#include "fuse/process_inspection.h"

namespace paldera::mount {

// Finds the killed descendants of a process that has a shared mapping of a file and no descriptor. They inherit only
// the mapping, and so send no FLUSH. Thread-safe. Both searches return a process that a signal has ended.
class InheritedMappings {
 public:
  // `last_process_id` is from before the file was first mapped.
  InheritedMappings(FileIdentity file, pid_t last_process_id) : file_(file), polled_last_id_(last_process_id) {}

  void add_mapper(pid_t process_id);
  // Watches the new descendants that have the mapping, and checks those of earlier calls. Blocks.
  std::optional<pid_t> poll_descendants();
  // For a write-back, before its reply: the exit of a process with dirty pages waits for that. Does not block.
  std::optional<pid_t> find_exiting_descendant();

 private:
  bool is_mapper(pid_t process_id);

  const FileIdentity file_;

  std::mutex poll_mutex_;
  pid_t polled_last_id_;
  std::map<pid_t, ProcessWatch> watches_;
  std::optional<pid_t> killed_id_;  // Of any poll so far.

  std::mutex mutex_;  // Never held by a call that blocks.
  std::set<pid_t> mapper_ids_;
  // Of the poll before the last one, which may have met a process that was exiting already.
  pid_t settled_last_id_ = polled_last_id_;
};

}  // namespace paldera::mount
