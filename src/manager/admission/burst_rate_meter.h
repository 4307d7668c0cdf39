#pragma once

#include <deque>

#include "base/units.h"

namespace paldera {

// The mean rate of the last seconds, of a stream that may arrive in bursts several seconds apart, such as the rows of
// one slow file. It measures from burst to burst, so the result does not oscillate with them.
class BurstRateMeter {
 public:
  // A negative size corrects the last burst.
  void add_bytes(double size_bytes, TimePoint now);
  double get_bytes_per_second(TimePoint now) const;

 private:
  struct Burst {
    TimePoint start_time;
    TimePoint end_time;
    double size_bytes = 0;
  };

  std::deque<Burst> bursts_;
};

}  // namespace paldera
