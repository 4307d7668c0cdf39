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
  // For each lookup that finds no entry. Returns whether the thread's previous one had `path` too.
  bool record_missing_path(pid_t thread_id, const std::string& path);
  // An empty `source_name` matches any name. `target_path` is the target, or its first missing ancestor.
  void record_rename(pid_t thread_id, std::string source_name, std::string target_path);
  bool is_source(pid_t thread_id, std::string_view path);
  void end_rename(pid_t thread_id);

  // Makes take_target_refusal() return true once for the `target_path` of the thread's rename.
  void refuse_target(pid_t thread_id);
  bool take_target_refusal(pid_t thread_id, std::string_view path);

 private:
  static constexpr std::size_t kMaxGenerationSize = 4096;

  struct ThreadState {
    std::string missing_path;
    std::string target_path;
    std::optional<std::string> source_name;
    bool is_target_refused = false;
  };

  ThreadState& get_state(pid_t thread_id);

  std::mutex mutex_;
  // By thread id. A state is dropped after at least kMaxGenerationSize other threads have made a call.
  std::map<pid_t, ThreadState> states_;
  std::map<pid_t, ThreadState> previous_states_;
};

}  // namespace paldera::mount
