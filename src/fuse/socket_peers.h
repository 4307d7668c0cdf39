#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "fuse/queue_watch.h"

namespace paldera::mount {

// The other ends of a process's sockets just before it created a file. Either end may be closed before the file is.
struct PeerSnapshot {
  std::set<std::uint64_t> peer_inodes;
  std::set<pid_t> owner_ids;
  QueueWatch queues;  // Those that had descriptors, which cannot be the file's.
};

// Finds the processes at the other ends of connected UNIX domain sockets in the mount's network namespace. Only a scan
// of all processes tells who has a socket, so its result is kept, and extended by the processes that start later.
// Thread-safe, and blocks.
class SocketPeers {
 public:
  // Null if the thread has no connected socket.
  std::shared_ptr<PeerSnapshot> take_snapshot(pid_t thread_id);
  // The processes that can have received descriptors over these sockets, or those of `snapshot` unless it is null.
  // Unset if a descriptor that may be newer than `snapshot` is still in a queue.
  std::optional<std::set<pid_t>> find_receivers(const std::vector<std::uint64_t>& socket_inodes,
                                                PeerSnapshot* snapshot);

 private:
  std::set<pid_t> find_owners(const std::set<std::uint64_t>& socket_inodes);

  std::mutex mutex_;
  ProcessEpoch scan_epoch_;
  std::map<std::uint64_t, std::set<pid_t>> owner_ids_;  // By inode number. Empty for a socket without a visible owner.
  std::size_t added_owner_count_ = 0;                   // Since the last scan of all processes.
};

}  // namespace paldera::mount
