#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace paldera::mount {

// The staged file or symbolic link that the last lookup of each thread has found. Thread-safe.
class LeafLookups {
 public:
  // Returns the other path at which the thread's uninterrupted series of lookups has found the leaf `entry_key`.
  std::optional<std::string> record_lookup(pid_t thread_id, std::uint64_t entry_key, const std::string& path);
  // Ends the thread's series.
  void remove_thread(pid_t thread_id);

 private:
  static constexpr std::size_t kMinPruningCount = 1024;

  struct Lookup {
    std::uint64_t entry_key = 0;
    std::string path;
    std::optional<std::string> other_path;
  };

  std::mutex mutex_;
  std::map<pid_t, Lookup> lookups_;
  std::size_t pruning_count_ = kMinPruningCount;  // At this size, the threads that have ended are removed.
};

}  // namespace paldera::mount
