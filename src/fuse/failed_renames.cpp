#include "fuse/failed_renames.h"

#include <utility>

#include "base/path.h"

namespace paldera::mount {

FailedRenames::ThreadState& FailedRenames::get_state(pid_t thread_id) {
  if (states_.size() >= kMaxGenerationSize) previous_states_ = std::exchange(states_, {});
  states_.insert(previous_states_.extract(thread_id));
  return states_[thread_id];
}

bool FailedRenames::record_missing_path(pid_t thread_id, const std::string& path) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  if (path != state.target_path) state.is_target_refused = false;
  return std::exchange(state.missing_path, path) == path;
}

void FailedRenames::record_rename(pid_t thread_id, std::string source_name, std::string target_path) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  state.source_name = std::move(source_name);
  state.target_path = std::move(target_path);
  state.is_target_refused = false;
}

bool FailedRenames::is_source(pid_t thread_id, std::string_view path) {
  const std::lock_guard lock(mutex_);
  const ThreadState& state = get_state(thread_id);
  // At or below `target_path`, the missing entry was the source or its ancestor.
  if (!state.source_name || is_path_within(path, state.target_path)) return false;
  return state.source_name->empty() || *state.source_name == get_base_name(path);
}

void FailedRenames::end_rename(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  get_state(thread_id).source_name.reset();
}

void FailedRenames::refuse_target(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  get_state(thread_id).is_target_refused = true;
}

bool FailedRenames::take_target_refusal(pid_t thread_id, std::string_view path) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  return state.target_path == path && std::exchange(state.is_target_refused, false);
}

}  // namespace paldera::mount
