#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace paldera::mount {

// The largest that libfuse 3.14 negotiates.
inline constexpr std::size_t kMaxWriteBytes = kMiB;

// Reads the kernel's requests on one thread. See journal/mount-speed.md.
class RequestReceiver {
 public:
  // `descriptor` is non-blocking. `poller_permit` is shared by its receivers. The one that takes it polls before it
  // blocks.
  RequestReceiver(int descriptor, std::atomic<bool>& poller_permit);

  // Blocks until a request may be queued, or a signal arrives.
  void wait_for_request();
  // Empty on failure, with errno set. Valid until the next call. A FUSE_WRITE ends before its data.
  std::span<std::uint8_t> receive_request();
  // The data of the FUSE_WRITE that this thread has received last.
  static Buffer take_write_data(std::size_t size);

 private:
  bool poll_for_request();

  int descriptor_;
  FileDescriptor epoll_descriptor_;
  std::atomic<bool>& poller_permit_;
  std::vector<std::uint8_t> request_;
};

}  // namespace paldera::mount
