#pragma once

#include <deque>
#include <optional>

#include "base/units.h"

namespace paldera {

// Whether the level of a tier rises lastingly. A tier that is freed in batches has a sawtooth level even when it keeps
// up, so this follows the minima of the level in the three thirds of the last minute.
class LevelTrend {
 public:
  // `ingested_bytes` is cumulative. Samples less than a second apart are ignored.
  void add_sample(double used_bytes, double ingested_bytes, TimePoint now);
  // Nothing unless the minima rise by a substantial part of the ingest.
  std::optional<double> get_fill_bytes_per_second() const;

 private:
  struct Sample {
    TimePoint time;
    double used_bytes = 0;
    double ingested_bytes = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace paldera
