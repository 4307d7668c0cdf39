// Usage: faulty_file PATH unreadable|unwritable OFFSET
// Covers the file PATH with a FUSE mount that has the same contents and one bad sector, until it gets SIGTERM. Writing
// an unreadable sector repairs it, as on a drive, and prints "rewritten".
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <iostream>
#include <string>

namespace {

struct FaultyFile {
  int descriptor;
  off_t sector_offset;
  std::atomic<bool> is_unreadable;
  bool is_unwritable;

  bool covers_sector(off_t offset, std::size_t size) const {
    return offset <= sector_offset && sector_offset < offset + static_cast<off_t>(size);
  }
};

FaultyFile& get_file() { return *static_cast<FaultyFile*>(fuse_get_context()->private_data); }

int convert_result(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

int get_attributes(const char* /*path*/, struct stat* status, fuse_file_info* /*info*/) {
  return convert_result(fstat(get_file().descriptor, status));
}

int open_file(const char* /*path*/, fuse_file_info* info) {
  info->direct_io = 1;
  return 0;
}

int read_bytes(const char* /*path*/, char* bytes, std::size_t size, off_t offset, fuse_file_info* /*info*/) {
  const FaultyFile& file = get_file();
  if (file.is_unreadable && file.covers_sector(offset, size)) return -EIO;
  return convert_result(pread(file.descriptor, bytes, size, offset));
}

int write_bytes(const char* /*path*/, const char* bytes, std::size_t size, off_t offset, fuse_file_info* /*info*/) {
  FaultyFile& file = get_file();
  if (file.covers_sector(offset, size)) {
    if (file.is_unwritable) return -EIO;
    if (file.is_unreadable.exchange(false)) std::cout << "rewritten\n" << std::flush;
  }
  return convert_result(pwrite(file.descriptor, bytes, size, offset));
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::string fault = argument_count == 4 ? arguments[2] : "";
  const int descriptor = fault.empty() ? -1 : open(arguments[1], O_RDWR);
  if (descriptor < 0 || (fault != "unreadable" && fault != "unwritable")) {
    std::cerr << "usage: faulty_file EXISTING_PATH unreadable|unwritable OFFSET\n";
    return 2;
  }
  FaultyFile file{descriptor, std::stol(arguments[3]), fault == "unreadable", fault == "unwritable"};
  fuse_operations operations{};
  operations.getattr = get_attributes;
  operations.open = open_file;
  operations.read = read_bytes;
  operations.write = write_bytes;
  std::string foreground_option = "-f";
  std::array fuse_arguments{arguments[0], foreground_option.data(), arguments[1]};
  return fuse_main(static_cast<int>(fuse_arguments.size()), fuse_arguments.data(), &operations, &file);
}
