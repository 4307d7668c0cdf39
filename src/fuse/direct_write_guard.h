#pragma once

#include <mutex>

namespace paldera::mount {

// Keeps the O_DIRECT writes of one open file coherent with the page cache. The kernel drops the pages of such a write
// before it sends the WRITE, but a READ can overtake that. The page then has the old bytes, and a shared mapping writes
// them back. So a WRITE may bypass the page cache only if it is ordered before every READ that fills a page. The others
// are answered with size 0, after which the kernel repeats them through the page cache. Thread-safe.
class DirectWriteGuard {
 public:
  // Must precede the posting of a READ that fills a page.
  void record_cached_read() {
    const std::lock_guard lock(mutex_);
    has_cached_read_ = true;
  }

  // Calls `post_write` unless the write must be repeated through the page cache, and returns whether it has.
  template <typename Function>
  bool post_direct_write(Function post_write) {
    const std::lock_guard lock(mutex_);
    if (!has_cached_read_) post_write();
    return !has_cached_read_;
  }

 private:
  std::mutex mutex_;
  bool has_cached_read_ = false;
};

}  // namespace paldera::mount
