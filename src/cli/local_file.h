#pragma once

#include <sys/stat.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "base/result.h"
#include "cli/writer_watch.h"

// Blocking operations on local files, for worker threads.
namespace paldera {

// Always kIoError: the other codes and their exit statuses describe the store.
Error make_system_error(int error_number, std::string_view context);
// Returns 0 or the error number.
int write_fully(int descriptor, ByteSpan bytes);
int write_buffers(int descriptor, const BufferList& buffers);
// True on the mount outside staging datasets, where a closed file can be neither changed nor replaced.
bool is_write_once_directory(int directory);
// A file system such as NFS or the mount can report a failed write only here.
Status close_output(FileDescriptor descriptor, std::string_view name);

struct ContentSummary {
  std::uint64_t size = 0;
  Checksum checksum = 0;

  bool operator==(const ContentSummary&) const = default;
};

// Reads a file or a pipe once, from its current position to its end.
class LocalSourceFile {
 public:
  // `name` is for messages.
  static Result<std::shared_ptr<LocalSourceFile>> create(FileDescriptor descriptor, std::string name);
  // "-" is standard input.
  static Result<std::shared_ptr<LocalSourceFile>> open_path(const std::string& path);

  // Call it before the first read. A store through a shared mapping may leave the size and the times unchanged, so
  // unless the kernel rules out every writer, the last read_block() reads the file again.
  void detect_mapped_writes();

  const struct stat& get_status() const { return status_; }
  int get_descriptor() const { return descriptor_.get(); }
  bool is_at_end() const { return !descriptor_.is_open(); }
  // Returns the next few MiB. At the end it closes the file, and fails if a regular file changed since it was opened.
  Result<Buffer> read_block();
  // Skips the next block and returns its offset, if the file is regular and has a whole block left. Does not block.
  std::optional<std::uint64_t> reserve_block();
  // Thread-safe. These calls must end before the next read_block().
  Result<Buffer> read_reserved_block(std::uint64_t offset);
  Result<ContentSummary> summarize_content();

 private:
  struct ReadBlock {
    std::uint64_t offset;
    ContentSummary content;
  };

  Result<Checksum> read_range(std::uint64_t offset, std::uint64_t size, const Buffer& destination) const;
  void record_block(std::uint64_t offset, ContentSummary content);
  bool needs_second_read(const struct stat& current_status) const;
  Status compare_blocks(std::span<const ReadBlock> blocks) const;
  Status compare_all_blocks() const;
  Status check_unchanged() const;
  Error make_change_error() const;

  FileDescriptor descriptor_;
  std::string name_;
  struct stat status_{};
  std::uint64_t read_size_ = 0;
  bool records_blocks_ = false;
  bool does_change_time_suffice_ = false;  // To detect every writer.
  WriterWatch writer_watch_;
  std::mutex read_blocks_mutex_;
  std::vector<ReadBlock> read_blocks_;  // Only for the second read.
};

std::int64_t get_modification_unix_ns(const struct stat& status);

}  // namespace paldera
