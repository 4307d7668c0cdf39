#pragma once

#include <sys/stat.h>
#include <sys/uio.h>

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "base/result.h"

namespace paldera {

// The open, locked file or block device behind a Device. Operations in the kernel share it, so the lock lasts until the
// last of them has completed. Only the event loop calls the functions that are not const.
struct DeviceFile {
  // Blocks. Its errors are those of DeviceProvider::open_device().
  static Result<std::shared_ptr<DeviceFile>> open_path(const std::string& path);

  bool is_block_device() const { return S_ISBLK(status.st_mode); }
  Error make_system_error(std::string_view operation, int error_number) const;
  Status check_range(std::uint64_t offset, std::uint64_t size) const;
  // Once the file has shrunk, this fails even if the file grows again.
  Status check_size();
  Status check_write(std::uint64_t offset, std::uint64_t size);
  // Takes the result of fdatasync: 0 or a negated errno.
  Status check_sync(int result);

  std::string path;
  FileDescriptor descriptor;
  struct stat status{};
  std::uint64_t size_bytes = 0;
  Status size_status;
};

// The part of a read or write that has not been transferred yet.
class FileTransfer {
 public:
  FileTransfer(std::uint64_t offset, BufferList buffers, bool is_write);

  bool is_write() const { return is_write_; }
  std::uint64_t get_offset() const { return offset_; }
  const iovec* get_vectors() const { return &vectors_[vector_index_]; }
  // For the next system call. 0 at the end.
  int get_vector_count() const;
  // Takes the result of a system call: a size or a negated errno.
  Status record_result(const DeviceFile& file, ssize_t result);

 private:
  void advance_position(std::size_t size);

  std::uint64_t offset_;
  BufferList buffers_;
  bool is_write_;
  std::vector<iovec> vectors_;
  std::size_t vector_index_ = 0;
};

}  // namespace paldera
