#pragma once

#include <atomic>
#include <cstdint>
#include <shared_mutex>

namespace paldera::mount {

// Tells the kernel that a file has grown. Thread-safe.
class PageInvalidator {
 public:
  void set_device_descriptor(int descriptor) { descriptor_ = descriptor; }
  // Waits for the calls that are in progress, and makes later ones fail. The mount must still answer READ requests.
  void stop_notifications();

  // Drops the cached page that contains `offset`, and returns whether it has. Blocks while that page is being read.
  bool invalidate_page(std::uint64_t node_id, std::uint64_t offset);
  // Raises the kernel's size of the file, and keeps its pages. Does not wait for any request.
  void extend_file(std::uint64_t node_id, std::uint64_t size);

 private:
  template <typename Body>
  bool send_notification(int code, const Body& body);

  std::atomic<int> descriptor_ = -1;
  std::shared_mutex mutex_;  // Shared during a notification.
};

}  // namespace paldera::mount
