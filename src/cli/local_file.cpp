#include "cli/local_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>

#include "base/units.h"

namespace paldera {
namespace {

// Two full rows of the default code, so that the writer encodes the block without copying it.
constexpr std::uint64_t kReadBlockBytes = 5 * kMiB;

// Returns true if the failed call should be repeated. An inherited descriptor may be non-blocking.
bool wait_for_retry(int descriptor, short events) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd request{.fd = descriptor, .events = events};
  poll(&request, 1, -1);
  return true;
}

// A file system in memory changes no time when a mapping is first written.
bool records_mapped_writes(int descriptor) {
  struct statfs status{};
  return fstatfs(descriptor, &status) == 0 && status.f_type != TMPFS_MAGIC && status.f_type != RAMFS_MAGIC &&
         status.f_type != HUGETLBFS_MAGIC;
}

}  // namespace

Error make_system_error(int error_number, std::string_view context) {
  return make_error(ErrorCode::kIoError, "{}: {}", context, std::generic_category().message(error_number));
}

int write_fully(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor, bytes.data(), bytes.size());
    if (count < 0 && !wait_for_retry(descriptor, POLLOUT)) return errno;
    if (count > 0) bytes = bytes.subspan(count);
  }
  return 0;
}

int write_buffers(int descriptor, const BufferList& buffers) {
  for (const Buffer& buffer : buffers) {
    if (const int error_number = write_fully(descriptor, buffer)) return error_number;
  }
  return 0;
}

bool is_write_once_directory(int directory) {
  const FileDescriptor readable(openat(directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::string expected = "false";
  std::string text(expected.size(), '\0');
  return fgetxattr(readable.get(), "user.paldera.staged", text.data(), text.size()) > 0 && text == expected;
}

Status close_output(FileDescriptor descriptor, std::string_view name) {
  return close(descriptor.release()) == 0 ? Status{} : make_system_error(errno, name);
}

std::int64_t get_modification_unix_ns(const struct stat& status) {
  constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
  constexpr std::int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  return std::clamp<std::int64_t>(status.st_mtim.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         status.st_mtim.tv_nsec;
}

Result<std::shared_ptr<LocalSourceFile>> LocalSourceFile::create(FileDescriptor descriptor, std::string name) {
  auto source = std::make_shared<LocalSourceFile>();
  if (fstat(descriptor.get(), &source->status_) != 0) return make_system_error(errno, name);
  source->descriptor_ = std::move(descriptor);
  source->name_ = std::move(name);
  return source;
}

Result<std::shared_ptr<LocalSourceFile>> LocalSourceFile::open_path(const std::string& path) {
  const bool is_standard_input = path == "-";
  FileDescriptor descriptor(is_standard_input ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, path);
  return create(std::move(descriptor), is_standard_input ? "standard input" : path);
}

void LocalSourceFile::detect_mapped_writes() {
  if (!S_ISREG(status_.st_mode) || status_.st_size == 0) return;
  const int file = descriptor_.get();
  // A read lease is refused while the file is open or mapped for writing. Unlike SIGIO, SIGURG is ignored by default.
  needs_second_read_ = fcntl(file, F_SETSIG, SIGURG) != 0 || fcntl(file, F_SETLEASE, F_RDLCK) != 0;
  if (!needs_second_read_) fcntl(file, F_SETLEASE, F_UNLCK);
  needs_second_read_ |= !records_mapped_writes(file);
  records_blocks_ = true;
}

void LocalSourceFile::record_block(std::uint64_t offset, const Buffer& block) {
  if (!records_blocks_) return;
  const ReadBlock read_block{offset, {block.size(), compute_checksum(block)}};
  const std::lock_guard lock(read_blocks_mutex_);
  read_blocks_.push_back(read_block);
}

Result<Buffer> LocalSourceFile::read_block() {
  // One byte more than the expected rest, so that the same call sees the end of the file.
  const auto expected_size = static_cast<std::uint64_t>(status_.st_size);
  const bool is_size_known = S_ISREG(status_.st_mode) && read_size_ <= expected_size;
  const Buffer block =
      Buffer::allocate(is_size_known ? std::min(expected_size - read_size_ + 1, kReadBlockBytes) : kReadBlockBytes);
  const off_t offset = records_blocks_ ? lseek(descriptor_.get(), 0, SEEK_CUR) : 0;
  std::size_t filled_size = 0;
  while (filled_size < block.size() && !is_at_end()) {
    const ssize_t count = read(descriptor_.get(), block.data() + filled_size, block.size() - filled_size);
    if (count < 0 && !wait_for_retry(descriptor_.get(), POLLIN)) return make_system_error(errno, name_);
    if (count > 0) filled_size += count;
    if (count == 0 || filled_size == block.size()) record_block(offset, block.get_slice(0, filled_size));
    if (count == 0) {
      RETURN_IF_ERROR(check_unchanged());
      descriptor_ = {};
    }
  }
  read_size_ += filled_size;
  return block.get_slice(0, filled_size);
}

std::optional<std::uint64_t> LocalSourceFile::reserve_block() {
  if (!S_ISREG(status_.st_mode) || is_at_end()) return std::nullopt;
  constexpr auto kBlockLength = static_cast<off_t>(kReadBlockBytes);
  const off_t offset = lseek(descriptor_.get(), 0, SEEK_CUR);
  if (offset < 0 || status_.st_size - offset < kBlockLength || lseek(descriptor_.get(), kBlockLength, SEEK_CUR) < 0) {
    return std::nullopt;
  }
  read_size_ += kReadBlockBytes;
  return offset;
}

Result<Buffer> LocalSourceFile::read_reserved_block(std::uint64_t offset) {
  ASSIGN_OR_RETURN(Buffer block, read_range(offset, kReadBlockBytes));
  record_block(offset, block);
  return block;
}

Result<Buffer> LocalSourceFile::read_range(std::uint64_t offset, std::uint64_t size) const {
  Buffer block = Buffer::allocate(size);
  for (std::size_t filled_size = 0; filled_size < block.size();) {
    const ssize_t count = pread(descriptor_.get(), block.data() + filled_size, block.size() - filled_size,
                                static_cast<off_t>(offset + filled_size));
    if (count < 0 && !wait_for_retry(descriptor_.get(), POLLIN)) return make_system_error(errno, name_);
    if (count == 0) return make_change_error();
    if (count > 0) filled_size += count;
  }
  return block;
}

Result<ContentSummary> LocalSourceFile::summarize_content() {
  ContentSummary summary;
  while (!is_at_end()) {
    ASSIGN_OR_RETURN(const Buffer block, read_block());
    summary = {summary.size + block.size(), compute_checksum(block, summary.checksum)};
  }
  return summary;
}

Status LocalSourceFile::check_unchanged() const {
  if (!S_ISREG(status_.st_mode)) return {};
  struct stat current{};
  if (fstat(descriptor_.get(), &current) != 0) return make_system_error(errno, name_);
  // A writer can restore the modification time, but not the change time. A rename or a chmod changes that too.
  if (needs_second_read_ || current.st_ctim.tv_sec != status_.st_ctim.tv_sec ||
      current.st_ctim.tv_nsec != status_.st_ctim.tv_nsec) {
    for (const auto& [offset, content] : read_blocks_) {
      ASSIGN_OR_RETURN(const Buffer block, read_range(offset, content.size));
      if (compute_checksum(block) != content.checksum) return make_change_error();
    }
    if (fstat(descriptor_.get(), &current) != 0) return make_system_error(errno, name_);
  }
  if (current.st_size == status_.st_size && get_modification_unix_ns(current) == get_modification_unix_ns(status_)) {
    return {};
  }
  return make_change_error();
}

Error LocalSourceFile::make_change_error() const {
  return make_error(ErrorCode::kIoError, "{}: the file changed while it was being read", name_);
}

}  // namespace paldera
