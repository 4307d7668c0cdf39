#pragma once

#include <cerrno>
#include <cstdint>

namespace paldera::mount {

// Without a free file descriptor, an inspection of /proc takes a process for ended. This reports whether that has
// happened on the calling thread since its construction, so it must not be kept across a co_await.
class ExhaustionCheck {
 public:
  // Call it after a call has failed to return a descriptor. Keeps errno.
  static void record_error() { failure_count_ += errno == EMFILE || errno == ENFILE || errno == ENOMEM ? 1 : 0; }
  bool has_failure() const { return failure_count_ != initial_failure_count_; }

 private:
  static inline thread_local std::uint64_t failure_count_ = 0;
  std::uint64_t initial_failure_count_ = failure_count_;
};

}  // namespace paldera::mount
