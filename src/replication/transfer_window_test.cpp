#include "replication/transfer_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace paldera {
namespace {

// The window after `duration` of transfers that each take `latency`, however many there are.
double measure_steady_window(Duration latency, std::optional<Duration> disk_wait, Duration write_time = {},
                             Duration duration = 2min) {
  constexpr std::size_t kMaxTransferCount = 256;
  SeededRandom random(1);
  TransferWindow window(random);
  window.set_allowance(4 * kMiB);
  std::deque<TimePoint> start_times;
  TimePoint now{};
  for (; now < TimePoint(duration); now += 10ms) {
    for (; !start_times.empty() && start_times.front() + latency <= now; start_times.pop_front()) {
      window.end_transfer(kMiB, start_times.front(), disk_wait, now, write_time);
    }
    while (start_times.size() < kMaxTransferCount && window.get_start_time(kMiB, now) <= now) {
      window.start_transfer(kMiB);
      start_times.push_back(now);
    }
  }
  EXPECT_EQ(window.is_reading_from_disk(), disk_wait.has_value());
  return window.get_window_bytes(now);
}

TEST(TransferWindowTest, GrowsUnlessTheLinkAddsTheDelay) {
  EXPECT_GT(measure_steady_window(20ms, std::nullopt), 100 * kMiB);
  EXPECT_LT(measure_steady_window(2s, std::nullopt), 8 * kMiB);
  EXPECT_GT(measure_steady_window(2s, 1980ms), 100 * kMiB);
}

TEST(TransferWindowTest, WriteTimeIsNoQueueUpToALimit) {
  EXPECT_GT(measure_steady_window(700ms, std::nullopt, 680ms), 100 * kMiB);
  EXPECT_LT(measure_steady_window(700ms, std::nullopt, 200ms), 20 * kMiB);
  EXPECT_LT(measure_steady_window(3s, std::nullopt, 2980ms), 8 * kMiB);
}

TEST(TransferWindowTest, GrowsWithinAFewRoundTripsOnIdleLinks) {
  EXPECT_GT(measure_steady_window(300ms, std::nullopt, 250ms, 3s), 100 * kMiB);
}

TEST(TransferWindowTest, ManyDatasetsThatPauseKeepASlowLinkFull) {
  struct Transfer {
    TransferWindow* window;
    TimePoint start_time;
    double remaining_bytes;
  };
  constexpr std::uint64_t kPieceBytes = 2'600'000;
  constexpr double kLinkBytesPerStep = 250'000;
  constexpr int kStepCount = 12'000;
  SeededRandom random(1);
  std::vector<TransferWindow> windows(50, TransferWindow(random));
  std::vector<Transfer> transfers;
  int busy_step_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    const TimePoint now(step * 10ms);
    for (TransferWindow& window : windows) {
      window.set_allowance(250'000);
      if (window.get_start_time(kPieceBytes, now) > now) continue;
      window.start_transfer(kPieceBytes);
      transfers.push_back({&window, now, kPieceBytes});
    }
    busy_step_count += transfers.empty() ? 0 : 1;
    const auto transfer_count = static_cast<double>(transfers.size());
    for (Transfer& transfer : transfers) {
      transfer.remaining_bytes -= kLinkBytesPerStep / transfer_count;
      if (transfer.remaining_bytes <= 0) transfer.window->end_transfer(kPieceBytes, transfer.start_time, {}, now);
    }
    std::erase_if(transfers, [](const Transfer& transfer) { return transfer.remaining_bytes <= 0; });
  }
  EXPECT_GT(busy_step_count, 0.95 * kStepCount);
}

}  // namespace
}  // namespace paldera
