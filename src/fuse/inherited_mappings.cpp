#include "fuse/inherited_mappings.h"

#include <algorithm>
#include <utility>

#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

// A child that starts a program has its parent's mappings for less than this time.
constexpr Duration kMaxExecDelay = 1s;

}  // namespace

void InheritedMappings::add_mapper(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  mapper_ids_.insert(process_id);
}

bool InheritedMappings::is_mapper(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  return mapper_ids_.contains(process_id);
}

void InheritedMappings::record_close(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  observations_.erase(process_id);
}

// It may have started a program since the last poll, which /proc shows only until it is reaped.
bool InheritedMappings::has_died_with_mapping(pid_t process_id) {
  if (is_killed_before_exec(process_id)) return true;
  if (read_thread_status(process_id)) return false;
  const std::lock_guard lock(mutex_);
  const auto found = observations_.find(process_id);
  return found != observations_.end() && found->second.last_time - found->second.first_time >= kMaxExecDelay;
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
    if (!is_running && watch.wait_for_exit_state({}) == ExitState::kKilled && has_died_with_mapping(id))
      killed_id_ = id;
    const std::lock_guard lock(mutex_);
    if (is_running && has_mapping) {
      const TimePoint time = get_monotonic_time();
      observations_.try_emplace(id, time).first->second.last_time = time;
      return false;
    }
    observations_.erase(id);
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
  std::set<pid_t> ids = mapper_ids_;
  lock.unlock();
  std::ranges::copy(list_new_processes(settled_last_id, read_last_process_id()), std::inserter(ids, ids.end()));
  for (const pid_t id : ids) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status || status->has_memory || status->is_zombie || status->thread_count != 1) continue;
    if (is_mapper(status->parent_id) && is_killed_before_exec(id)) return id;
  }
  return std::nullopt;
}

}  // namespace paldera::mount
