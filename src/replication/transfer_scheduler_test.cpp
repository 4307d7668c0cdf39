#include "replication/transfer_scheduler.h"

#include <gmock/gmock.h>

#include "support/simulated_world.h"

namespace paldera {
namespace {

using testing::Each;
using testing::ElementsAre;
using Transfer = TransferScheduler::Transfer;

constexpr std::uint64_t kSegmentBytes = 100 * kMiB;

// Every transfer takes 10 ms.
class TestDataset {
 public:
  TestDataset(SimulatedWorld& world, TransferLimits& limits, double allowance_bytes, std::optional<Duration> disk_wait)
      : clock_(world.get_clock()),
        disk_wait_(disk_wait),
        scheduler_(clock_, world.get_random(), limits,
                   {kMiB, kSegmentBytes, 1, [=] { return allowance_bytes; }, [this] { return has_priority; }}) {}

  // File i is in the segment with id i % segment_count.
  void add_files(std::uint64_t file_count, std::uint64_t segment_count, std::uint64_t size = kMiB) {
    for (std::uint64_t index = 0; index < file_count; ++index) {
      scheduler_.add_file(index % segment_count, size,
                          [this, index](const Transfer& transfer, Semaphore::Permit memory) {
                            if (index == dropped_index && transfer.file_offset > 0) return false;
                            started_indexes.push_back(index);
                            tasks_.spawn_task(run_transfer(transfer, std::move(memory)));
                            return true;
                          });
    }
  }

  std::vector<std::uint64_t> started_indexes;
  std::optional<std::uint64_t> dropped_index;
  bool has_priority = false;

 private:
  Task<void> run_transfer(Transfer transfer, Semaphore::Permit /*memory*/) {
    co_await clock_.sleep_for(10ms);
    scheduler_.end_transfer(transfer, disk_wait_);
  }

  Clock& clock_;
  std::optional<Duration> disk_wait_;
  TransferScheduler scheduler_;
  TaskGroup tasks_;
};

class TransferSchedulerTest : public testing::Test {
 protected:
  SimulatedWorld world_{1};
  TransferLimits limits_;
};

TEST_F(TransferSchedulerTest, FilesOnFlashStartInEventOrderWithoutAPermit) {
  TestDataset dataset(world_, limits_, kMiB, std::nullopt);
  dataset.add_files(6, 2);
  world_.run_for(1s);
  EXPECT_THAT(dataset.started_indexes, ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(limits_.disk_permits.get_available_count(), kDiskPermitCount);
}

TEST_F(TransferSchedulerTest, AllowanceGrowsOnlyByTheBytesOfEndedTransfers) {
  double allowance_bytes = 12 * kMiB;
  TransferScheduler scheduler(
      world_.get_clock(), world_.get_random(), limits_,
      {kMiB, kSegmentBytes, 1, [&] { return allowance_bytes; }, [] { return false; }, 2 * kMiB});
  std::vector<Transfer> transfers;
  for (int index = 0; index < 20; ++index) {
    scheduler.add_file(0, kMiB, [&](const Transfer& transfer, Semaphore::Permit /*memory*/) {
      transfers.push_back(transfer);
      return true;
    });
  }
  world_.run_for(1s);
  ASSERT_EQ(transfers.size(), 2U);
  scheduler.end_transfer(transfers[0], std::nullopt);
  world_.run_for(1s);
  EXPECT_EQ(transfers.size(), 4U);
  // After a decrease, the earlier growth does not count.
  for (const double new_allowance_bytes : {kMiB, 12 * kMiB}) {
    allowance_bytes = new_allowance_bytes;
    world_.run_for(1s);
  }
  scheduler.end_transfer(transfers[1], std::nullopt);
  world_.run_for(1s);
  EXPECT_EQ(transfers.size(), 5U);
}

TEST_F(TransferSchedulerTest, InterleavedFilesOnDiskStartSegmentBySegment) {
  TestDataset dataset(world_, limits_, kMiB, 5ms);
  dataset.add_files(7, 2);
  world_.run_for(1s);
  EXPECT_THAT(dataset.started_indexes, ElementsAre(0, 1, 3, 5, 2, 4, 6));
  EXPECT_EQ(limits_.disk_permits.get_available_count(), kDiskPermitCount - 1);
}

TEST_F(TransferSchedulerTest, WideWindowReadsSeveralSegmentsAtOnce) {
  TestDataset dataset(world_, limits_, kGiB, 5ms);
  dataset.add_files(1000, 3);
  world_.run_for(1s);
  EXPECT_EQ(dataset.started_indexes.size(), 1000);
  EXPECT_EQ(limits_.extra_disk_permits.get_available_count(), kExtraDiskPermitCount - 2);
  EXPECT_EQ(limits_.memory.get_available_count(), kTransferBudgetBytes);
}

TEST_F(TransferSchedulerTest, DatasetsAlternateOnTheLastPermitAndPriorityNeedsNone) {
  const Semaphore::Permit other_permits = limits_.disk_permits.try_acquire_permit(kDiskPermitCount - 1);
  TestDataset first(world_, limits_, kMiB, 5ms);
  TestDataset second(world_, limits_, kMiB, 5ms);
  TestDataset urgent(world_, limits_, kMiB, 5ms);
  urgent.has_priority = true;
  for (TestDataset* dataset : {&first, &second, &urgent}) dataset->add_files(1000, 1);
  for (int count = 0; count < 60'000 && second.started_indexes.size() < 2; ++count) world_.run_for(1ms);
  ASSERT_GE(second.started_indexes.size(), 2);
  EXPECT_EQ(first.started_indexes.size(), 1 + 2 * kSegmentBytes / kMiB);
  EXPECT_GT(urgent.started_indexes.size(), 100);
}

TEST_F(TransferSchedulerTest, DroppedFileDoesNotHoldBackTheNextOne) {
  TestDataset dataset(world_, limits_, kMiB, std::nullopt);
  dataset.dropped_index = 0;
  dataset.add_files(2, 1, 64 * kMiB);
  world_.run_for(10s);
  ASSERT_GT(dataset.started_indexes.size(), 2);
  EXPECT_THAT(std::span(dataset.started_indexes).subspan(1), Each(1));
  EXPECT_EQ(limits_.memory.get_available_count(), kTransferBudgetBytes);
}

}  // namespace
}  // namespace paldera
