#pragma once

#include <cstddef>
#include <cstdint>

#include "io/clock.h"

namespace paldera {

// Decides when the bulk transfers of one event loop are worth I/O loops: when they would soon use up its core, and the
// other loops of the process leave cores to spare.
class TransferMonitor {
 public:
  TransferMonitor(Clock& clock, std::size_t (*count_cores)()) : clock_(clock), count_cores_(count_cores) {}

  // Returns the number of I/O loops to start now, which is usually 0.
  std::size_t record_transfer(std::size_t size_bytes);

 private:
  Clock& clock_;
  std::size_t (*count_cores_)();
  std::uint64_t sample_bytes_ = 0;
  std::uint64_t process_bytes_before_sample_ = 0;
  TimePoint sample_start_time_;
};

}  // namespace paldera
