#include "fuse/background_requests.h"

#include <linux/fuse.h>

namespace paldera::mount {

void BackgroundRequests::record_request(std::span<const std::uint8_t> message) {
  const auto* header = reinterpret_cast<const fuse_in_header*>(message.data());
  const bool is_write_back = header->opcode == FUSE_WRITE &&
                             (reinterpret_cast<const fuse_write_in*>(header + 1)->write_flags & FUSE_WRITE_CACHE) != 0;
  if (!is_write_back && header->opcode != FUSE_READ && header->opcode != FUSE_RELEASE) return;
  const std::lock_guard lock(mutex_);
  request_ids_.insert(header->unique);
}

void BackgroundRequests::record_reply(std::uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  reply_count_ += request_ids_.erase(request_id);
}

bool BackgroundRequests::is_saturated() const {
  const std::lock_guard lock(mutex_);
  return request_ids_.size() >= kMaxCount;
}

std::uint64_t BackgroundRequests::get_reply_count() const {
  const std::lock_guard lock(mutex_);
  return reply_count_;
}

}  // namespace paldera::mount
