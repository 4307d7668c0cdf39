#pragma once

#include <algorithm>

#include "io/clock.h"

namespace paldera {

// Until when a mutation that starts at `start_time` waits for the acknowledgement that releases its name (I10).
inline Deadline get_name_deadline(TimePoint start_time, Deadline operation_deadline, Duration failure_timeout) {
  constexpr int kNameWaitFactor = 3;
  return start_time + std::min(kNameWaitFactor * failure_timeout, (operation_deadline - start_time) / 2);
}

}  // namespace paldera
