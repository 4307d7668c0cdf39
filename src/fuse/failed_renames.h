#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace paldera::mount {

// The last rename of each thread, unless it is known to have succeeded, until the thread's next open or removal.
// shutil.move() copies after any error of rename(), and its next open is that of the source. Thread-safe.
class FailedRenames {
 public:
  // The open of a source directory. The copy of a tree makes its target next.
  struct Listing {
    std::string path;
    bool is_aborted = false;
  };

  // For each lookup that finds no entry. Returns whether the thread's previous one had `path` too, or an ancestor,
  // which another process may have made since.
  bool record_missing_path(pid_t thread_id, const std::string& path);
  // `source` is an absolute path, the base name of a directory, or empty for any directory. `target_path` is the
  // target, or its first missing ancestor.
  void record_rename(pid_t thread_id, std::string source, std::string target_path);
  bool is_source(pid_t thread_id, std::string_view path, bool is_directory);
  // Ends the rename. Returns the path of a listing that take_listing() has not returned, so that no copy has followed.
  std::optional<std::string> end_rename(pid_t thread_id);

  void record_listing(pid_t thread_id, Listing listing);
  // For a mkdir. Returns the thread's listing once if `path` is at or below the `target_path` of its rename.
  std::optional<Listing> take_listing(pid_t thread_id, std::string_view path);

 private:
  static constexpr std::size_t kMaxGenerationSize = 4096;

  struct ThreadState {
    std::string missing_path;
    std::string target_path;
    std::optional<std::string> source;
    std::optional<Listing> listing;
  };

  ThreadState& get_state(pid_t thread_id);

  std::mutex mutex_;
  // By thread id. A state is dropped after at least kMaxGenerationSize other threads have made a call.
  std::map<pid_t, ThreadState> states_;
  std::map<pid_t, ThreadState> previous_states_;
};

}  // namespace paldera::mount
