#pragma once

#include <list>
#include <mutex>

#include "fuse/process_inspection.h"

namespace paldera::mount {

// The `lock_owner` of a FLUSH, which identifies the descriptor table of its sender.
enum class DescriptorTableId : std::uint64_t {};

// Remembers which descriptors of a large table refer to files of this mount. Such a descriptor cannot be closed or
// replaced without a FLUSH, so a search can skip it until then. Thread-safe. See journal/last-close-detection.md.
class DescriptorCache {
 public:
  // As the free function, for a thread that has the table `table_id`.
  Reference find_writable_descriptor(DescriptorTableId table_id, pid_t thread_id, const FileIdentity& file,
                                     std::vector<std::uint64_t>* socket_inodes = nullptr,
                                     std::vector<std::size_t>* ring_numbers = nullptr);
  // Must precede the reply to every FLUSH.
  void record_close(DescriptorTableId table_id, std::uint64_t inode_number);
  // Must precede the failure of a write-back, which the kernel reports to the next close() instead of sending FLUSH.
  void disable_caching();

 private:
  // The result of one search, and the closes since its start.
  struct Table {
    DescriptorTableId id{};
    DescriptorInodes inodes;
    std::vector<std::uint64_t> closed_inodes;
    bool is_complete = false;
    bool is_outdated = false;  // `closed_inodes` has reached its limit.
  };

  std::mutex mutex_;
  std::list<Table> tables_;  // The newest first.
  bool is_disabled_ = false;
};

}  // namespace paldera::mount
