#include "fuse/inherited_mappings.h"

#include <utility>

namespace paldera::mount {
namespace {

// The mappings of an exiting process are no longer in /proc. Without execve(), it has those of its parent.
// A second thread could be in execve(), for which the inspection would block.
bool is_killed_with_inherited_memory(const ThreadStatus& status) {
  return !status.has_memory && !status.is_zombie && status.thread_count == 1 &&
         is_killed_before_exec(status.process_id);
}

}  // namespace

void InheritedMappings::find_new_mappers(const FileUsers& users) {
  const std::lock_guard lock(mutex_);
  const ProcessEpoch previous_epoch = std::exchange(epoch_, ProcessEpoch::get_current());
  for (const pid_t id : list_new_processes(previous_epoch, epoch_)) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status || status->process_id != id || users.writer_ids.contains(id)) continue;
    if (!users.writer_ids.contains(status->parent_id) && !watches_.contains(status->parent_id)) continue;
    if (find_shared_mapping(id, users.file) == Reference::kPresent) watches_.try_emplace(id, id);
  }
  const std::lock_guard polled_lock(polled_mutex_);
  // A process of this poll may have been exiting already, so it stays recent until the next one.
  recent_epoch_ = std::exchange(polled_epoch_, epoch_);
  mapper_ids_.clear();
  for (const auto& [id, watch] : watches_) mapper_ids_.insert(id);
}

std::optional<pid_t> InheritedMappings::find_exiting_killed_child(const std::function<bool(pid_t)>& is_mapping_writer) {
  const std::lock_guard lock(polled_mutex_);
  for (const pid_t id :
       probe_new_processes(recent_epoch_, ProcessEpoch::get_current()).value_or(std::vector<pid_t>{})) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    const bool is_child = status && (is_mapping_writer(status->parent_id) || mapper_ids_.contains(status->parent_id));
    if (is_child && is_killed_with_inherited_memory(*status)) return id;
  }
  return std::nullopt;
}

std::optional<pid_t> InheritedMappings::find_killed_mapper(const FileIdentity& file) {
  const std::lock_guard lock(mutex_);
  std::erase_if(watches_, [&](const auto& item) {
    const auto& [id, watch] = item;
    const bool has_mapping = find_shared_mapping(id, file) == Reference::kPresent;
    if (watch.is_running()) return !has_mapping;
    const ExitState state = watch.wait_for_exit_state({});
    if (state == ExitState::kKilled) killed_id_ = id;
    return true;
  });
  return killed_id_;
}

}  // namespace paldera::mount
