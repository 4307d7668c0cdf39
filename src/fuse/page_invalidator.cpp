#include "fuse/page_invalidator.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <span>

namespace paldera::mount {
namespace {

template <typename Body>
bool send_notification(int descriptor, int code, Body body, std::span<std::uint8_t> data = {}) {
  fuse_out_header header{.error = code};
  header.len = sizeof header + sizeof body + data.size();
  const std::array pieces{iovec{&header, sizeof header}, iovec{&body, sizeof body}, iovec{data.data(), data.size()}};
  return writev(descriptor, pieces.data(), pieces.size()) >= 0;
}

}  // namespace

void PageInvalidator::stop_notifications() {
  descriptor_ = -1;
  for (std::mutex& mutex : mutexes_) {
    const std::lock_guard lock(mutex);
  }
}

bool PageInvalidator::extend_file(std::uint64_t node_id, std::uint64_t old_size, std::uint64_t new_size,
                                  std::optional<std::uint8_t> last_byte) {
  const std::lock_guard lock(mutexes_[node_id % mutexes_.size()]);
  const fuse_notify_inval_inode_out invalidation{.ino = node_id, .off = static_cast<std::int64_t>(old_size), .len = 0};
  if (!send_notification(descriptor_, FUSE_NOTIFY_INVAL_INODE, invalidation)) return false;
  if (!last_byte) return true;
  const fuse_notify_store_out store{.nodeid = node_id, .offset = new_size - 1, .size = 1};
  send_notification(descriptor_, FUSE_NOTIFY_STORE, store, {&*last_byte, 1});
  return true;
}

}  // namespace paldera::mount
