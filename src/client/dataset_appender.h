#pragma once

#include <deque>

#include "client/row_store.h"
#include "client/stall_log.h"

namespace paldera {

// Batches the rows of one dataset into appends to its current segment. It obtains write capability and the next
// segment ahead of need, in proportion to the recent write rate.
class DatasetAppender {
 public:
  DatasetAppender(RowStore& store, std::string dataset_path);

  void enqueue_row(const std::shared_ptr<PendingRow>& row);
  void retry_row(const std::shared_ptr<PendingRow>& row, const Error& error);
  void wake_up() { changed_.notify_all(); }
  void handle_append_end(bool is_acknowledged);
  void retire_segments();
  bool is_waiting_for_window() const { return window_sender_.is_linked(); }
  // Returns when the dataset is idle and holds no segment.
  Task<void> run_until_idle();

 private:
  struct QueuedRow {
    std::weak_ptr<PendingRow> row;
    std::uint64_t cell_size;
  };

  std::shared_ptr<PendingRow> find_first_row();
  void pop_row();
  void select_segment(const PendingRow* next_row);
  void send_appends();
  bool try_take_turn() { return store_.append_window_.try_take_turn(window_sender_); }
  // Returns whether the row has left the queue.
  bool send_row_part(const std::shared_ptr<PendingRow>& row);
  std::uint64_t get_lookahead_bytes() const;
  void request_capacity();
  Task<void> open_next_segment(std::uint64_t minimum_length, std::uint64_t requested_length);
  Task<void> extend_segment(std::shared_ptr<SegmentWriter> segment, std::uint64_t minimum_length,
                            std::uint64_t requested_length);
  Task<void> handle_request_failure(Error error, TimePoint request_time);
  // Counts a failure of the row, and returns false if that ends it.
  bool record_failure(PendingRow& row, const Error& error, TimePoint attempt_time);

  RowStore& store_;
  SiteConnection& site_;
  std::string dataset_path_;
  TimePoint& beamline_progress_time_;
  std::deque<QueuedRow> queue_;
  std::uint64_t queued_bytes_ = 0;  // Like all sizes here, in bytes of one chunk.
  std::shared_ptr<SegmentWriter> current_segment_;
  std::shared_ptr<SegmentWriter> next_segment_;
  bool is_opening_ = false;
  bool is_last_grant_partial_ = false;  // Admission control has granted less than the next row needs.
  SegmentWriter* extending_segment_ = nullptr;
  std::uint32_t request_failure_count_ = 0;
  TimePoint earliest_open_time_;
  double recent_bytes_ = 0;  // Appended bytes, decayed exponentially up to last_append_time_.
  std::uint64_t last_cell_size_ = 0;
  TimePoint last_append_time_;
  TimePoint last_activity_time_;
  TimePoint last_store_time_;
  AppendWindow::Sender window_sender_;
  StallLog stall_log_;
  Condition changed_;
  TaskGroup requests_;
};

}  // namespace paldera
