#pragma once

#include "base/semaphore.h"
#include "cli/session.h"

namespace paldera {

// Runs the per-file tasks of a command concurrently in bounded memory, reports each error, and counts progress, which
// it shows if standard error is a terminal.
class TransferPool {
 public:
  explicit TransferPool(Session& session);

  // Waits until the budget admits a file of `size` bytes, then starts `transfer` in the background.
  Task<void> start_transfer(std::uint64_t size, Task<Status> transfer);
  // The same wait, for a transfer that the caller runs itself while it holds the permit.
  Task<Semaphore::Permit> acquire_budget(std::uint64_t size);
  Task<void> join_transfers() { return transfers_.join_tasks(); }

  void count_bytes(std::uint64_t byte_count) { byte_count_ += byte_count; }
  void count_file() { ++file_count_; }
  // The destination already had the same bytes.
  void count_skipped_file() { ++skipped_file_count_; }
  JsonObject get_summary() const;
  std::uint64_t get_file_count() const { return file_count_; }
  std::uint64_t get_skipped_file_count() const { return skipped_file_count_; }
  std::uint64_t get_byte_count() const { return byte_count_; }
  std::uint64_t get_error_count() const { return error_count_; }

 private:
  Task<void> run_transfer(Task<Status> transfer, Semaphore::Permit permit);
  Task<void> update_progress();

  Session& session_;
  Semaphore budget_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t file_count_ = 0;
  std::uint64_t skipped_file_count_ = 0;
  std::uint64_t error_count_ = 0;
  TaskGroup progress_task_;
  TaskGroup transfers_;
};

// Prefixes the message of an error with `path`, unless it names the path already.
Status add_path_context(Status status, std::string_view path);

}  // namespace paldera
