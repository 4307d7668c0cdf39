#pragma once

#include <list>
#include <map>
#include <mutex>
#include <tuple>

#include "base/task_group.h"
#include "client/client.h"

namespace paldera::mount {

// Everything that is needed to read a closed file.
struct StoredFile {
  std::string dataset_path;
  pb::Entry entry;
};

// Holds blocks of closed files from their read-ahead until the kernel has read them. For one thread, except
// find_range().
class BlockCache {
 public:
  BlockCache(Client& client, std::uint64_t capacity_bytes);

  // A whole number of rows.
  std::uint64_t get_block_bytes() const { return block_bytes_; }

  // Saves the first read of the file the request for its layout.
  void add_reader(const StoredFile& file, std::unique_ptr<FileReader> reader);
  // Ends the lease that a cached reader has on a version of a staged file.
  void remove_reader(const StoredFile& file);
  // Starts to fetch the block, unless it is cached or the cache is full of blocks that are still expected to be read.
  void prefetch_block(const StoredFile& file, std::uint64_t block_index);
  // The range lies within the file and one block. If the block is not cached, only the range is fetched.
  Task<Result<BufferList>> read_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size);
  // The same if the block has been fetched. Thread-safe.
  std::optional<BufferList> find_range(const StoredFile& file, std::uint64_t offset, std::uint64_t size);

 private:
  // Dataset, sequence number, staged id, and the creation time, which advances with each staged version.
  using FileKey = std::tuple<std::string, std::uint64_t, std::uint64_t, std::int64_t>;
  using BlockKey = std::pair<FileKey, std::uint64_t>;
  struct Block {
    std::uint64_t size = 0;
    std::uint64_t delivered_bytes = 0;
    TimePoint use_time;
    std::optional<Result<BufferList>> data;
    Condition fetched;
  };
  using BlockMap = std::map<BlockKey, std::shared_ptr<Block>>;

  static FileKey get_file_key(const StoredFile& file) {
    return {file.dataset_path, file.entry.sequence(), file.entry.staged().staged_id(), file.entry.creation_unix_ns()};
  }
  std::shared_ptr<FileReader> get_reader(const StoredFile& file);
  // These require mutex_.
  bool reserve_memory(std::uint64_t size);
  BlockMap::iterator erase_block(BlockMap::iterator block);
  // Unset if the fetch has failed. The failure may be old, or lie outside the range.
  std::optional<BufferList> deliver_range(const BlockKey& key, Block& block, std::uint64_t offset, std::uint64_t size);

  Client& client_;
  const std::uint64_t block_bytes_;
  const std::uint64_t capacity_bytes_;
  std::mutex mutex_;  // For the two below, and their blocks.
  std::uint64_t used_bytes_ = 0;
  BlockMap blocks_;
  std::list<std::pair<FileKey, std::shared_ptr<FileReader>>> readers_;  // Most recently used first.
  TaskGroup fetches_;
};

}  // namespace paldera::mount
