#pragma once

#include <map>

#include "base/ids.h"
#include "chunkstore/monitored_device.h"

namespace paldera {

// Remembers the failed writes of a server's devices, so that a device that can be read but not written stays failed.
class WriteFaultHistory {
 public:
  explicit WriteFaultHistory(Clock& clock) : clock_(clock) {}

  void record_fault(DeviceId device_id, DeviceRange range);
  // Call it before an attachment. Fails if the range of the last failed write still cannot be written, or if the
  // device has had too many faults.
  Task<Status> check_device(DeviceId device_id, Device& device);

 private:
  struct Faults {
    DeviceRange last_range;
    TimePoint last_time;
    int count = 0;
  };

  Clock& clock_;
  std::map<DeviceId, Faults> faults_;
};

}  // namespace paldera
