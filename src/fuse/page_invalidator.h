#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

namespace paldera::mount {

// Tells the kernel that a file has grown. Thread-safe.
class PageInvalidator {
 public:
  void set_device_descriptor(int descriptor) { descriptor_ = descriptor; }
  // Waits for the calls that are in progress, and makes later ones fail. The mount must still answer READ requests.
  void stop_notifications();

  // Drops the cached pages from the one that contains `old_size`, and returns whether it has. With the file's
  // `last_byte`, it then raises the kernel's size to `new_size`. Blocks while one of these pages is being read.
  bool extend_file(std::uint64_t node_id, std::uint64_t old_size, std::uint64_t new_size,
                   std::optional<std::uint8_t> last_byte);

 private:
  std::atomic<int> descriptor_ = -1;
  // By node id. A stored byte can complete a page, which must not overlap the invalidation for a later size.
  std::array<std::mutex, 64> mutexes_;
};

}  // namespace paldera::mount
