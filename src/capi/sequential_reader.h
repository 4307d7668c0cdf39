#pragma once

#include <map>
#include <span>

#include "base/semaphore.h"
#include "base/task_group.h"
#include "client/client.h"

namespace paldera {

// Reads a file into its caller's memory, and fetches ahead while each read starts where the previous one ended.
class SequentialReader {
 public:
  // `read_ahead_memory` counts bytes, and is shared by the client's readers.
  SequentialReader(Client& client, std::unique_ptr<FileReader> reader, Semaphore& read_ahead_memory);

  std::uint64_t get_file_size() const { return reader_->get_entry().size(); }
  bool is_file_incomplete() const { return reader_->get_entry().is_incomplete(); }
  // Returns the number of bytes, which is less at the end of the file. Calls may overlap.
  Task<Result<std::size_t>> read_into(std::uint64_t offset, std::span<std::uint8_t> destination);

 private:
  struct Block {
    Semaphore::Permit memory;
    std::optional<Result<BufferList>> data;
    Condition fetched;
  };

  void fetch_ahead();
  // `block` holds the range, or is null.
  Task<Status> read_part(std::shared_ptr<Block> block, std::uint64_t offset, std::span<std::uint8_t> destination);

  IoLoops& io_loops_;
  const std::unique_ptr<FileReader> reader_;
  Semaphore& read_ahead_memory_;
  const std::uint64_t block_bytes_;
  std::uint64_t run_offset_ = 0;  // Where the consecutive reads began.
  std::uint64_t end_offset_ = 0;
  std::map<std::uint64_t, std::shared_ptr<Block>> blocks_;  // By index.
  TaskGroup fetches_;
};

}  // namespace paldera
