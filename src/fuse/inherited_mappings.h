#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "fuse/close_detection.h"

namespace paldera::mount {

// Watches the descendants of a file's writers that have a shared mapping of it. One that has no descriptor sends no
// request when it starts or ends, so they are polled. Thread-safe, and blocks.
class InheritedMappings {
 public:
  explicit InheritedMappings(const ProcessEpoch& creation_epoch) : epoch_(creation_epoch) {}

  void find_new_mappers(const FileUsers& users);
  // Ends the watches of processes without a mapping. Returns one that a signal has ended, in any call so far.
  std::optional<pid_t> find_killed_mapper(const FileIdentity& file);
  // Does not block. Before the reply to a write-back, for which the exit of a process with dirty pages waits: a
  // child of a mapper that a signal is ending, and that the poll may not have seen.
  std::optional<pid_t> find_exiting_killed_child(const std::function<bool(pid_t)>& is_mapping_writer);

 private:
  std::mutex mutex_;
  ProcessEpoch epoch_;
  std::map<pid_t, ProcessWatch> watches_;
  std::optional<pid_t> killed_id_;

  std::mutex polled_mutex_;                                  // For the fields below. Never held by a call that blocks.
  ProcessEpoch polled_epoch_ = ProcessEpoch::get_current();  // Of the last poll that has ended.
  ProcessEpoch recent_epoch_ = polled_epoch_;                // Of the poll before it.
  std::set<pid_t> mapper_ids_;
};

}  // namespace paldera::mount
