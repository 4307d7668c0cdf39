#pragma once

#include <mutex>
#include <span>

#include "fuse/request.h"
#include "fuse/worker.h"

namespace paldera::mount {

// Decides which blocks of one open file to fetch ahead of its reads.
class ReadAheadWindow {
 public:
  struct BlockRange {
    std::uint64_t begin_index = 0;
    std::uint64_t end_index = 0;
  };

  // Returns the blocks to request now. The window grows with the length of a sequential run, up to `max_bytes`.
  BlockRange record_read(std::uint64_t offset, std::uint64_t size, std::uint64_t block_bytes, std::uint64_t max_bytes);

 private:
  std::uint64_t end_offset_ = 0;
  std::uint64_t run_bytes_ = 0;
  std::uint64_t requested_end_index_ = 0;
  bool is_first_run_ = true;
};

// Replies to a READ with the parts, or with the first error among them.
void reply_buffers(const Request& request, std::span<const Result<BufferList>> parts, std::string_view path);

// The state of one open() of a closed file.
struct ReadStream {
  std::mutex mutex;
  std::shared_ptr<const StoredFile> file;
  ReadAheadWindow window;
};

// Spreads the blocks of closed files over the workers, so that one reader can use all of them. Thread-safe.
class ReadPath {
 public:
  ReadPath(const std::vector<std::unique_ptr<Worker>>& workers, std::uint64_t max_read_ahead_bytes);

  Worker& get_block_worker(std::uint64_t entry_key, std::uint64_t block_index) const;
  std::uint64_t get_block_bytes() const { return block_bytes_; }
  std::uint64_t get_max_read_ahead_bytes() const { return max_read_ahead_bytes_; }
  // Whether the files that follow the last one read in the dataset are being fetched already.
  bool is_read_in_close_order(const std::string& dataset_path);
  void prefetch_block(const std::shared_ptr<const StoredFile>& file, std::uint64_t block_index);
  // `stream.file` must be set.
  void read_data(Request request, ReadStream& stream, std::uint64_t offset, std::uint64_t size);
  // Lets the site free a version of a staged file once it is replaced.
  void release_version(const std::shared_ptr<const StoredFile>& file);

 private:
  // How a dataset is being read.
  struct DatasetCursor {
    std::uint64_t last_sequence = 0;
    std::uint64_t prefetched_sequence = 0;
    bool is_prefetching = false;
    std::size_t run_length = 0;  // Of consecutive reads whose sequence numbers are close to each other.
  };
  struct PendingRead;

  Worker& get_block_worker(const StoredFile& file, std::uint64_t block_index) const;
  void record_file_read(const std::shared_ptr<const StoredFile>& file);
  Task<void> prefetch_files(Worker& worker, std::string dataset_path, std::uint64_t begin_sequence,
                            std::uint32_t event_count);

  const std::vector<std::unique_ptr<Worker>>& workers_;
  const std::uint64_t block_bytes_;
  const std::uint64_t max_read_ahead_bytes_;
  std::mutex mutex_;
  std::map<std::string, DatasetCursor> cursors_;
};

}  // namespace paldera::mount
