#include "chunkstore/disk_scheduler.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

constexpr IoPriority kClient{pb::IO_CLASS_CLIENT};
constexpr IoPriority kDrain{pb::IO_CLASS_DRAIN};
constexpr IoPriority kReplication{pb::IO_CLASS_REPLICATION};
constexpr IoPriority kScrub{pb::IO_CLASS_SCRUB};

constexpr IoPriority make_repair_priority(std::uint32_t margin) { return {pb::IO_CLASS_REPAIR, margin}; }

// Serves sources that always have a request waiting, whose index is its id. Their requests take different times.
std::vector<double> measure_shares(DiskScheduler& scheduler, const std::vector<IoPriority>& sources) {
  constexpr Duration kTotalTime = 200s;
  for (std::size_t index = 0; index < sources.size(); ++index) scheduler.add_request(index, sources[index]);
  std::vector<double> shares(sources.size());
  for (Duration time{}; time < kTotalTime;) {
    const DiskScheduler::RequestId index = scheduler.take_next_request().value();
    const Duration service_time = 5ms + index * 4ms;
    scheduler.add_request(index, sources[index]);
    scheduler.charge_time(sources[index], service_time);
    shares[index] += to_seconds(service_time) / to_seconds(kTotalTime);
    time += service_time;
  }
  return shares;
}

void expect_shares(const std::vector<IoPriority>& sources, const std::vector<double>& expected) {
  DiskScheduler scheduler;
  const std::vector<double> shares = measure_shares(scheduler, sources);
  for (std::size_t index = 0; index < sources.size(); ++index) {
    EXPECT_NEAR(shares[index], expected[index], 0.01) << "source " << index;
  }
}

TEST(DiskSchedulerTest, EveryClassTakesIdleTime) {
  for (const IoPriority priority : {kClient, kDrain, kReplication, kScrub, make_repair_priority(3)}) {
    expect_shares({priority}, {1});
  }
}

TEST(DiskSchedulerTest, DrainDoesNotInterruptTheSlicesOfOneReplicationRead) {
  constexpr DiskScheduler::RequestId kSliceCount = 8;
  DiskScheduler scheduler;
  for (DiskScheduler::RequestId index = 0; index < kSliceCount; ++index) scheduler.add_request(index, kReplication);
  for (DiskScheduler::RequestId index = 0; index < kSliceCount; ++index) {
    ASSERT_EQ(scheduler.take_next_request(), index);
    scheduler.add_request(kSliceCount + index, kDrain);
    scheduler.charge_time(kReplication, 6ms);
  }
}

TEST(DiskSchedulerTest, RepairShareAgainstDrainFollowsMargin) {
  expect_shares({kDrain, make_repair_priority(0)}, {0, 1});
  expect_shares({kDrain, make_repair_priority(1)}, {0, 1});
  expect_shares({kDrain, make_repair_priority(2)}, {0.5, 0.5});
  expect_shares({kDrain, make_repair_priority(3)}, {0.8, 0.2});
}

TEST(DiskSchedulerTest, LowerMarginGoesFirst) {
  expect_shares({make_repair_priority(3), make_repair_priority(2), kDrain}, {0, 0.5, 0.5});
  expect_shares({make_repair_priority(1), make_repair_priority(0)}, {0, 1});
}

TEST(DiskSchedulerTest, ClientReadsLeaveTheGuaranteedShares) {
  expect_shares({kClient, make_repair_priority(3), kDrain, kScrub}, {0.6, 0.2, 0.2, 0});
  expect_shares({kClient, make_repair_priority(1), kDrain}, {0.5, 0.5, 0});
}

TEST(DiskSchedulerTest, DrainAndReplicationShareEvenlyAndScrubWaits) {
  expect_shares({kDrain, kReplication, kScrub}, {0.5, 0.5, 0});
}

TEST(DiskSchedulerTest, OccasionalClientReadGoesNext) {
  DiskScheduler scheduler;
  measure_shares(scheduler, {kDrain, make_repair_priority(3), kReplication, kScrub});
  scheduler.add_request(100, kClient);
  EXPECT_EQ(scheduler.take_next_request(), 100);
}

TEST(DiskSchedulerTest, RepairAndDrainAlternateInLongQuanta) {
  DiskScheduler scheduler;
  const std::array sources{kDrain, make_repair_priority(2)};
  for (const std::size_t index : {0, 1}) scheduler.add_request(index, sources[index]);
  int switch_count = 0;
  DiskScheduler::RequestId previous_index = 0;
  for (int step = 0; step < 1000; ++step) {
    const DiskScheduler::RequestId index = scheduler.take_next_request().value();
    scheduler.add_request(index, sources[index]);
    scheduler.charge_time(sources[index], 5ms);
    if (std::exchange(previous_index, index) != index) ++switch_count;
  }
  EXPECT_NEAR(switch_count, 33, 3);
}

TEST(DiskSchedulerTest, RemovedRequestIsNotServed) {
  DiskScheduler scheduler;
  scheduler.add_request(1, make_repair_priority(2));
  scheduler.remove_request(1, make_repair_priority(2));
  EXPECT_EQ(scheduler.take_next_request(), std::nullopt);
}

}  // namespace
}  // namespace paldera
