#pragma once

#include <liburing.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <functional>
#include <memory>

#include "base/condition.h"
#include "base/result.h"

namespace paldera {

// One io_uring whose completions are handled by an Asio loop. Operations that start in the same iteration of the loop
// are submitted with one system call.
class FileDeviceRing : public std::enable_shared_from_this<FileDeviceRing> {
 public:
  // Fills in a submission entry. It must own the descriptor and memory that the entry refers to: the ring keeps it
  // until the kernel has completed the operation, even if the waiting task is cancelled.
  using PrepareFunction = std::function<void(io_uring_sqe*)>;

  static Result<std::shared_ptr<FileDeviceRing>> create(boost::asio::io_context& io_context);
  explicit FileDeviceRing(boost::asio::io_context& io_context) : event_descriptor_(io_context) {}
  // Waits for the operations that the kernel still holds.
  ~FileDeviceRing();

  // Returns the result of the system call, or a negated errno.
  Task<int> run_operation(PrepareFunction prepare);

 private:
  struct Operation {
    PrepareFunction prepare;
    Promise<int> result;
  };

  void schedule_submission();
  void submit_operations();
  void wait_for_completions();
  void reap_completions();

  io_uring ring_{};
  bool is_initialized_ = false;
  boost::asio::posix::stream_descriptor event_descriptor_;
  std::deque<std::unique_ptr<Operation>> queued_operations_;
  unsigned active_count_ = 0;
  bool is_submission_scheduled_ = false;
  bool is_waiting_ = false;
  std::uint64_t event_count_ = 0;
};

}  // namespace paldera
