#include "io/file_device.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>
#include <system_error>

#include "io/file_device_ring.h"
#include "io/huge_page_prefetcher.h"

namespace paldera {
namespace {

// Above the largest append, and below a slice of repair.
constexpr std::size_t kLargeWriteBytes = 512 * kKiB;
// A file system counts as full below the smaller of these, which leaves room for the writes in progress.
constexpr std::uint64_t kMinBackingFreeBytes = 64 * kMiB;
constexpr std::uint64_t kMinBackingFreeDivisor = 32;

// Operations in the kernel share it, so the lock on the file lasts until the last of them has completed.
struct OpenFile {
  std::string path;
  FileDescriptor descriptor;
  struct stat status{};
  std::uint64_t size_bytes = 0;
  bool is_in_memory = false;
};

Error make_system_error(std::string_view path, std::string_view operation, int error_number) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::kFull : ErrorCode::kIoError, "device {}: {} failed: {}", path, operation,
                    std::generic_category().message(error_number));
}

Error make_open_error(std::string_view path, int error_number) {
  if (error_number == ENOENT) return make_error(ErrorCode::kNotFound, "device {} does not exist", path);
  if (error_number == EBUSY || error_number == EWOULDBLOCK) {
    return make_error(ErrorCode::kConflict, "device {} is in use", path);
  }
  return make_system_error(path, "open", error_number);
}

Result<std::shared_ptr<OpenFile>> open_file(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_open_error(path, errno);
  const bool is_block_device = S_ISBLK(status.st_mode);
  if (!is_block_device && !S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "device {} is neither a regular file nor a block device", path);
  }
  // With O_EXCL the kernel refuses a block device that is mounted or otherwise claimed.
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC | (is_block_device ? O_EXCL : 0));
  if (descriptor < 0) return make_open_error(path, errno);
  auto file = std::make_shared<OpenFile>(path, FileDescriptor(descriptor));
  struct statfs file_system{};
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0 || fstat(descriptor, &file->status) != 0 ||
      fstatfs(descriptor, &file_system) != 0) {
    return make_open_error(path, errno);
  }
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size < 0) return make_open_error(path, errno);
  file->size_bytes = round_down(size, kBlockSize);
  file->is_in_memory = !is_block_device && file_system.f_type == TMPFS_MAGIC;
  // Both flags are optimizations. A file system that refuses O_DIRECT is used through the page cache.
  if (!file->is_in_memory) fcntl(descriptor, F_SETFL, O_DIRECT);
  fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NOATIME);
  return file;
}

// The part of a read or write that has not been transferred yet.
struct Transfer {
  Transfer(std::uint64_t first_offset, BufferList all_buffers) : offset(first_offset), buffers(std::move(all_buffers)) {
    vectors.reserve(buffers.size());
    for (const Buffer& buffer : buffers) {
      if (!buffer.empty()) vectors.push_back({buffer.data(), buffer.size()});
    }
  }

  const iovec* get_vectors() const { return &vectors[vector_index]; }
  int get_vector_count() const { return std::min<int>(IOV_MAX, static_cast<int>(vectors.size() - vector_index)); }
  void advance_position(std::size_t size) {
    offset += size;
    while (size > 0) {
      iovec& vector = vectors[vector_index];
      const std::size_t step = std::min(size, vector.iov_len);
      vector = {static_cast<std::uint8_t*>(vector.iov_base) + step, vector.iov_len - step};
      size -= step;
      if (vector.iov_len == 0) ++vector_index;
    }
  }

  // Takes the result of a system call: a size or a negated errno.
  Status record_result(const OpenFile& file, bool is_write, ssize_t result) {
    if (result == -EINTR || result == -EAGAIN) return {};
    if (result < 0) return make_system_error(file.path, is_write ? "write" : "read", static_cast<int>(-result));
    if (result == 0) return make_error(ErrorCode::kIoError, "device {} ends before offset={}", file.path, offset);
    advance_position(result);
    return {};
  }

  std::uint64_t offset;
  BufferList buffers;
  std::vector<iovec> vectors;
  std::size_t vector_index = 0;
};

Status run_blocking_transfer(const OpenFile& file, Transfer transfer, bool is_write) {
  while (transfer.get_vector_count() > 0) {
    const ssize_t result =
        (is_write ? pwritev : preadv)(file.descriptor.get(), transfer.get_vectors(), transfer.get_vector_count(),
                                      static_cast<off_t>(transfer.offset));
    RETURN_IF_ERROR(transfer.record_result(file, is_write, result < 0 ? -errno : result));
  }
  return {};
}

// Reads, writes and syncs of a file in memory (tmpfs) run on the calling thread: they never wait for a medium, and
// io_uring would hand each to a worker thread. Only a large write is worth that (journal/device-io.md).
class FileDevice final : public Device {
 public:
  FileDevice(EventLoop& loop, FileDeviceRing& ring, HugePagePrefetcher::WorkerThread& prefetch_thread,
             std::shared_ptr<OpenFile> file)
      : loop_(loop),
        ring_(ring),
        file_(std::move(file)),
        prefetcher_(std::make_shared<HugePagePrefetcher>(
            prefetch_thread, std::shared_ptr<const FileDescriptor>(file_, &file_->descriptor), file_->size_bytes)) {}

  std::uint64_t get_size_bytes() const override { return file_->size_bytes; }

  Task<Result<Buffer>> read_blocks(std::uint64_t offset, std::size_t size) override {
    CO_RETURN_IF_ERROR(check_range(offset, size));
    Buffer buffer = Buffer::allocate(size);
    CO_RETURN_IF_ERROR(co_await run_transfer({offset, {buffer}}, false));
    co_return buffer;
  }

  Task<Status> write_blocks(std::uint64_t offset, BufferList buffers) override {
    const std::uint64_t size = get_total_size(buffers);
    CO_RETURN_IF_ERROR(check_write(offset, size));
    if (file_->is_in_memory) prefetcher_->record_write(offset, size, std::chrono::steady_clock::now());
    co_return co_await run_transfer({offset, std::move(buffers)}, true);
  }

  Task<Result<BlockSource>> open_blocks(std::uint64_t offset, std::size_t size) override {
    if (!file_->is_in_memory) co_return co_await Device::open_blocks(offset, size);
    CO_RETURN_IF_ERROR(check_range(offset, size));
    // The source must not keep the file locked.
    co_return [weak_file = std::weak_ptr(file_)](std::uint64_t part_offset, std::size_t part_size) -> Result<Buffer> {
      const std::shared_ptr<OpenFile> file = weak_file.lock();
      if (!file) return Error{ErrorCode::kIoError, "the device was closed"};
      Buffer buffer = Buffer::allocate(part_size);
      RETURN_IF_ERROR(run_blocking_transfer(*file, {part_offset, {buffer}}, false));
      return buffer;
    };
  }

  Task<Status> write_generated_blocks(std::uint64_t offset, std::size_t max_size,
                                      BlockGenerator generate_blocks) override {
    constexpr auto kPool = EventLoop::WorkerPool::kDeviceCopies;
    if (!file_->is_in_memory) {
      const auto collect = [owned = std::move(generate_blocks)] { return collect_blocks(owned); };
      co_return co_await write_blocks(offset, co_await loop_.run_blocking(collect, kPool));
    }
    CO_RETURN_IF_ERROR(check_write(offset, max_size));
    // No huge pages: off the event loop, clearing them costs more than allocating small ones.
    const auto write_pieces = [file = file_, offset, owned = std::move(generate_blocks)]() -> Status {
      for (std::uint64_t position = offset;;) {
        const Buffer blocks = owned();
        if (blocks.empty()) return {};
        RETURN_IF_ERROR(run_blocking_transfer(*file, {position, {blocks}}, true));
        position += blocks.size();
      }
    };
    co_return co_await loop_.run_blocking(write_pieces, kPool);
  }

  Task<Status> sync_writes() override {
    int result = 0;
    if (file_->is_in_memory) {
      result = fdatasync(file_->descriptor.get()) == 0 ? 0 : -errno;
    } else {
      result = co_await ring_.run_operation([file = file_](io_uring_sqe* entry) {
        io_uring_prep_fsync(entry, file->descriptor.get(), IORING_FSYNC_DATASYNC);
      });
    }
    if (result < 0) co_return make_system_error(file_->path, "fdatasync", -result);
    // Detects a truncation between the size check of a write and the write itself.
    co_return check_size();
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

  bool is_block_device() const override { return S_ISBLK(file_->status.st_mode); }

  Task<Status> check_medium() override {
    struct stat status{};
    if (stat(file_->path.c_str(), &status) != 0) co_return make_system_error(file_->path, "stat", errno);
    if (status.st_dev != file_->status.st_dev || status.st_ino != file_->status.st_ino) {
      co_return make_error(ErrorCode::kIoError, "device {} was replaced", file_->path);
    }
    co_return check_size();
  }

 private:
  Task<Status> change_allocation(int mode, std::uint64_t offset, std::uint64_t size) {
    CO_RETURN_IF_ERROR(check_range(offset, size));
    // A block device has no backing space. A discard would write zeros, outside the disk's scheduler.
    if (is_block_device()) co_return Status{};
    const int result = co_await ring_.run_operation([file = file_, mode, offset, size](io_uring_sqe* entry) {
      io_uring_prep_fallocate(entry, file->descriptor.get(), mode | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), 0);
      entry->addr = size;  // liburing 2.3 truncates the length argument to 32 bits.
    });
    if (result < 0 && result != -EOPNOTSUPP) co_return make_system_error(file_->path, "fallocate", -result);
    co_return Status{};
  }

  Status check_range(std::uint64_t offset, std::uint64_t size) const {
    if (offset <= file_->size_bytes && size <= file_->size_bytes - offset) return {};
    return make_error(ErrorCode::kIoError, "device {}: offset={} size={} exceeds size_bytes={}", file_->path, offset,
                      size, file_->size_bytes);
  }

  // Once the file has shrunk, the device stays failed even if the file grows again.
  Status check_size() {
    if (!size_status_.is_ok()) return size_status_;
    const off_t size = lseek(file_->descriptor.get(), 0, SEEK_END);
    if (size < 0) return make_system_error(file_->path, "lseek", errno);
    if (static_cast<std::uint64_t>(size) < file_->size_bytes) {
      size_status_ = make_error(ErrorCode::kIoError, "device {} was truncated from {} to {} bytes", file_->path,
                                file_->size_bytes, size);
    }
    return size_status_;
  }

  Status check_write(std::uint64_t offset, std::uint64_t size) {
    RETURN_IF_ERROR(check_range(offset, size));
    return check_size();
  }

  Task<Status> run_transfer(Transfer whole_transfer, bool is_write) {
    if (file_->is_in_memory && (!is_write || get_total_size(whole_transfer.buffers) < kLargeWriteBytes)) {
      co_return run_blocking_transfer(*file_, std::move(whole_transfer), is_write);
    }
    const auto transfer = std::make_shared<Transfer>(std::move(whole_transfer));
    while (transfer->get_vector_count() > 0) {
      const int result = co_await ring_.run_operation([file = file_, transfer, is_write](io_uring_sqe* entry) {
        (is_write ? io_uring_prep_writev : io_uring_prep_readv)(entry, file->descriptor.get(), transfer->get_vectors(),
                                                                transfer->get_vector_count(), transfer->offset);
      });
      CO_RETURN_IF_ERROR(transfer->record_result(*file_, is_write, result));
    }
    co_return Status{};
  }

  EventLoop& loop_;
  FileDeviceRing& ring_;
  std::shared_ptr<OpenFile> file_;
  std::shared_ptr<HugePagePrefetcher> prefetcher_;
  Status size_status_;
};

class FileDeviceProvider final : public DeviceProvider {
 public:
  FileDeviceProvider(EventLoop& loop, std::shared_ptr<FileDeviceRing> ring) : loop_(loop), ring_(std::move(ring)) {}

  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override {
    CO_ASSIGN_OR_RETURN(auto file, co_await loop_.run_blocking([path] { return open_file(path); }));
    co_return std::make_unique<FileDevice>(loop_, *ring_, prefetch_thread_, std::move(file));
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<FileDeviceRing> ring_;
  HugePagePrefetcher::WorkerThread prefetch_thread_;
};

}  // namespace

Result<std::unique_ptr<DeviceProvider>> create_file_device_provider(EventLoop& loop) {
  ASSIGN_OR_RETURN(auto ring, FileDeviceRing::create(loop.get_io_context()));
  return std::make_unique<FileDeviceProvider>(loop, std::move(ring));
}

}  // namespace paldera
