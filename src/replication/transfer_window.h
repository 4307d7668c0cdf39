#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "io/random.h"

namespace paldera {

// Decides when one dataset may start its next transfer across the WAN.
//
// The window is an allowance plus what the dataset has recently moved in one target delay. It grows until transfers
// queue for longer than that delay, so it fills links of any rate. All datasets then see about the same latency, and
// each one's rate settles at allowance / (latency - target delay): the links are shared in proportion to the
// allowances. A window smaller than one transfer is kept on average, by pausing between transfers.
// Pauses are random and grow gradually. Otherwise all datasets would pause together and leave the links idle.
//
// The time that transfers wait for the peer's disks is added to the target, since it is no sign of a full link. So
// is the time that this site takes to write them, up to a limit. Far below the target, the window doubles in each round
// trip.
class TransferWindow {
 public:
  explicit TransferWindow(Random& random) : random_(random) {}

  void set_allowance(double allowance_bytes) { allowance_bytes_ = allowance_bytes; }
  double get_window_bytes(TimePoint now) const;

  // TimePoint::max() if a transfer has to end first.
  TimePoint get_start_time(std::uint64_t size_bytes, TimePoint now) const;
  void start_transfer(std::uint64_t size_bytes) { in_flight_bytes_ += size_bytes; }
  // `disk_wait` is unset if the bytes came from flash. `write_time` is the part of the transfer after the last read.
  void end_transfer(std::uint64_t size_bytes, TimePoint start_time, std::optional<Duration> disk_wait, TimePoint now,
                    Duration write_time = {});
  // Whole rows, so that no cell is read twice, and about a quarter of the window.
  std::uint64_t get_piece_bytes(std::uint64_t row_bytes, std::uint64_t max_bytes, TimePoint now) const;
  Duration get_last_latency() const { return from_seconds(last_latency_seconds_); }
  bool is_reading_from_disk() const { return disk_fraction_ > 0.5; }

 private:
  double get_recent_bytes(TimePoint now) const;
  double compute_settled_pause_seconds() const;

  Random& random_;
  double allowance_bytes_ = 1;
  std::uint64_t in_flight_bytes_ = 0;
  double recent_bytes_ = 0;  // Decays exponentially from last_end_time_ on.
  TimePoint last_end_time_{};
  double last_latency_seconds_ = 0;
  double last_size_bytes_ = 0;
  double mean_pause_seconds_ = 0;
  double pause_factor_ = 1;
  // Averages over about one window.
  double device_wait_seconds_ = 0;  // For the peer's disks and for this site's writes.
  double disk_fraction_ = 0;
};

}  // namespace paldera
