#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <unordered_set>

namespace paldera::mount {

// The kernel's read-ahead, write-back and RELEASE requests that have no reply yet. It queues any beyond kMaxCount. A
// READ that a process waits for cannot be told from a read-ahead, and counts too. Thread-safe.
class BackgroundRequests {
 public:
  static constexpr unsigned kMaxCount = 64;

  // For each message of the kernel, which starts with a fuse_in_header.
  void record_request(std::span<const std::uint8_t> message);
  // For each reply, before it is sent.
  void record_reply(std::uint64_t request_id);
  bool is_saturated() const;
  std::uint64_t get_reply_count() const;

 private:
  mutable std::mutex mutex_;
  std::unordered_set<std::uint64_t> request_ids_;
  std::uint64_t reply_count_ = 0;
};

}  // namespace paldera::mount
