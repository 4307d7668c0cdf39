#pragma once

#include <map>
#include <mutex>
#include <set>

#include "fuse/process_inspection.h"

namespace paldera::mount {

// Finds the processes at the other ends of connected UNIX domain sockets in the mount's network namespace. Only a scan
// of all processes tells who has a socket, so its result is kept, and extended by the processes that start later.
// Thread-safe, and blocks.
class SocketPeers {
 public:
  // The processes that can have received descriptors over these sockets. Unset if a descriptor is still in a queue.
  std::optional<std::vector<pid_t>> find_receivers(const std::vector<std::uint64_t>& socket_inodes);

 private:
  std::set<pid_t> find_owners(const std::set<std::uint64_t>& socket_inodes);

  std::mutex mutex_;
  ProcessEpoch scan_epoch_;
  std::map<std::uint64_t, std::set<pid_t>> owner_ids_;  // By inode number. Empty for a socket without a visible owner.
  std::size_t added_owner_count_ = 0;                   // Since the last scan of all processes.
};

}  // namespace paldera::mount
