#include "fuse/inherited_mappings.h"

#include <utility>

namespace paldera::mount {

void InheritedMappings::add_mapper(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  mapper_ids_.insert(process_id);
}

bool InheritedMappings::is_mapper(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  return mapper_ids_.contains(process_id);
}

std::optional<pid_t> InheritedMappings::poll_descendants() {
  const std::lock_guard poll_lock(poll_mutex_);
  const pid_t previous_last_id = std::exchange(polled_last_id_, read_last_process_id());
  // An id is allocated before its process is visible, so each is probed by two polls.
  for (const pid_t id : list_new_processes(settled_last_id_, polled_last_id_)) {
    const std::optional<ThreadStatus> status = is_mapper(id) ? std::nullopt : read_thread_status(id);
    if (!status || !is_mapper(status->parent_id) || find_shared_mapping(id, file_) != Reference::kPresent) continue;
    watches_.try_emplace(id, id);
    add_mapper(id);
  }
  std::erase_if(watches_, [&](const auto& item) {
    const auto& [id, watch] = item;
    const bool has_mapping = find_shared_mapping(id, file_) == Reference::kPresent;
    const bool is_running = watch.is_running();
    if (is_running && has_mapping) return false;
    if (!is_running && watch.wait_for_exit_state({}) == ExitState::kKilled) killed_id_ = id;
    const std::lock_guard lock(mutex_);
    mapper_ids_.erase(id);
    return true;
  });
  const std::lock_guard lock(mutex_);
  settled_last_id_ = previous_last_id;
  return killed_id_;
}

// The mappings of an exiting process are no longer in /proc. Without execve(), it had those of its parent. A second
// thread could be in execve(), for which the inspection would block.
std::optional<pid_t> InheritedMappings::find_exiting_descendant() {
  std::unique_lock lock(mutex_);
  const pid_t settled_last_id = settled_last_id_;
  lock.unlock();
  for (const pid_t id : list_new_processes(settled_last_id, read_last_process_id())) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status || status->has_memory || status->is_zombie || status->thread_count != 1) continue;
    if (is_mapper(status->parent_id) && is_killed_before_exec(id)) return id;
  }
  return std::nullopt;
}

}  // namespace paldera::mount
