#pragma once

#include <functional>
#include <list>

#include "client/segment_writer.h"

namespace paldera {

// Encodes the rows of one file, several at a time if there are I/O loops, and passes them on in the order of their
// submission, so that rows which are adjacent in the file become adjacent in their segment.
class RowEncoder {
 public:
  using RowHandler = std::function<void(const std::shared_ptr<PendingRow>&)>;

  RowEncoder(SiteConnection& site, RowHandler on_encoded) : site_(site), on_encoded_(std::move(on_encoded)) {}

  // Until `on_encoded` is called, which may be at once, row->encoded has only its length, and the row's bytes as cells.
  void submit_row(std::shared_ptr<PendingRow> row);
  Task<void> wait_for_rows() { return tasks_.join_tasks(); }

 private:
  struct Job {
    std::shared_ptr<PendingRow> row;
    bool is_encoded = false;
  };

  Task<void> run_job(Job& job);

  SiteConnection& site_;
  RowHandler on_encoded_;
  std::list<Job> jobs_;
  TaskGroup tasks_;
};

}  // namespace paldera
