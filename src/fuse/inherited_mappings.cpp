#include "fuse/inherited_mappings.h"

#include <utility>

namespace paldera::mount {

void InheritedMappings::find_new_mappers(const FileUsers& users) {
  const std::lock_guard lock(mutex_);
  const ProcessEpoch previous_epoch = std::exchange(epoch_, ProcessEpoch::get_current());
  for (const pid_t id : list_new_processes(previous_epoch, epoch_)) {
    const std::optional<ThreadStatus> status = read_thread_status(id);
    if (!status || status->process_id != id || users.writer_ids.contains(id)) continue;
    if (!users.writer_ids.contains(status->parent_id) && !watches_.contains(status->parent_id)) continue;
    if (find_shared_mapping(id, users.file) == Reference::kPresent) watches_.try_emplace(id, id);
  }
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
