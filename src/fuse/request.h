#pragma once

#include <fuse_lowlevel.h>

#include <span>
#include <string_view>

#include "base/result.h"

namespace paldera::mount {

class PendingReads;

int get_error_number(ErrorCode code);

// A request of the kernel. Exactly one reply must be sent, from any thread, and invalidates every copy.
class Request {
 public:
  Request(fuse_req_t handle, const char* operation) : handle_(handle), operation_(operation) {}

  fuse_req_t get_handle() const { return handle_; }
  const fuse_ctx& get_caller() const { return *fuse_req_ctx(handle_); }
  // The two methods above may not be called afterwards, because `reads` can send the reply at any time.
  void set_pending_read(PendingReads& reads, std::uint64_t read_id);

  // 0 is success.
  void reply_error_number(int error_number) const;
  void reply_data(std::span<const iovec> pieces) const;
  // Logs the refusal.
  void refuse_operation(int error_number, std::string_view path, std::string_view reason) const;
  // Logs an error unless it only says that a name is missing.
  void reply_status(const Status& status, std::string_view path) const;

 private:
  // Returns whether the kernel still waits for the reply.
  bool claim_reply() const;

  fuse_req_t handle_;
  const char* operation_;
  PendingReads* pending_reads_ = nullptr;
  std::uint64_t read_id_ = 0;
};

}  // namespace paldera::mount
