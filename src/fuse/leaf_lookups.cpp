#include "fuse/leaf_lookups.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

namespace paldera::mount {

std::optional<std::string> LeafLookups::record_lookup(pid_t thread_id, std::uint64_t entry_key,
                                                      const std::string& path) {
  if (thread_id == 0) return std::nullopt;  // Any thread outside the mount's PID namespace.
  const std::lock_guard lock(mutex_);
  if (lookups_.size() >= pruning_count_) {
    std::erase_if(lookups_, [](const auto& item) { return kill(item.first, 0) != 0 && errno == ESRCH; });
    pruning_count_ = std::max(kMinPruningCount, 2 * lookups_.size());
  }
  Lookup& lookup = lookups_[thread_id];
  if (lookup.entry_key != entry_key) lookup = {entry_key, path};
  // The kernel looks a name up twice if the first result differs from its cached one.
  if (lookup.path != path) lookup.other_path = std::exchange(lookup.path, path);
  return lookup.other_path;
}

void LeafLookups::remove_thread(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  lookups_.erase(thread_id);
}

}  // namespace paldera::mount
