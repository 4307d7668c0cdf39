#pragma once

#include <future>
#include <variant>

#include "base/semaphore.h"
#include "base/task_group.h"
#include "client/file_writer.h"
#include "client/staged_file.h"

namespace paldera {

// Applies writes in the order of their submission, for a caller that does not wait for each one. After a failure it
// applies nothing more, so a file that lacks a write is never published.
class WriteQueue {
 public:
  using Writer = std::variant<std::unique_ptr<FileWriter>, std::unique_ptr<StagedFileWriter>>;

  explicit WriteQueue(Writer writer) : writer_(std::move(writer)) {}

  // `result` receives the first failure of this or an earlier write.
  void submit_write(std::uint64_t offset, BufferList pieces, std::promise<Status> result) {
    tasks_.spawn_task(apply_write(offset, std::move(pieces), std::move(result)));
  }

  Task<Status> close_file() {
    co_await tasks_.join_tasks();
    CO_RETURN_IF_ERROR(status_);
    co_return to_status(co_await std::visit([](auto& writer) { return writer->close_file(); }, writer_));
  }

 private:
  Task<void> apply_write(std::uint64_t offset, BufferList pieces, std::promise<Status> result) {
    const Semaphore::Permit lock = co_await mutex_.acquire_permit();
    for (Buffer& piece : pieces) {
      const std::uint64_t piece_offset = std::exchange(offset, offset + piece.size());
      const auto write_piece = [&](auto& writer) { return writer->write_data(piece_offset, std::move(piece)); };
      if (status_.is_ok()) status_ = co_await std::visit(write_piece, writer_);
    }
    result.set_value(status_);
  }

  Writer writer_;
  Status status_;
  Semaphore mutex_{1};
  TaskGroup tasks_;
};

}  // namespace paldera
