#include "io/ring_device.h"

#include <fcntl.h>
#include <sys/vfs.h>

#include <algorithm>

#include "io/io_loops.h"

namespace paldera {
namespace {

// A file system counts as full below the smaller of these, which leaves room for the writes in progress.
constexpr std::uint64_t kMinBackingFreeBytes = 64 * kMiB;
constexpr std::uint64_t kMinBackingFreeDivisor = 32;

Task<Status> run_transfer(Loop& loop, std::shared_ptr<const DeviceFile> file, std::shared_ptr<FileTransfer> transfer) {
  CO_ASSIGN_OR_RETURN(FileDeviceRing* const ring, static_cast<EventLoop&>(loop).get_device_ring());
  while (transfer->get_vector_count() > 0) {
    const int result = co_await ring->run_operation([file, transfer](io_uring_sqe* entry) {
      (transfer->is_write() ? io_uring_prep_writev : io_uring_prep_readv)(
          entry, file->descriptor.get(), transfer->get_vectors(), transfer->get_vector_count(), transfer->get_offset());
    });
    CO_RETURN_IF_ERROR(transfer->record_result(*file, result));
  }
  co_return Status{};
}

Task<Result<Buffer>> read_range(std::shared_ptr<const DeviceFile> file, std::uint64_t offset, std::size_t size,
                                Loop& loop, LoopTag loop_tag) {
  Buffer buffer = Buffer::allocate(size);
  buffer.set_loop_tag(loop_tag);
  CO_RETURN_IF_ERROR(
      co_await run_transfer(loop, std::move(file), std::make_shared<FileTransfer>(offset, BufferList{buffer}, false)));
  co_return buffer;
}

Task<Status> inspect_range(std::shared_ptr<const DeviceFile> file, DeviceRange range,
                           std::function<void(Buffer)> inspect_buffer, Loop& loop, LoopTag loop_tag) {
  CO_ASSIGN_OR_RETURN(Buffer buffer, co_await read_range(std::move(file), range.offset, range.size, loop, loop_tag));
  inspect_buffer(std::move(buffer));
  co_return Status{};
}

class RingDevice final : public Device {
 public:
  RingDevice(EventLoop& loop, FileDeviceRing& ring, std::shared_ptr<DeviceFile> file)
      : loop_(loop), ring_(ring), file_(std::move(file)) {}

  std::uint64_t get_size_bytes() const override { return file_->size_bytes; }

  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override {
    CO_RETURN_IF_ERROR(file_->check_range(offset, size));
    co_return co_await get_io_loops().run_on_chosen_loop({size}, std::bind_front(read_range, file_, offset, size));
  }

  Task<Status> inspect_blocks(std::uint64_t offset, std::size_t size, BlockInspector inspector) override {
    CO_RETURN_IF_ERROR(file_->check_range(offset, size));
    co_return co_await inspector.io_loops.run_on_chosen_loop(
        {inspector.work_bytes, inspector.loop_tag},
        std::bind_front(inspect_range, file_, DeviceRange{offset, size}, std::move(inspector.inspect_buffer)));
  }

  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override {
    const IoWork work = describe_io_work(buffers);
    CO_RETURN_IF_ERROR(file_->check_write(offset, work.size_bytes));
    co_return co_await get_io_loops().run_on_chosen_loop(
        work, [file = file_, transfer = std::make_shared<FileTransfer>(offset, std::move(buffers), true)](
                  Loop& loop, LoopTag) { return run_transfer(loop, file, transfer); });
  }

  Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                      BlockGenerator generate_blocks) override {
    auto collect = [owned = std::move(generate_blocks)] { return collect_blocks(owned); };
    if (!get_io_loops().offloads_work(max_size)) {
      co_return co_await write_blocks(
          offset, co_await loop_.run_blocking(std::move(collect), EventLoop::WorkerPool::kDeviceCopies));
    }
    CO_RETURN_IF_ERROR(file_->check_write(offset, max_size));
    co_return co_await get_io_loops().run_on_chosen_loop(
        {max_size}, [file = file_, offset, owned = std::move(collect)](Loop& loop, LoopTag) {
          return run_transfer(loop, file, std::make_shared<FileTransfer>(offset, owned(), true));
        });
  }

  Task<Status> sync_writes() override {
    const int result = co_await ring_.run_operation([file = file_](io_uring_sqe* entry) {
      io_uring_prep_fsync(entry, file->descriptor.get(), IORING_FSYNC_DATASYNC);
    });
    co_return file_->check_sync(result);
  }

  Task<Status> discard_blocks(std::uint64_t offset, std::uint64_t size) override {
    return change_allocation(FALLOC_FL_PUNCH_HOLE, offset, size);
  }

  Task<Status> reserve_blocks(std::uint64_t offset, std::uint64_t size) override {
    return change_allocation(0, offset, size);
  }

  bool is_backing_full() const override {
    struct statfs status{};
    if (is_block_device() || fstatfs(file_->descriptor.get(), &status) != 0) return false;
    const auto block_size = static_cast<std::uint64_t>(status.f_frsize);
    return status.f_bavail * block_size <
           std::min(kMinBackingFreeBytes, status.f_blocks * block_size / kMinBackingFreeDivisor);
  }

  bool is_block_device() const override { return file_->is_block_device(); }

  Task<Status> check_medium() override {
    struct stat status{};
    if (stat(file_->path.c_str(), &status) != 0) co_return file_->make_system_error("stat", errno);
    if (status.st_dev != file_->status.st_dev || status.st_ino != file_->status.st_ino) {
      co_return make_error(ErrorCode::kIoError, "device {} was replaced", file_->path);
    }
    co_return file_->check_size();
  }

 private:
  IoLoops& get_io_loops() const { return loop_.get_runtime().io_loops; }

  Task<Status> change_allocation(int mode, std::uint64_t offset, std::uint64_t size) {
    CO_RETURN_IF_ERROR(file_->check_range(offset, size));
    // A block device has no backing space. A discard would write zeros, outside the disk's scheduler.
    if (is_block_device()) co_return Status{};
    const int result = co_await ring_.run_operation([file = file_, mode, offset, size](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, file->descriptor.get(), mode | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), 0);
      entry->addr = size;  // liburing 2.3 truncates the length argument to 32 bits.
    });
    if (result < 0 && result != -EOPNOTSUPP) co_return file_->make_system_error("fallocate", -result);
    co_return Status{};
  }

  EventLoop& loop_;
  FileDeviceRing& ring_;
  std::shared_ptr<DeviceFile> file_;
};

}  // namespace

std::unique_ptr<Device> create_ring_device(EventLoop& loop, FileDeviceRing& ring, std::shared_ptr<DeviceFile> file) {
  return std::make_unique<RingDevice>(loop, ring, std::move(file));
}

}  // namespace paldera
