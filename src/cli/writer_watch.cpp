#include "cli/writer_watch.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <csignal>
#include <string>

namespace paldera {

bool has_no_writer(int file) {
  // A read lease is refused while there is a writer. Unlike SIGIO, SIGURG is ignored by default.
  if (fcntl(file, F_SETSIG, SIGURG) != 0 || fcntl(file, F_SETLEASE, F_RDLCK) != 0) return false;
  fcntl(file, F_SETLEASE, F_UNLCK);
  return true;
}

WriterWatch::WriterWatch(int file) : file_(file) {
  // The kernel does not count the creator of a file without a name, such as a memfd, as a writer.
  if (struct stat status{}; fstat(file, &status) != 0 || status.st_nlink == 0) return;
  FileDescriptor events(inotify_init1(IN_CLOEXEC));
  const std::string path = "/proc/thread-self/fd/" + std::to_string(file);
  if (inotify_add_watch(events.get(), path.c_str(), IN_CLOSE_WRITE) >= 0 && has_no_writer(file)) {
    events_ = std::move(events);
  }
}

// The kernel queues IN_CLOSE_WRITE, after a writer's last descriptor or mapping, before it stops counting that writer.
// In this order, one of the two checks therefore finds it.
bool WriterWatch::has_had_no_writer() const {
  pollfd request{.fd = events_.get(), .events = POLLIN};
  return events_.is_open() && has_no_writer(file_) && poll(&request, 1, 0) == 0;
}

}  // namespace paldera
