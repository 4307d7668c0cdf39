#include "replication/transfer_window.h"

#include <algorithm>
#include <cmath>

namespace paldera {
namespace {

constexpr double kTargetDelaySeconds = 0.2;
// The rate is averaged over this many target delays.
constexpr double kAveragedDelayCount = 2.5;
constexpr double kMaxDiskWaitSeconds = 10;
// A longer write counts as queueing, so that the windows also settle if this site's servers limit the rate.
constexpr double kMaxWriteSeconds = 0.8;
// No dataset starves, however small its share.
constexpr double kMaxPauseSeconds = 30;
constexpr double kPauseGrowthPerLatency = 0.5;

// How many times the bytes of a transfer from flash count. It is 1 once the links or this site's servers have a queue.
double compute_growth_factor(double read_seconds, double total_seconds) {
  const double utilization =
      std::max(read_seconds / kTargetDelaySeconds, total_seconds / (kTargetDelaySeconds + kMaxWriteSeconds));
  return 1 / std::clamp(utilization, 1 / kAveragedDelayCount, 1.0);
}

}  // namespace

double TransferWindow::get_window_bytes(TimePoint now) const {
  return allowance_bytes_ + get_recent_bytes(now) / kAveragedDelayCount;
}

std::uint64_t TransferWindow::get_piece_bytes(std::uint64_t row_bytes, std::uint64_t max_bytes, TimePoint now) const {
  return round_up(std::clamp(static_cast<std::uint64_t>(get_window_bytes(now) / 4), kMiB, max_bytes), row_bytes);
}

TimePoint TransferWindow::get_start_time(std::uint64_t size_bytes, TimePoint now) const {
  if (in_flight_bytes_ > 0) {
    return static_cast<double>(in_flight_bytes_) + static_cast<double>(size_bytes) / 2 <= get_window_bytes(now)
               ? now
               : TimePoint::max();
  }
  return last_end_time_ + from_seconds(pause_factor_ * std::min(mean_pause_seconds_, compute_settled_pause_seconds()));
}

double TransferWindow::compute_settled_pause_seconds() const {
  // The period between starts at which the last transfer alone would give the settled rate.
  const double period_seconds = last_size_bytes_ * (last_latency_seconds_ - kTargetDelaySeconds) / allowance_bytes_;
  return std::clamp(period_seconds - last_latency_seconds_, 0.0, kMaxPauseSeconds);
}

void TransferWindow::end_transfer(std::uint64_t size_bytes, TimePoint start_time, std::optional<Duration> disk_wait,
                                  TimePoint now, Duration write_time) {
  in_flight_bytes_ -= size_bytes;
  last_size_bytes_ = static_cast<double>(size_bytes);
  const double total_seconds = to_seconds(now - start_time);
  const double wait_seconds = std::min(to_seconds(disk_wait.value_or(0ns)), kMaxDiskWaitSeconds) +
                              std::min(to_seconds(write_time), kMaxWriteSeconds);
  last_latency_seconds_ = total_seconds - wait_seconds;
  const double counted_bytes =
      last_size_bytes_ * (disk_wait ? 1 : compute_growth_factor(last_latency_seconds_, total_seconds));
  recent_bytes_ = get_recent_bytes(now) + counted_bytes;
  const double gain = counted_bytes / recent_bytes_;
  device_wait_seconds_ += gain * (wait_seconds - device_wait_seconds_);
  disk_fraction_ += gain * ((disk_wait ? 1 : 0) - disk_fraction_);
  last_end_time_ = now;
  mean_pause_seconds_ =
      std::min(compute_settled_pause_seconds(), mean_pause_seconds_ + kPauseGrowthPerLatency * last_latency_seconds_);
  pause_factor_ = 2 * random_.generate_fraction();
}

double TransferWindow::get_recent_bytes(TimePoint now) const {
  const double averaging_seconds = kAveragedDelayCount * (kTargetDelaySeconds + device_wait_seconds_);
  return recent_bytes_ * std::exp(-to_seconds(now - last_end_time_) / averaging_seconds);
}

}  // namespace paldera
