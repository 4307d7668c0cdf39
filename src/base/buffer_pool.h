#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/units.h"

namespace paldera {

// Memory for payloads, in huge pages. Direct I/O pins every page of a transfer, and with small pages that costs more
// than the payload's checksum (journal/io-loops.md). Thread-safe.
class BufferPool {
 public:
  static constexpr std::size_t kMinSizeBytes = 64 * kKiB;
  static constexpr std::size_t kSlabBytes = 2 * kMiB;

  // Takes address space only.
  explicit BufferPool(std::size_t capacity_bytes);
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  // Requires that all memory was freed.
  ~BufferPool();

  // Returns memory that is aligned to kBlockSize. Null if the pool is full, or if `size_bytes` is not within
  // [kMinSizeBytes, kSlabBytes].
  std::uint8_t* allocate_memory(std::size_t size_bytes);
  void free_memory(std::uint8_t* memory);
  // Returns the slabs that have been empty since the previous call to the kernel.
  void release_idle_slabs();
  std::size_t get_resident_bytes();
  // No other thread allocates or frees while the lock is held, so a process can fork.
  std::unique_lock<std::mutex> lock_pool() { return std::unique_lock(mutex_); }

 private:
  // One huge page, divided into `slot_count` equal slots while any is in use.
  struct Slab : boost::intrusive::list_base_hook<> {
    std::uint32_t slot_count = 0;
    std::uint32_t used_slots = 0;  // A bit for each.
    bool is_resident = false;
    bool was_used = false;
  };
  using SlabList = boost::intrusive::list<Slab>;

  std::uint8_t* get_address(const Slab& slab) const;

  std::mutex mutex_;
  void* mapping_;
  std::uint8_t* first_address_;
  std::vector<Slab> slabs_;
  SlabList empty_slabs_;                                                // The most recently used first.
  std::array<SlabList, kSlabBytes / kMinSizeBytes + 1> partial_slabs_;  // By slot count.
};

// Makes Buffer::allocate() of this process use a pool.
void enable_buffer_pool();
// Null unless it was enabled.
BufferPool* find_buffer_pool();

}  // namespace paldera
