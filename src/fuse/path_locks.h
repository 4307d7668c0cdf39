#pragma once

#include <list>
#include <mutex>

#include "base/condition.h"
#include "fuse/node_table.h"
#include "io/loop.h"

namespace paldera::mount {

// The path of a node, or with `name` that of a name in it.
struct PathReference {
  NodeId node_id = 0;
  std::string name;

  bool operator==(const PathReference&) const = default;
};

// Requests to the site carry paths, which a rename changes at the site before it does in the node table. These locks
// keep the two equal for their holders. They are granted in order of arrival. Thread-safe.
//
// A holder must not wait for another path lock or for WritableFile::lock_file().
class PathLocks {
  struct LockRequest;
  struct Releaser {
    PathLocks* locks;
    std::list<LockRequest>::iterator position;
    void operator()(LockRequest* /*request*/) const { locks->remove_request(position); }
  };

 public:
  using Lock = std::unique_ptr<LockRequest, Releaser>;

  explicit PathLocks(const NodeTable& nodes) : nodes_(nodes) {}

  // Both are awaited on `loop`. A shared lock excludes the renames of its paths and of their ancestors.
  Task<Lock> lock_shared(Loop& loop, PathReference first, std::optional<PathReference> second = std::nullopt);
  // For a rename. Excludes every other lock at or below both paths.
  Task<Lock> lock_exclusive(Loop& loop, PathReference source, PathReference target);

 private:
  struct LockRequest {
    Loop& loop;
    std::vector<PathReference> references;
    bool is_exclusive = false;
    bool is_granted = false;
    std::vector<std::string> paths;        // Of `references`; constant once the lock is granted.
    std::optional<Promise<bool>> wake_up;  // Set if it has to wait.
  };
  using Position = std::list<LockRequest>::iterator;

  Task<Lock> acquire_lock(LockRequest request);
  void remove_request(Position position);
  // Requires mutex_.
  bool try_grant(Position position);
  static bool is_blocked_by(const LockRequest& request, const LockRequest& rename);

  const NodeTable& nodes_;
  std::mutex mutex_;
  std::list<LockRequest> requests_;  // In order of arrival.
  std::size_t exclusive_count_ = 0;
  std::size_t waiting_count_ = 0;
};

}  // namespace paldera::mount
