#pragma once

#include <optional>

#include "io/clock.h"
#include "io/device.h"

namespace paldera {

// The service-time model that stands in for a hard disk. All zeros: no delay.
struct DiskModel {
  Duration seek_time{};
  std::uint64_t transfer_bytes_per_second = 0;
  std::uint64_t drain_bytes_per_second = 0;  // Caps sustained drain writes to one disk, in raw bytes.
  // The pessimistic reading: writing at the cap takes all of the disk's time.
  bool is_write_cap_busy_time = false;
};

// Gives transfers the durations of a DiskModel. The caller keeps to get_disk_limits().
class DiskTimer {
 public:
  DiskTimer(Clock& clock, DiskModel model) : clock_(clock), model_(model) {}

  // As in Device.
  DiskLimits get_disk_limits() const;
  std::optional<TimePoint> schedule_copy(std::uint64_t size);

  // Returns the result of `transfer` when the modelled disk would have finished it, or at once if it fails.
  template <typename T>
  Task<Result<T>> delay_transfer(DeviceRange range, bool is_copy, Task<Result<T>> transfer) {
    const TimePoint end_time = begin_transfer(range, is_copy);
    Result<T> result = co_await transfer;
    if (result.is_ok() && end_time > clock_.get_time()) co_await clock_.sleep_until(end_time);
    end_transfer(is_copy);
    co_return result;
  }

 private:
  // Returns the modelled end of the transfer.
  TimePoint begin_transfer(DeviceRange range, bool is_copy);
  void end_transfer(bool is_copy);

  Clock& clock_;
  DiskModel model_;
  std::uint64_t head_offset_ = 0;
  TimePoint modelled_end_time_{};  // Of the last transfer.
  TimePoint actual_end_time_{};
  TimePoint copy_ready_time_{};  // When the bytes copied so far are within the cap.
  // The cap is on the sustained rate, so the time that writes spend in the disk counts towards later ones.
  Duration copy_credit_{};
};

// Returns the function that puts a Device with the speed of `model` in front of another. Empty if `model` has no delay.
DeviceWrapper make_disk_emulator(DiskModel model);

}  // namespace paldera
