#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "fuse/request.h"

namespace paldera::mount {

// The READ requests of one handle that are in progress. The kernel sends the handle's RELEASE, which ends its locks,
// only after their replies. A read-ahead may be failed early, because the kernel reads its pages again when a process
// needs them. Thread-safe.
class PendingReads {
 public:
  // Returns the request to reply to. Its reply has no effect after a cancellation.
  Request add_read(Request request, std::uint64_t offset, std::size_t size, bool is_direct);
  // Returns whether the kernel still waits for the reply. It may destroy this object.
  bool end_read(std::uint64_t read_id);
  // A thread that closes a descriptor waits for none of its reads.
  void record_close(pid_t thread_id);
  void cancel_read_ahead();
  // Calls `function` once the cancelled reads have ended too. It may destroy this object.
  void run_after_reads(std::function<void()> function);

 private:
  struct Read {
    Request request;
    pid_t thread_id = 0;
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
    bool is_read_ahead = false;
    bool is_cancelled = false;
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Read> reads_;
  std::uint64_t last_read_id_ = 0;
  // A range that contains all cancelled reads.
  std::uint64_t cancelled_begin_offset_ = UINT64_MAX;
  std::uint64_t cancelled_end_offset_ = 0;
  std::function<void()> deferred_function_;
};

}  // namespace paldera::mount
