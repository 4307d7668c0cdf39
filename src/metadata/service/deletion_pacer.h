#pragma once

#include <functional>

#include "io/clock.h"

namespace paldera::metadata {

// Every replica of a shard applies a deletion on a loop that closes also need. During ingest, this
// divides the shard's deletions into short commands, and limits their rate. See journal/background-work-and-closes.md.
class DeletionPacer {
 public:
  static constexpr std::size_t kMaxCommandFileCount = 16;
  static constexpr Duration kFileInterval = 500us;
  static constexpr Duration kIngestIdleTimeout = 1s;

  // `get_last_ingest_time` returns the time of the last append of file data on this server.
  DeletionPacer(Clock& clock, std::function<TimePoint()> get_last_ingest_time)
      : clock_(clock), get_last_ingest_time_(std::move(get_last_ingest_time)) {}

  // For the shard's own closes, whose cells may all be on other servers.
  void record_ingest() { last_commit_time_ = clock_.get_time(); }
  // The `pacing_deadline` of work that starts now and must be complete at `deadline`.
  Deadline get_pacing_deadline(Deadline deadline) const;
  // Waits until the caller may submit deletions, and returns how many of `file_count`. Callers alternate. Instead of
  // waiting beyond `pacing_deadline` it returns `file_count` at once, so that pacing causes no timeout.
  Task<std::size_t> wait_for_turn(std::size_t file_count, Deadline pacing_deadline);
  // For a command that cannot be divided. These have a rate of their own, so that no deletion waits behind them.
  Task<void> wait_for_whole_command(std::size_t file_count, Deadline pacing_deadline);

 private:
  Task<bool> wait_for_reservation(TimePoint& next_start_time, std::size_t file_count, Deadline pacing_deadline);

  Clock& clock_;
  std::function<TimePoint()> get_last_ingest_time_;
  TimePoint last_commit_time_ = TimePoint::min();
  TimePoint next_turn_time_{};
  TimePoint next_whole_command_time_{};
};

}  // namespace paldera::metadata
