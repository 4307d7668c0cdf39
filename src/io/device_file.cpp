#include "io/device_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <system_error>

#include "base/units.h"

namespace paldera {
namespace {

Error make_open_error(const DeviceFile& file, int error_number) {
  if (error_number == ENOENT) return make_error(ErrorCode::kNotFound, "device {} does not exist", file.path);
  if (error_number == EBUSY || error_number == EWOULDBLOCK) {
    return make_error(ErrorCode::kConflict, "device {} is in use", file.path);
  }
  return file.make_system_error("open", error_number);
}

}  // namespace

Result<std::shared_ptr<DeviceFile>> DeviceFile::open_path(const std::string& path) {
  auto file = std::make_shared<DeviceFile>(path);
  if (stat(path.c_str(), &file->status) != 0) return make_open_error(*file, errno);
  if (!file->is_block_device() && !S_ISREG(file->status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "device {} is neither a regular file nor a block device", path);
  }
  // With O_EXCL the kernel refuses a block device that is mounted or otherwise claimed.
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC | (file->is_block_device() ? O_EXCL : 0));
  if (descriptor < 0) return make_open_error(*file, errno);
  file->descriptor = FileDescriptor(descriptor);
  if (flock(descriptor, LOCK_EX | LOCK_NB) != 0 || fstat(descriptor, &file->status) != 0) {
    return make_open_error(*file, errno);
  }
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size < 0) return make_open_error(*file, errno);
  file->size_bytes = round_down(size, kBlockSize);
  // An optimization that only the file's owner may use.
  fcntl(descriptor, F_SETFL, O_NOATIME);
  return file;
}

Error DeviceFile::make_system_error(std::string_view operation, int error_number) const {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::kFull : ErrorCode::kIoError, "device {}: {} failed: {}", path, operation,
                    std::generic_category().message(error_number));
}

Status DeviceFile::check_range(std::uint64_t offset, std::uint64_t size) const {
  if (offset <= size_bytes && size <= size_bytes - offset) return {};
  return make_error(ErrorCode::kIoError, "device {}: offset={} size={} exceeds size_bytes={}", path, offset, size,
                    size_bytes);
}

Status DeviceFile::check_size() {
  if (!size_status.is_ok()) return size_status;
  const off_t size = lseek(descriptor.get(), 0, SEEK_END);
  if (size < 0) return make_system_error("lseek", errno);
  if (static_cast<std::uint64_t>(size) < size_bytes) {
    size_status =
        make_error(ErrorCode::kIoError, "device {} was truncated from {} to {} bytes", path, size_bytes, size);
  }
  return size_status;
}

Status DeviceFile::check_write(std::uint64_t offset, std::uint64_t size) {
  RETURN_IF_ERROR(check_range(offset, size));
  return check_size();
}

Status DeviceFile::check_sync(int result) {
  if (result < 0) return make_system_error("fdatasync", -result);
  // Detects a truncation between the size check of a write and the write itself.
  return check_size();
}

FileTransfer::FileTransfer(std::uint64_t offset, BufferList buffers, bool is_write)
    : offset_(offset), buffers_(std::move(buffers)), is_write_(is_write) {
  vectors_.reserve(buffers_.size());
  for (const Buffer& buffer : buffers_) {
    if (!buffer.empty()) vectors_.push_back({buffer.data(), buffer.size()});
  }
}

int FileTransfer::get_vector_count() const {
  return std::min<int>(IOV_MAX, static_cast<int>(vectors_.size() - vector_index_));
}

void FileTransfer::advance_position(std::size_t size) {
  offset_ += size;
  while (size > 0) {
    iovec& vector = vectors_[vector_index_];
    const std::size_t step = std::min(size, vector.iov_len);
    vector = {static_cast<std::uint8_t*>(vector.iov_base) + step, vector.iov_len - step};
    size -= step;
    if (vector.iov_len == 0) ++vector_index_;
  }
}

Status FileTransfer::record_result(const DeviceFile& file, ssize_t result) {
  if (result == -EINTR || result == -EAGAIN) return {};
  if (result < 0) return file.make_system_error(is_write_ ? "write" : "read", static_cast<int>(-result));
  if (result == 0) return make_error(ErrorCode::kIoError, "device {} ends before offset={}", file.path, offset_);
  advance_position(result);
  return {};
}

}  // namespace paldera
