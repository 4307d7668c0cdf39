#include "fuse/pending_reads.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace paldera::mount {

Request PendingReads::add_read(Request request, std::uint64_t offset, std::size_t size, bool is_direct) {
  const std::lock_guard lock(mutex_);
  // A buffered read whose error reaches a process has one folio. That has one page, unless a read-ahead has left it.
  const bool may_be_retry = offset < cancelled_end_offset_ && cancelled_begin_offset_ < offset + size;
  const bool is_read_ahead = !is_direct && !may_be_retry && std::cmp_greater(size, getpagesize());
  reads_.emplace(++last_read_id_, Read{request, request.get_caller().pid, offset, offset + size, is_read_ahead});
  request.set_pending_read(*this, last_read_id_);
  return request;
}

bool PendingReads::end_read(std::uint64_t read_id) {
  std::unique_lock lock(mutex_);
  const bool is_cancelled = reads_.at(read_id).is_cancelled;
  reads_.erase(read_id);
  const std::function<void()> function = reads_.empty() ? std::exchange(deferred_function_, nullptr) : nullptr;
  lock.unlock();
  if (function) function();
  return !is_cancelled;
}

void PendingReads::record_close(pid_t thread_id) {
  if (thread_id == 0) return;  // Any thread outside the mount's PID namespace.
  const std::lock_guard lock(mutex_);
  for (auto& [id, read] : reads_) read.is_read_ahead |= read.thread_id == thread_id;
}

void PendingReads::cancel_read_ahead() {
  const std::lock_guard lock(mutex_);
  for (auto& [id, read] : reads_) {
    if (!read.is_read_ahead || std::exchange(read.is_cancelled, true)) continue;
    cancelled_begin_offset_ = std::min(cancelled_begin_offset_, read.begin_offset);
    cancelled_end_offset_ = std::max(cancelled_end_offset_, read.end_offset);
    read.request.reply_error_number(EIO);
  }
}

void PendingReads::run_after_reads(std::function<void()> function) {
  if (const std::lock_guard lock(mutex_); !reads_.empty()) {
    deferred_function_ = std::move(function);
    return;
  }
  function();
}

}  // namespace paldera::mount
