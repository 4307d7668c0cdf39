#include "fuse/queue_watch.h"

#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace paldera::mount {

// The registration lasts as long as the socket, so the duplicate can be closed.
void QueueWatch::add_socket(pid_t process_id, const SocketDescriptor& socket) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  const FileDescriptor duplicate(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), socket.number, 0)));
  struct stat status{};
  if (duplicate.get() < 0 || fstat(duplicate.get(), &status) != 0 || status.st_ino != socket.inode_number) return;
  const std::lock_guard lock(mutex_);
  if (!epoll_descriptor_) epoll_descriptor_.emplace(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = socket.inode_number}};
  if (epoll_ctl(epoll_descriptor_->get(), EPOLL_CTL_ADD, duplicate.get(), &event) != 0) return;
  ++registration_count_;
  remove_changed_sockets();  // The messages that are already queued cause one event.
  unchanged_inodes_.insert(socket.inode_number);
}

bool QueueWatch::has_only_earlier_messages(std::uint64_t socket_inode) {
  const std::lock_guard lock(mutex_);
  remove_changed_sockets();
  return unchanged_inodes_.contains(socket_inode);
}

void QueueWatch::remove_changed_sockets() {
  if (!epoll_descriptor_) return;
  // An event's socket goes to the end of the ready list, so this many calls reach every socket that is ready now.
  epoll_event event{};
  for (std::size_t count = 0; count < registration_count_ && epoll_wait(epoll_descriptor_->get(), &event, 1, 0) > 0;
       ++count) {
    unchanged_inodes_.erase(std::uint64_t{event.data.u64});
  }
}

}  // namespace paldera::mount
