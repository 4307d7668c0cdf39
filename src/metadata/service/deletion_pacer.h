#pragma once

#include <functional>

#include "io/clock.h"

namespace paldera::metadata {

// Every replica of a shard applies a deletion on a loop that closes also need. While the leader's server ingests, this
// divides the shard's deletions into short commands, and limits their rate. See journal/background-work-and-closes.md.
class DeletionPacer {
 public:
  static constexpr std::size_t kMaxCommandFileCount = 16;
  static constexpr Duration kFileInterval = 250us;
  static constexpr Duration kIngestIdleTimeout = 1s;

  DeletionPacer(Clock& clock, std::function<TimePoint()> get_last_ingest_time)
      : clock_(clock), get_last_ingest_time_(std::move(get_last_ingest_time)) {}

  // The `pacing_deadline` of work that starts now and must be complete at `deadline`.
  Deadline get_pacing_deadline(Deadline deadline) const;
  // Waits until the caller may submit deletions, and returns how many of `file_count`. Callers alternate. Instead of
  // waiting beyond `pacing_deadline` it returns `file_count` at once, so that pacing causes no timeout.
  Task<std::size_t> wait_for_turn(std::size_t file_count, Deadline pacing_deadline);
  // For a command that cannot be divided.
  Task<void> wait_for_whole_command(std::size_t file_count, Deadline pacing_deadline);

 private:
  Task<bool> wait_for_reservation(std::size_t file_count, Deadline pacing_deadline);

  Clock& clock_;
  std::function<TimePoint()> get_last_ingest_time_;
  TimePoint next_start_time_{};
};

}  // namespace paldera::metadata
