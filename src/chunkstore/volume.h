#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/semaphore.h"
#include "chunkstore/backing_reserve.h"
#include "chunkstore/device_journal.h"
#include "chunkstore/disk_queue.h"
#include "chunkstore/monitored_device.h"

namespace paldera {

struct ReadOptions {
  IoPriority priority;
  bool needs_checksum = false;
  LoopTag loop_tag = kNoLoopTag;  // The I/O loop that will send the bytes.
};

// One attachment of a formatted device: its space, its journal and its group commit. A volume that has failed never
// works again; a device that returns becomes a new volume.
class Volume {
 public:
  // Maintained by the ChunkTable.
  struct Usage {
    std::uint64_t cached_bytes = 0;
    // Drained chunks on flash, oldest first: those that the peer site has yet to read, and the others.
    std::map<std::uint64_t, ChunkId> unreplicated_chunks;
    std::map<std::uint64_t, ChunkId> cached_chunks;
    std::uint32_t open_chunk_count = 0;
    std::uint64_t draining_bytes = 0;  // Maintained by the Drainer.
  };

  Volume(Runtime runtime, std::shared_ptr<MonitoredDevice> device, pb::DeviceSuperblock superblock,
         const DeviceWrapper& wrap_disk = {});

  // Returns the recorded copies, oldest first, with their units allocated. The caller registers each of them and then
  // calls start_journal().
  Task<Result<std::vector<CopyMetadata>>> load_inventory();
  Task<Status> start_journal();

  IoLoops& get_io_loops() const { return io_loops_; }
  DeviceId get_device_id() const { return DeviceId{superblock_.device_id()}; }
  bool is_flash() const { return superblock_.tier() == pb::TIER_FLASH; }
  const Status& get_status() const { return device_->get_status(); }
  bool is_slow() const { return device_->is_slow(); }
  // An evacuating volume gets no new copies.
  bool is_evacuating() const { return is_evacuating_; }
  void set_evacuating(bool is_evacuating) { is_evacuating_ = is_evacuating; }
  std::uint64_t get_unit_size() const { return superblock_.unit_size(); }
  std::uint64_t get_total_bytes() const { return superblock_.unit_count() * get_unit_size(); }
  std::uint64_t get_free_bytes() const { return allocator_.get_free_count() * get_unit_size(); }
  // Excludes the cache. While the backing file system is full, free space counts as used, except a part of a flash
  // volume that is so small that only shard logs may allocate it.
  std::uint64_t get_used_bytes() const;
  // The part of get_used_bytes() that running drains have allocated. Their chunks still count as undrained.
  std::uint64_t get_draining_bytes() const { return is_backing_full() ? 0 : usage_.draining_bytes; }
  bool is_backing_full() const { return device_->is_backing_full(); }
  bool is_backing_reserve_low() const { return backing_reserve_.is_low(); }
  // The journal can hold as many copies as the device has units.
  std::uint64_t get_free_copy_count() const {
    return superblock_.unit_count() - std::min<std::uint64_t>(superblock_.unit_count(), copies_.size());
  }
  // Excludes the cache.
  std::uint64_t get_chunk_count() const {
    return copies_.size() - usage_.cached_chunks.size() - usage_.unreplicated_chunks.size();
  }
  Usage& get_usage() { return usage_; }
  std::uint64_t get_drain_slice_bytes() const {
    return std::min(transfer_device_->get_disk_limits().max_copy_bytes, kDiskSliceBytes);
  }
  DeviceStatistics get_statistics() const;
  // By nonce.
  const std::map<std::uint64_t, const CopyMetadata*>& get_copies() const { return copies_; }

  // Journal changes, which the next commit_writes() makes durable. Only registered copies are in the journal.
  void register_copy(const CopyMetadata& copy);
  void record_state(const CopyMetadata& copy);
  void record_deletion(const CopyMetadata& copy);
  // Grows `copy` to at least `size` bytes, or returns kFull.
  Status allocate_space(CopyMetadata& copy, std::uint64_t size);
  // Call it when nothing reads or writes `copy` any more.
  void release_copy(const CopyMetadata& copy);

  // Positions and sizes are multiples of kBlockSize within the space of `copy`. All transfers of one call are queued
  // together, so that a disk serves them without a seek in between.
  // Returns what `decode` makes of the blocks, which are one buffer for each transfer. It owns what it uses, and runs
  // on the loop that completes the last transfer.
  template <typename Function, typename T = std::invoke_result_t<Function&, BufferList>>
  Task<Result<T>> read_range(const CopyMetadata& copy, DeviceRange positions, ReadOptions options, Function decode) {
    const auto output = std::make_shared<std::optional<T>>();
    CO_RETURN_IF_ERROR(co_await inspect_range(
        copy, positions, options,
        [output, owned = std::move(decode)](BufferList blocks) { output->emplace(owned(std::move(blocks))); }));
    co_return std::move(**output);
  }
  Task<Status> write_range(const CopyMetadata& copy, std::uint64_t position, BufferList buffers,
                           std::uint64_t chunk_bytes, IoPriority priority);
  using RangeSource = std::function<Result<BufferList>(std::uint64_t position, std::size_t size)>;
  // As Device::open_blocks() and write_generated_blocks(), with positions for offsets. `create_generator` is called for
  // each part of the range that becomes one transfer.
  Task<Result<RangeSource>> open_flash_range(const CopyMetadata& copy, std::uint64_t position, std::uint64_t size);
  Task<Status> write_generated_range(
      const CopyMetadata& copy, std::uint64_t position, std::uint64_t size,
      const std::function<BlockGenerator(std::uint64_t, std::uint64_t)>& create_generator, std::uint64_t chunk_bytes,
      IoPriority priority);
  // Bounds the memory of the flash reads in progress. On a disk the queue does that.
  Semaphore& get_read_memory() { return read_memory_; }
  // Makes the completed writes and the journal changes durable. Concurrent calls share one sync. After kFull the
  // volume still works, and a later commit includes the changes.
  Task<Status> commit_writes();
  bool has_uncommitted_deletion() const { return finished_commit_ < deletion_commit_; }

  // Fails the volume if its medium is dead, truncated, replaced, overwritten or rolled back.
  Task<Status> check_health();
  // The next check_health() writes it to the superblock.
  void set_site_id(std::uint64_t site_id) { superblock_.set_site_id(site_id); }
  // Call it periodically. Once the backing file system has space, restores the reserve and repeats a failed commit.
  Task<void> check_backing_space();
  // Rewrites the journal from memory if any of its blocks is damaged.
  Task<void> scrub_journal();

 private:
  std::uint64_t get_allocated_bytes() const { return get_total_bytes() - get_free_bytes() - usage_.cached_bytes; }
  // The device ranges of a range of positions. On a disk each is at most one slice.
  std::vector<DeviceRange> map_range(const CopyMetadata& copy, std::uint64_t position, std::uint64_t size) const;
  bool claim_extents(const CopyMetadata& copy);
  Task<Status> inspect_range(const CopyMetadata& copy, DeviceRange positions, ReadOptions options,
                             std::function<void(BufferList)> inspect_blocks);
  Task<Status> write_log_blocks(DeviceRange range, BufferList buffers);
  Task<Status> schedule_writes(const std::vector<DeviceRange>& ranges,
                               const std::function<Task<Status>(DeviceRange)>& create_write, std::uint64_t chunk_bytes,
                               IoPriority priority);
  Task<Status> schedule_transfer(IoPriority priority, Task<Status> transfer, std::optional<TimePoint> ready_time = {});
  Task<Status> write_journal_and_sync();
  Task<void> run_commits();
  Task<void> run_discards();

  IoLoops& io_loops_;
  std::shared_ptr<MonitoredDevice> device_;
  pb::DeviceSuperblock superblock_;
  Semaphore superblock_mutex_{1};
  std::shared_ptr<Device> transfer_device_;  // For chunk bytes: device_, or a wrapper of it.
  UnitAllocator allocator_;
  BackingReserve backing_reserve_;
  bool was_backing_full_ = false;
  DeviceJournal journal_;
  DiskQueue queue_;
  Semaphore read_memory_{32 * kMiB};
  Usage usage_;
  DeviceStatistics statistics_;
  bool is_evacuating_ = false;

  std::map<std::uint64_t, const CopyMetadata*> copies_;
  std::vector<JournalRecord> pending_records_;
  bool needs_snapshot_ = true;
  Semaphore journal_mutex_{1};

  std::uint64_t requested_commit_ = 0;
  std::uint64_t started_commit_ = 0;
  std::uint64_t finished_commit_ = 0;
  std::uint64_t deletion_commit_ = 0;  // The commit that makes the latest deletion durable.
  Status commit_status_;               // Of the last commit.
  Condition commit_requested_;
  Condition commit_finished_;
  AsyncQueue<UnitRange> pending_discards_;
  TaskGroup tasks_;
};

using VolumePointer = std::shared_ptr<Volume>;

}  // namespace paldera
