#pragma once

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

 private:
  std::mutex mutex_;
  ProcessEpoch epoch_;
  std::map<pid_t, ProcessWatch> watches_;
  std::optional<pid_t> killed_id_;
};

}  // namespace paldera::mount
