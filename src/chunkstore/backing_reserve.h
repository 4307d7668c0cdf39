#pragma once

#include "base/semaphore.h"
#include "chunkstore/unit_allocator.h"
#include "io/device.h"
#include "proto/chunkstore.pb.h"

namespace paldera {

// Space that a sparse flash device holds in its file system, and gives back in small steps when a write of a shard log
// or of the journal finds the file system full. Reads depend on these writes. The space backs the last units of the
// device, which are allocated last, so it outlasts the process and takes nothing from the device's capacity.
class BackingReserve {
 public:
  BackingReserve(Device& device, const pb::DeviceSuperblock& superblock, UnitAllocator& allocator);

  // Takes the space from the file system, unless all of it is held.
  Task<void> restore_space();
  // Gives about `size` bytes to the file system. False if none are left.
  Task<bool> release_space(std::uint64_t size);
  bool is_low() const { return released_bytes_ > size_bytes_ / 2; }

 private:
  Device& device_;
  const pb::DeviceSuperblock& superblock_;
  UnitAllocator& allocator_;
  std::uint64_t size_bytes_;
  std::uint64_t offset_;
  std::uint64_t released_bytes_ = 0;
  bool is_complete_ = false;
  Semaphore mutex_{1};
};

}  // namespace paldera
