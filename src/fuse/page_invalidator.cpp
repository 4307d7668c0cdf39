#include "fuse/page_invalidator.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <mutex>

namespace paldera::mount {

void PageInvalidator::stop_notifications() {
  descriptor_ = -1;
  const std::lock_guard lock(mutex_);
}

template <typename Body>
bool PageInvalidator::send_notification(int code, const Body& body) {
  const struct {
    fuse_out_header header;
    Body body;
  } message{{.len = sizeof message, .error = code}, body};
  const std::shared_lock lock(mutex_);
  return write(descriptor_, &message, sizeof message) >= 0;
}

bool PageInvalidator::invalidate_page(std::uint64_t node_id, std::uint64_t offset) {
  return send_notification(FUSE_NOTIFY_INVAL_INODE,
                           fuse_notify_inval_inode_out{.ino = node_id, .off = static_cast<off_t>(offset), .len = 1});
}

void PageInvalidator::extend_file(std::uint64_t node_id, std::uint64_t size) {
  send_notification(FUSE_NOTIFY_STORE, fuse_notify_store_out{.nodeid = node_id, .offset = size, .size = 0});
}

}  // namespace paldera::mount
