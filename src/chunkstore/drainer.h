#pragma once

#include <set>

#include "chunkstore/device_set.h"
#include "chunkstore/disk_copy.h"
#include "chunkstore/drain_pacer.h"
#include "chunkstore/flash_copy.h"
#include "chunkstore/space_policy.h"

namespace paldera {

// Copies sealed data chunks from flash to the disks, oldest first. Every disk drains one chunk at a time.
class Drainer {
 public:
  Drainer(Runtime runtime, const DeviceSet& devices, ChunkTable& table, const SpacePolicy& space);

  void record_ingest(std::uint64_t size_bytes) { pacer_.record_ingest(size_bytes, runtime_.clock.get_time()); }

 private:
  // The emptiest idle disk with space for `length` bytes, or null.
  VolumePointer choose_disk(std::uint64_t length) const;
  bool is_flash_below(double level) const;
  Task<void> pace_slice(std::uint64_t size_bytes);
  // Lets requests go first while the event loop is busy and flash has ample free space.
  Task<void> yield_to_requests();
  Task<Status> copy_slice(FlashCopy& origin, DiskCopy& destination, std::uint64_t offset, std::uint64_t size);
  Task<Status> copy_data(std::shared_ptr<FlashCopy> origin, DiskCopy& destination, std::uint64_t length);
  Task<Status> replace_damaged_copies(Chunk& chunk, CopyPointer copy);
  Task<Status> drain_chunk(ChunkId chunk_id, VolumePointer disk);
  bool start_drain();
  Task<void> run_dispatcher();

  Runtime runtime_;
  const DeviceSet& devices_;
  ChunkTable& table_;
  const SpacePolicy& space_;
  std::set<DeviceId> busy_disks_;
  DrainPacer pacer_;
  Semaphore pacing_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace paldera
