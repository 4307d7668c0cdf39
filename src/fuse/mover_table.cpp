#include "fuse/mover_table.h"

#include <algorithm>

#include "base/path.h"
#include "fuse/exhaustion_check.h"

namespace paldera::mount {

std::shared_ptr<MoveSource> MoverTable::Mover::find_source(std::string_view path) const {
  for (; path != "/"; path = get_parent_path(path)) {
    if (const auto found = sources.find(path); found != sources.end()) return found->second;
  }
  return nullptr;
}

Result<pid_t> MoverTable::identify_process(pid_t thread_id) {
  const ExhaustionCheck exhaustion;
  std::erase_if(movers_,
                [&](const auto& mover) { return !mover.second.watch.is_running() && !exhaustion.has_failure(); });
  const pid_t process_id = read_thread_status(thread_id).value_or(ThreadStatus{}).process_id;
  if (!exhaustion.has_failure()) return process_id;
  return make_error(ErrorCode::kIoError, "the mount has no descriptor to inspect thread_id={}", thread_id);
}

Status MoverTable::record_failed_rename(pid_t thread_id, const std::string& path, const NodeAttributes& attributes) {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(const pid_t process_id, identify_process(thread_id));
  if (process_id == 0) return {};
  Mover& mover = movers_.try_emplace(process_id, process_id).first->second;
  // mv(1) can try to rename each entry of the tree before it copies it.
  std::shared_ptr<MoveSource> source = mover.find_source(path);
  if (!source || source->get_path() == path) {
    // '0' follows '/', so these are the sources below `path`.
    mover.sources.erase(mover.sources.lower_bound(path + '/'), mover.sources.lower_bound(path + '0'));
    source = mover.sources[path] = std::make_shared<MoveSource>(path);
  }
  source->record_entry(path, attributes);
  return {};
}

Result<std::shared_ptr<MoveSource>> MoverTable::find_source(pid_t thread_id, std::string_view path) {
  const std::lock_guard lock(mutex_);
  const auto has_source = [&](const auto& mover) { return mover.second.find_source(path) != nullptr; };
  if (std::ranges::none_of(movers_, has_source)) return std::shared_ptr<MoveSource>();
  ASSIGN_OR_RETURN(const pid_t process_id, identify_process(thread_id));
  const auto mover = movers_.find(process_id);
  return mover == movers_.end() ? nullptr : mover->second.find_source(path);
}

void MoverTable::remove_source(const MoveSource& source) {
  const std::lock_guard lock(mutex_);
  for (auto& [process_id, mover] : movers_) {
    const auto found = mover.sources.find(source.get_path());
    if (found != mover.sources.end() && found->second.get() == &source) mover.sources.erase(found);
  }
  std::erase_if(movers_, [](const auto& mover) { return mover.second.sources.empty(); });
}

}  // namespace paldera::mount
