#pragma once

#include <mutex>
#include <set>

#include "fuse/process_inspection.h"

namespace paldera::mount {

// Tells whether the receive queues of other processes' sockets have got messages since they were added. It neither
// reads a socket nor keeps it open. Thread-safe.
class QueueWatch {
 public:
  // Blocks. No effect if the process may not be traced.
  void add_socket(pid_t process_id, const SocketDescriptor& socket);
  // Whether every message in the queue is older than add_socket().
  bool has_only_earlier_messages(std::uint64_t socket_inode);

 private:
  // Requires mutex_.
  void remove_changed_sockets();

  std::mutex mutex_;
  std::optional<FileDescriptor> epoll_descriptor_;
  std::size_t registration_count_ = 0;
  std::set<std::uint64_t> unchanged_inodes_;
};

}  // namespace paldera::mount
