#include "cli/local_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <system_error>

#include "base/timespec.h"
#include "base/units.h"

namespace paldera {
namespace {

// Two full rows of the default code, so that the writer encodes the block without copying it.
constexpr std::uint64_t kReadBlockBytes = 5 * kMiB;
// A piece is still in the cache when it is checksummed.
constexpr std::uint64_t kReadPieceBytes = 256 * kKiB;
// A smaller file is read again in less time than a WriterWatch takes to end, or than threads save.
constexpr std::uint64_t kLargeFileBytes = 32 * kMiB;
constexpr std::size_t kSecondReadThreadCount = 4;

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

std::int64_t get_modification_unix_ns(const struct stat& status) { return from_timespec(status.st_mtim); }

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
  if (records_mapped_writes(file)) {
    does_change_time_suffice_ = has_no_writer(file);
  } else if (std::cmp_greater_equal(status_.st_size, kLargeFileBytes)) {
    writer_watch_ = WriterWatch(file);
  }
  records_blocks_ = true;
}

void LocalSourceFile::record_block(std::uint64_t offset, ContentSummary content) {
  const std::lock_guard lock(read_blocks_mutex_);
  read_blocks_.push_back({offset, content});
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
    if (records_blocks_ && (count == 0 || filled_size == block.size())) {
      record_block(offset, {filled_size, compute_checksum(block.get_slice(0, filled_size))});
    }
    if (count == 0) {
      RETURN_IF_ERROR(check_unchanged());
      writer_watch_ = {};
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
  Buffer block = Buffer::allocate(kReadBlockBytes);
  ASSIGN_OR_RETURN(const Checksum checksum, read_range(offset, block.size(), block));
  if (records_blocks_) record_block(offset, {block.size(), checksum});
  return block;
}

// A `destination` of less than `size` bytes is reused as a ring.
Result<Checksum> LocalSourceFile::read_range(std::uint64_t offset, std::uint64_t size,
                                             const Buffer& destination) const {
  Checksum checksum = 0;
  for (std::uint64_t position = 0; position < size;) {
    const std::size_t piece_offset = position % destination.size();
    std::uint8_t* const piece = destination.data() + piece_offset;
    const std::size_t piece_size = std::min({size - position, destination.size() - piece_offset, kReadPieceBytes});
    const ssize_t count = pread(descriptor_.get(), piece, piece_size, static_cast<off_t>(offset + position));
    if (count < 0 && !wait_for_retry(descriptor_.get(), POLLIN)) return make_system_error(errno, name_);
    if (count == 0) return make_change_error();
    if (count < 0) continue;
    checksum = compute_checksum({piece, static_cast<std::size_t>(count)}, checksum);
    position += count;
  }
  return checksum;
}

Result<ContentSummary> LocalSourceFile::summarize_content() {
  ContentSummary summary;
  while (!is_at_end()) {
    ASSIGN_OR_RETURN(const Buffer block, read_block());
    summary = {summary.size + block.size(), compute_checksum(block, summary.checksum)};
  }
  return summary;
}

bool LocalSourceFile::needs_second_read(const struct stat& current_status) const {
  // A writer can restore the modification time, but not the change time. A rename or a chmod changes that too.
  return current_status.st_ctim.tv_sec != status_.st_ctim.tv_sec ||
         current_status.st_ctim.tv_nsec != status_.st_ctim.tv_nsec ||
         !(does_change_time_suffice_ || writer_watch_.has_had_no_writer());
}

Status LocalSourceFile::compare_blocks(std::span<const ReadBlock> blocks) const {
  for (const auto& [offset, content] : blocks) {
    const Buffer piece = Buffer::allocate(std::min(content.size, kReadPieceBytes));
    ASSIGN_OR_RETURN(const Checksum checksum, read_range(offset, content.size, piece));
    if (checksum != content.checksum) return make_change_error();
  }
  return {};
}

Status LocalSourceFile::compare_all_blocks() const {
  if (read_size_ < kLargeFileBytes) return compare_blocks(read_blocks_);
  const std::size_t part_size = divide_rounding_up(read_blocks_.size(), kSecondReadThreadCount);
  std::vector<std::future<Status>> parts;
  for (std::size_t index = 0; index < read_blocks_.size(); index += part_size) {
    const auto blocks = std::span(read_blocks_).subspan(index, std::min(part_size, read_blocks_.size() - index));
    // If no thread can be started, get() runs the function.
    parts.push_back(
        std::async(std::launch::async | std::launch::deferred, [=, this] { return compare_blocks(blocks); }));
  }
  for (std::future<Status>& part : parts) RETURN_IF_ERROR(part.get());
  return {};
}

Status LocalSourceFile::check_unchanged() const {
  if (!S_ISREG(status_.st_mode)) return {};
  struct stat current{};
  if (fstat(descriptor_.get(), &current) != 0) return make_system_error(errno, name_);
  if (needs_second_read(current)) {
    RETURN_IF_ERROR(compare_all_blocks());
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
