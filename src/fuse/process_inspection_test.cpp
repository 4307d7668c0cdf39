#include "fuse/process_inspection.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace paldera::mount {
namespace {

Reference find_read_only_mapping(int open_flags) {
  const FileDescriptor file(memfd_create("mapped", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  const FileDescriptor mapped_file(open(path.c_str(), open_flags | O_CLOEXEC));
  void* const address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, mapped_file.get(), 0);
  EXPECT_NE(address, MAP_FAILED);
  const Reference reference =
      find_shared_mapping(getpid(), read_file_identity(AT_FDCWD, path.c_str()).value_or(FileIdentity{}));
  munmap(address, 1);
  return reference;
}

TEST(ProcessInspectionTest, CountsReadOnlyMappingOnlyIfItCanBecomeWritable) {
  EXPECT_EQ(find_read_only_mapping(O_RDONLY), Reference::kAbsent);
  EXPECT_EQ(find_read_only_mapping(O_RDWR), Reference::kPresent);
}

}  // namespace
}  // namespace paldera::mount
