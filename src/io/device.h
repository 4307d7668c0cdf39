#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "io/clock.h"

namespace paldera {

// Both own what they use, and may be called on any thread.
using BlockSource = std::function<Result<Buffer>(std::uint64_t offset, std::size_t size)>;
using BlockGenerator = std::function<Buffer()>;  // Returns an empty buffer at its end.

class IoLoops;

// Work on the result of a read. `inspect_buffer` owns what it uses, and may be called on any thread.
struct BlockInspector {
  IoLoops& io_loops;
  std::size_t work_bytes;  // That `inspect_buffer` may process, which can include those of other reads.
  LoopTag loop_tag;        // The I/O loop that uses the bytes next, if that is known.
  std::function<void(Buffer)> inspect_buffer;
};

struct DeviceRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// How a scheduler feeds a disk.
struct DiskLimits {
  std::uint32_t queue_depth = 2;              // A drive gets its next request before it has finished the current one.
  std::uint64_t max_copy_bytes = UINT64_MAX;  // Of one write_generated_blocks().
};

BufferList collect_blocks(const BlockGenerator& generate_blocks);

// A block device. Offsets, sizes and buffer addresses are multiples of kBlockSize. Concurrent operations complete in
// any order. An operation whose task is cancelled may still take effect.
class Device {
 public:
  virtual ~Device() = default;

  virtual std::uint64_t get_size_bytes() const = 0;
  virtual Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) = 0;
  // Reads, and on success calls `inspector` once, on an I/O loop if its work warrants one. A device whose reads run on
  // those loops does both with one message.
  virtual Task<Status> inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector);
  // Until a later sync_writes() succeeds, a crash may keep or drop each block independently. kFull if the file system
  // under a sparse file has no space; some of the blocks may have been written.
  virtual Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) = 0;
  // The two halves of a copy between devices that runs off the event loop, in pieces that stay in the cache. The source
  // serves any part of its range, which it reads either now or when it is called.
  virtual Task<Result<BlockSource>> open_blocks(std::uint64_t offset, std::size_t size);
  virtual Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                              BlockGenerator generate_blocks);
  virtual DiskLimits get_disk_limits() const { return {}; }
  // A device that limits the rate of write_generated_blocks() returns when the next `size` bytes may be queued.
  virtual std::optional<TimePoint> schedule_copy(std::uint64_t /*size*/) { return std::nullopt; }
  // Makes every write that completed before the call durable.
  virtual Task<Status> sync_writes() = 0;
  // Releases the backing space. The range then holds its old contents or zeros.
  virtual Task<Status> discard_blocks(std::uint64_t offset, std::uint64_t size) = 0;
  // Allocates the backing space, or returns kFull. The range keeps its contents.
  virtual Task<Status> reserve_blocks(std::uint64_t offset, std::uint64_t size) = 0;
  // Whether the file system under a sparse file is full or nearly so.
  virtual bool is_backing_full() const = 0;
  // The path of a block device may name another drive after a reboot.
  virtual bool is_block_device() const = 0;
  // Fails if the path no longer names the medium that was opened, or if the medium has shrunk.
  virtual Task<Status> check_medium() = 0;
};

using DeviceWrapper = std::function<std::shared_ptr<Device>(Clock& clock, std::shared_ptr<Device> device)>;

class DeviceProvider {
 public:
  virtual ~DeviceProvider() = default;
  // Opens an existing file or block device exclusively: kNotFound if it is absent, kConflict if it is in use.
  virtual Task<Result<std::unique_ptr<Device>>> open_device(std::string path) = 0;
};

}  // namespace paldera
