#include "fuse/move_source.h"

#include <utility>

namespace paldera::mount {
namespace {

std::size_t hash_path(std::string_view path) { return std::hash<std::string_view>()(path); }

}  // namespace

bool MoveSource::has_version(std::string_view path, const NodeAttributes& attributes) const {
  const auto found = versions_.find(hash_path(path));
  return found != versions_.end() && found->second.inode_number == attributes.inode_number &&
         (S_ISDIR(attributes.mode) || found->second.staged_version == attributes.staged_version);
}

void MoveSource::record_entry(std::string_view path, const NodeAttributes& attributes) {
  const std::lock_guard lock(mutex_);
  versions_[hash_path(path)] = {.inode_number = attributes.inode_number, .staged_version = attributes.staged_version};
}

bool MoveSource::begin_listing(std::string_view path, const NodeAttributes& attributes) {
  record_open(path, attributes);
  const std::lock_guard lock(mutex_);
  has_listing_ = true;
  return has_version(path, attributes) && !std::exchange(versions_.at(hash_path(path)).is_listed, true);
}

void MoveSource::record_open(std::string_view path, const NodeAttributes& attributes) {
  const std::lock_guard lock(mutex_);
  if (!has_version(path, attributes)) versions_.erase(hash_path(path));
}

// A process that has listed nothing has copied no tree.
bool MoveSource::permits_removal(std::string_view path, const NodeAttributes& attributes) const {
  const std::lock_guard lock(mutex_);
  return has_version(path, attributes) || (!has_listing_ && path != path_);
}

}  // namespace paldera::mount
