#include "fuse/path_locks.h"

#include <algorithm>

#include "base/path.h"

namespace paldera::mount {

Task<PathLocks::Lock> PathLocks::lock_shared(Loop& loop, PathReference first, std::optional<PathReference> second) {
  LockRequest request{.loop = loop, .references = {std::move(first)}};
  if (second) request.references.push_back(*std::move(second));
  return acquire_lock(std::move(request));
}

Task<PathLocks::Lock> PathLocks::lock_exclusive(Loop& loop, PathReference source, PathReference target) {
  return acquire_lock({.loop = loop, .references = {std::move(source), std::move(target)}, .is_exclusive = true});
}

Task<PathLocks::Lock> PathLocks::acquire_lock(LockRequest request) {
  std::unique_lock guard(mutex_);
  const auto position = requests_.insert(requests_.end(), std::move(request));
  exclusive_count_ += position->is_exclusive ? 1 : 0;
  if (!try_grant(position)) {
    position->wake_up.emplace();
    ++waiting_count_;
  }
  guard.unlock();
  Lock lock(&*position, {this, position});
  if (position->wake_up) co_await position->wake_up->take_value();
  co_return lock;
}

void PathLocks::remove_request(Position position) {
  const std::lock_guard guard(mutex_);
  exclusive_count_ -= position->is_exclusive ? 1 : 0;
  waiting_count_ -= position->is_granted ? 0 : 1;
  requests_.erase(position);
  for (auto waiter = requests_.begin(); waiting_count_ > 0 && waiter != requests_.end(); ++waiter) {
    if (waiter->is_granted || !try_grant(waiter)) continue;
    --waiting_count_;
    waiter->loop.post_function([wake_up = *waiter->wake_up] { wake_up.set_value(true); });
  }
}

bool PathLocks::is_blocked_by(const LockRequest& request, const LockRequest& rename) {
  return rename.is_exclusive && std::ranges::any_of(request.paths, [&](const std::string& path) {
           return std::ranges::any_of(rename.paths,
                                      [&](const std::string& root) { return is_path_within(path, root); });
         });
}

// A rename moves its node before it unlocks, from one locked path to the other, so `paths` conflict in either state.
bool PathLocks::try_grant(Position position) {
  position->paths.clear();
  for (const PathReference& reference : position->references) {
    std::string path = nodes_.get_node(reference.node_id).path;
    position->paths.push_back(reference.name.empty() ? std::move(path) : join_path(path, reference.name));
  }
  bool is_earlier = true;
  for (auto other = requests_.begin(); exclusive_count_ > 0 && other != requests_.end(); ++other) {
    is_earlier &= other != position;
    if (other == position || (!is_earlier && !other->is_granted)) continue;
    if (is_blocked_by(*position, *other) || is_blocked_by(*other, *position)) return false;
  }
  position->is_granted = true;
  return true;
}

}  // namespace paldera::mount
