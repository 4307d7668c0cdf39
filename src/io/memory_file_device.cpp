#include "io/memory_file_device.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "io/forwarding_device.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

// Without I/O loops, a write of this size is worth a worker thread. It is above the largest append, and below a slice
// of repair.
constexpr std::size_t kLargeWriteBytes = 512 * kKiB;

Status run_blocking_transfer(const DeviceFile& file, FileTransfer transfer) {
  while (transfer.get_vector_count() > 0) {
    const ssize_t result = (transfer.is_write() ? pwritev : preadv)(file.descriptor.get(), transfer.get_vectors(),
                                                                    transfer.get_vector_count(),
                                                                    static_cast<off_t>(transfer.get_offset()));
    RETURN_IF_ERROR(transfer.record_result(file, result < 0 ? -errno : result));
  }
  return {};
}

Result<Buffer> read_range(const DeviceFile& file, std::uint64_t offset, std::size_t size, LoopTag loop_tag) {
  RETURN_IF_ERROR(file.check_range(offset, size));
  Buffer buffer = Buffer::allocate(size);
  buffer.set_loop_tag(loop_tag);
  RETURN_IF_ERROR(run_blocking_transfer(file, {offset, {buffer}, false}));
  return buffer;
}

class MemoryFileDevice final : public ForwardingDevice {
 public:
  MemoryFileDevice(EventLoop& loop, FileDeviceRing& ring, HugePagePrefetcher::WorkerThread& prefetch_thread,
                   const std::shared_ptr<DeviceFile>& file)
      : ForwardingDevice(create_ring_device(loop, ring, file)),
        loop_(loop),
        file_(file),
        prefetcher_(std::make_shared<HugePagePrefetcher>(
            prefetch_thread, std::shared_ptr<const FileDescriptor>(file, &file->descriptor), file->size_bytes)) {}

  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override {
    return loop_.get_runtime().io_loops.run_on_chosen_loop(
        {size},
        [file = file_, offset, size](Loop&, LoopTag loop_tag) { return read_range(*file, offset, size, loop_tag); });
  }

  Task<Status> inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) override {
    return inspector.io_loops.run_on_chosen_loop(
        {inspector.work_bytes, inspector.loop_tag},
        [file = file_, offset, size, inspect = std::move(inspector.inspect_buffer)](Loop&, LoopTag loop_tag) -> Status {
          ASSIGN_OR_RETURN(Buffer buffer, read_range(*file, offset, size, loop_tag));
          inspect(std::move(buffer));
          return {};
        });
  }

  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override {
    const std::uint64_t size = get_total_size(buffers);
    CO_RETURN_IF_ERROR(file_->check_write(offset, size));
    prefetcher_->record_write(offset, size, std::chrono::steady_clock::now());
    IoLoops& io_loops = loop_.get_runtime().io_loops;
    if (size >= kLargeWriteBytes && !io_loops.offloads_work(size))
      co_return co_await get_device().write_blocks(offset, std::move(buffers));
    const IoWork work = describe_io_work(buffers);
    co_return co_await io_loops.run_function(work, [file = file_, offset, owned = std::move(buffers)]() mutable {
      return run_blocking_transfer(*file, {offset, std::move(owned), true});
    });
  }

  Task<Result<BlockSource>> open_blocks(std::uint64_t offset, std::size_t size) override {
    CO_RETURN_IF_ERROR(file_->check_range(offset, size));
    // The source must not keep the file locked.
    co_return [weak_file = std::weak_ptr(file_)](std::uint64_t part_offset, std::size_t part_size) -> Result<Buffer> {
      const std::shared_ptr<DeviceFile> file = weak_file.lock();
      if (!file) return Error{ErrorCode::kIoError, "the device was closed"};
      return read_range(*file, part_offset, part_size, kNoLoopTag);
    };
  }

  Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                      BlockGenerator generate_blocks) override {
    CO_RETURN_IF_ERROR(file_->check_write(offset, max_size));
    // No huge pages: off the event loop, clearing them costs more than allocating small ones.
    const auto write_pieces = [file = file_, offset, owned = std::move(generate_blocks)]() -> Status {
      for (std::uint64_t position = offset;;) {
        const Buffer blocks = owned();
        if (blocks.empty()) return {};
        RETURN_IF_ERROR(run_blocking_transfer(*file, {position, {blocks}, true}));
        position += blocks.size();
      }
    };
    co_return co_await loop_.run_blocking(write_pieces, EventLoop::WorkerPool::kDeviceCopies);
  }

  Task<Status> sync_writes() override {
    co_return file_->check_sync(fdatasync(file_->descriptor.get()) == 0 ? 0 : -errno);
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<DeviceFile> file_;
  std::shared_ptr<HugePagePrefetcher> prefetcher_;
};

}  // namespace

bool is_memory_file(const DeviceFile& file) {
  struct statfs file_system{};
  return !file.is_block_device() && fstatfs(file.descriptor.get(), &file_system) == 0 &&
         file_system.f_type == TMPFS_MAGIC;
}

std::unique_ptr<Device> create_memory_file_device(EventLoop& loop, FileDeviceRing& ring,
                                                  HugePagePrefetcher::WorkerThread& prefetch_thread,
                                                  const std::shared_ptr<DeviceFile>& file) {
  return std::make_unique<MemoryFileDevice>(loop, ring, prefetch_thread, file);
}

}  // namespace paldera
