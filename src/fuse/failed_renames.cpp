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
  const std::string previous_path = std::exchange(get_state(thread_id).missing_path, path);
  return !previous_path.empty() && is_path_within(path, previous_path);
}

void FailedRenames::record_rename(pid_t thread_id, std::string source, std::string target_path) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  state.source = std::move(source);
  state.target_path = std::move(target_path);
}

bool FailedRenames::is_source(pid_t thread_id, std::string_view path, bool is_directory) {
  const std::lock_guard lock(mutex_);
  const ThreadState& state = get_state(thread_id);
  // At or below `target_path`, the missing entry was the source or its ancestor.
  if (!state.source || is_path_within(path, state.target_path)) return false;
  return *state.source == path || (is_directory && (state.source->empty() || *state.source == get_base_name(path)));
}

std::optional<std::string> FailedRenames::end_rename(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  state.source.reset();
  const std::optional<Listing> listing = std::exchange(state.listing, std::nullopt);
  return listing ? std::optional(listing->path) : std::nullopt;
}

void FailedRenames::record_listing(pid_t thread_id, Listing listing) {
  const std::lock_guard lock(mutex_);
  get_state(thread_id).listing = std::move(listing);
}

std::optional<FailedRenames::Listing> FailedRenames::take_listing(pid_t thread_id, std::string_view path) {
  const std::lock_guard lock(mutex_);
  ThreadState& state = get_state(thread_id);
  if (!state.listing || !is_path_within(path, state.target_path)) return std::nullopt;
  return std::exchange(state.listing, std::nullopt);
}

}  // namespace paldera::mount
