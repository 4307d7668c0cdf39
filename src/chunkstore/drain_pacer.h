#pragma once

#include "base/units.h"

namespace paldera {

// Chunks that were opened together are sealed together, and their drain at the full speed of the disks would delay the
// appends. This limits drain to a rate slightly above that of ingest (journal/drain-pacing.md).
class DrainPacer {
 public:
  void record_ingest(std::uint64_t size_bytes, TimePoint now);
  // `sealed_bytes` wait for drain, including this slice.
  void record_slice(std::uint64_t size_bytes, std::uint64_t sealed_bytes, TimePoint now);
  // The earliest start of the next slice. Without further ingest, pacing ends.
  TimePoint get_next_slice_time() const;

 private:
  double get_ingest_bytes_per_second(TimePoint now) const;

  double ingest_bytes_per_second_ = 0;  // At last_ingest_time_.
  TimePoint last_ingest_time_;
  TimePoint next_slice_time_;
};

}  // namespace paldera
