#include "fuse/request_receiver.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/uio.h>

#include <array>
#include <thread>

#include "base/check.h"
#include "io/monotonic_time.h"

namespace paldera::mount {
namespace {

constexpr std::size_t kWriteHeaderBytes = sizeof(fuse_in_header) + sizeof(fuse_write_in);
// A smaller write is copied, so that it does not keep the whole buffer allocated.
constexpr std::size_t kMinSharedWriteBytes = kMaxWriteBytes / 8 * 7;
// A program that waits for each reply sends its next request within this time.
constexpr Duration kPollDuration = 150us;

// Receives what follows the first kWriteHeaderBytes of a request, so that the data of a write is aligned to pages.
thread_local Buffer body;

}  // namespace

// With EPOLLEXCLUSIVE a request wakes one receiver, as a blocking read does.
RequestReceiver::RequestReceiver(int descriptor, std::atomic<bool>& poller_permit)
    : descriptor_(descriptor), epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)), poller_permit_(poller_permit) {
  epoll_event event{.events = EPOLLIN | EPOLLEXCLUSIVE};
  CHECK(epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor_, &event) == 0);
}

// Waking a thread on an idle core takes longer than answering a request.
bool RequestReceiver::poll_for_request() {
  if (!poller_permit_.exchange(false)) return false;
  const Deadline deadline = get_monotonic_time() + kPollDuration;
  pollfd entry{.fd = descriptor_, .events = POLLIN};
  while (poll(&entry, 1, 0) == 0 && get_monotonic_time() < deadline) std::this_thread::yield();
  poller_permit_ = true;
  return entry.revents != 0;
}

void RequestReceiver::wait_for_request() {
  epoll_event event{};
  if (!poll_for_request()) epoll_wait(epoll_descriptor_.get(), &event, 1, -1);
}

std::span<std::uint8_t> RequestReceiver::receive_request() {
  if (body.empty()) body = Buffer::allocate(kMaxWriteBytes);
  request_.resize(kWriteHeaderBytes);
  const std::array pieces{iovec{request_.data(), request_.size()}, iovec{body.data(), body.size()}};
  const ssize_t result = readv(descriptor_, pieces.data(), pieces.size());
  if (result <= 0) return {};
  const auto size = static_cast<std::size_t>(result);
  if (reinterpret_cast<const fuse_in_header*>(request_.data())->opcode == FUSE_WRITE) return request_;
  if (size > kWriteHeaderBytes) request_.insert(request_.end(), body.data(), body.data() + size - kWriteHeaderBytes);
  return {request_.data(), size};
}

Buffer RequestReceiver::take_write_data(std::size_t size) {
  if (size < kMinSharedWriteBytes) return Buffer::copy_from(body.get_slice(0, size));
  return std::exchange(body, {}).get_slice(0, size);
}

}  // namespace paldera::mount
