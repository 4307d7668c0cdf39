#include "repair/repair_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "io/random.h"
#include "rpc/conversions.h"
#include "support/server_fixture.h"
#include "support/test_racks.h"

namespace paldera {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr std::uint32_t kDataCount = 3;
constexpr std::uint32_t kParityCount = 4;
constexpr std::uint32_t kChunkCount = kDataCount + kParityCount;
constexpr Duration kGracePeriod = 10min;

// Server n has one disk, whose id is also n.
class Scheduler : public testing::Test {
 protected:
  void create_site(std::uint32_t server_count, int tasks_per_disk = 2,
                   RepairPolicy policy = RepairPolicy::kMarginFirst) {
    scheduler_ = std::make_unique<RepairScheduler>(RepairOptions{.data_chunk_count = kDataCount,
                                                                 .parity_chunk_count = kParityCount,
                                                                 .grace_period = kGracePeriod,
                                                                 .policy = policy,
                                                                 .tasks_per_disk = tasks_per_disk});
    for (std::uint32_t id = 1; id <= server_count; ++id) {
      servers_.push_back({.server_id = ServerId{id}, .devices = {{.device_id = DeviceId{id}}}});
    }
    scheduler_->update_health(servers_);
  }

  void assign_racks(std::uint32_t rack_size) {
    pb::ClusterMap map = make_test_cluster_map(servers_.size(), kDataCount, kParityCount);
    assign_server_groups(*map.mutable_settings()->mutable_racks(), servers_.size(), rack_size);
    scheduler_->update_domains(FailureDomains(map));
  }

  void set_state(std::uint32_t server_id, pb::ServerState state) {
    servers_[server_id - 1].state = state;
    servers_[server_id - 1].down_since = now_;
    scheduler_->update_health(servers_);
  }

  // The first `damaged_count` chunks are damaged.
  void add_segment(std::uint64_t segment_id, int damaged_count,
                   const std::vector<std::uint32_t>& server_ids = {1, 2, 3, 4, 5, 6, 7}) {
    pb::Segment& segment = segments_[segment_id] = {};
    segment.set_segment_id(segment_id);
    segment.set_length(1000);
    segment.set_is_sealed(true);
    for (const std::uint32_t server_id : server_ids) {
      pb::ChunkLocation& location = *segment.add_chunks();
      location.set_server_id(server_id);
      location.set_device_id(server_id);
      location.set_tier(pb::TIER_CAPACITY);
      location.set_is_damaged(segment.chunks_size() <= damaged_count);
    }
    scheduler_->update_segment(segment, now_);
  }

  std::vector<RepairTask> start_tasks() {
    while (!scheduler_->update_queue(now_, 3)) EXPECT_FALSE(scheduler_->start_task(now_));
    std::vector<RepairTask> tasks;
    while (std::optional<RepairTask> task = scheduler_->start_task(now_)) tasks.push_back(*std::move(task));
    return tasks;
  }

  RepairTask start_only_task() {
    std::vector<RepairTask> tasks = start_tasks();
    EXPECT_EQ(tasks.size(), 1);
    return tasks.at(0);
  }

  void commit_task(const RepairTask& task) {
    pb::Segment& segment = segments_.at(task.request.chunk_id().segment_id());
    pb::ChunkLocation& location = *segment.mutable_chunks(static_cast<int>(task.request.chunk_id().index()));
    location.set_server_id(to_integer(task.destination_server_id));
    location.set_device_id(task.request.device_id());
    location.set_generation(location.generation() + 1);
    location.set_is_damaged(false);
    std::set<std::uint32_t> server_ids;
    for (const pb::ChunkLocation& chunk : segment.chunks()) server_ids.insert(chunk.server_id());
    EXPECT_EQ(server_ids.size(), kChunkCount) << "I4";
    pb::RepairChunk::Response response;
    *response.mutable_location() = location;
    scheduler_->finish_task(task.task_id, response, now_);
  }

  const RepairCounters& get_counters() { return scheduler_->get_counters(); }

  TimePoint now_{1h};
  std::vector<ServerHealth> servers_;
  std::map<std::uint64_t, pb::Segment> segments_;
  std::unique_ptr<RepairScheduler> scheduler_;
};

TEST_F(Scheduler, CountsASegmentAsBlockedWhileItsDestinationsRefuseIt) {
  create_site(9);
  add_segment(1, 1);
  pb::RepairChunk::Response refusal;
  *refusal.mutable_status() = to_proto(Status(Error{ErrorCode::kFull, "the disk is full"}));
  scheduler_->finish_task(start_only_task().task_id, refusal, now_);
  EXPECT_EQ(get_counters().blocked_segment_count, 1);
  now_ += 1min;
  commit_task(start_only_task());
  EXPECT_EQ(get_counters().blocked_segment_count, 0);
}

TEST_F(Scheduler, RepairsTheSegmentThatARackEndangersFirstWithinItsMargin) {
  create_site(16, 100);
  add_segment(1, 1, {1, 2, 5, 6, 9, 10, 13});
  add_segment(2, 1, {1, 5, 6, 7, 8, 9, 13});
  add_segment(3, 2, {1, 2, 3, 5, 9, 10, 13});
  assign_racks(4);
  std::vector<std::uint64_t> segment_ids;
  for (const RepairTask& task : start_tasks()) segment_ids.push_back(task.request.chunk_id().segment_id());
  EXPECT_THAT(segment_ids, ElementsAre(3, 2, 1));
  EXPECT_THAT(get_counters().segments_by_rack_margin, ElementsAre(Pair(-1, 1), Pair(0, 1), Pair(1, 1)));
}

TEST_F(Scheduler, RebuildsIntoTheRackThatHasRoom) {
  create_site(16, 4);
  assign_racks(4);
  for (std::uint32_t server_id = 1; server_id <= 4; ++server_id) servers_[server_id - 1].devices[0].has_space = false;
  scheduler_->update_health(servers_);
  for (int segment_id = 1; segment_id <= 20; ++segment_id) add_segment(segment_id, 1, {1, 2, 5, 6, 9, 10, 13});
  for (auto tasks = start_tasks(); !tasks.empty(); tasks = start_tasks()) {
    for (const RepairTask& task : tasks) {
      EXPECT_GT(task.destination_server_id, ServerId{13});
      commit_task(task);
    }
  }
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
}

TEST_F(Scheduler, RepairsOneChunkAtATimeInMarginOrder) {
  create_site(9, 100);
  add_segment(1, 1);
  add_segment(2, 3);
  add_segment(3, 0);
  EXPECT_THAT(get_counters().segments_by_margin, ElementsAre(Pair(1, 1), Pair(3, 1)));
  EXPECT_EQ(get_counters().remaining_bytes, 4000);

  std::vector<int> margins;
  for (auto tasks = start_tasks(); !tasks.empty(); tasks = start_tasks()) {
    for (const RepairTask& task : tasks) {
      margins.push_back(task.margin);
      commit_task(task);
    }
  }
  EXPECT_THAT(margins, ElementsAre(1, 3, 2, 3));
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
  EXPECT_EQ(get_counters().remaining_bytes, 0);
  EXPECT_EQ(get_counters().repaired_bytes, 4000);
}

TEST_F(Scheduler, StartsNothingWhileALowerMarginWaitsForItsDisks) {
  create_site(20, 1);
  add_segment(1, 3);
  add_segment(2, 3);
  add_segment(3, 1, {11, 12, 13, 14, 15, 16, 17});
  const RepairTask task = start_only_task();
  EXPECT_EQ(task.margin, 1);
  EXPECT_EQ(task.lowest_waiting_margin, 1);
}

TEST_F(Scheduler, LowerMarginDoesNotWaitForSlotsOfHigherMargins) {
  create_site(9, 1);
  for (std::uint64_t id = 1; id <= 5; ++id) add_segment(id, 1);
  EXPECT_FALSE(start_tasks().empty());
  add_segment(6, 3);
  EXPECT_EQ(start_only_task().margin, 1);
}

TEST_F(Scheduler, ReplacesARunningRepairWhenItsMarginFalls) {
  create_site(9);
  add_segment(1, 1);
  const RepairTask first = start_only_task();
  add_segment(1, 3);
  const RepairTask second = start_only_task();
  EXPECT_EQ(second.request.margin(), 1);
  EXPECT_EQ(second.request.chunk_id().index(), first.request.chunk_id().index());
  scheduler_->finish_task(first.task_id, {}, now_);
  EXPECT_TRUE(start_tasks().empty());
}

TEST_F(Scheduler, StuckRepairSuspendsLessUrgentOnesForOneMinute) {
  create_site(9);
  EXPECT_EQ(scheduler_->get_urgent_margin(now_), 3);
  add_segment(1, 3);
  EXPECT_EQ(scheduler_->get_urgent_margin(now_), 1);
  start_only_task();
  EXPECT_EQ(scheduler_->get_urgent_margin(now_ + 59s), 1);
  EXPECT_EQ(scheduler_->get_urgent_margin(now_ + 60s), 3);
}

TEST_F(Scheduler, SegmentThatAwaitsARetrySuspendsLessUrgentRepairs) {
  create_site(9);
  add_segment(1, 3);
  scheduler_->finish_task(start_only_task().task_id, {}, now_);
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_EQ(scheduler_->get_urgent_margin(scheduler_->get_wakeup_time()), 1);
}

TEST_F(Scheduler, DemotesARunningRepairWhenAServerHasReconciled) {
  create_site(9);
  set_state(7, pb::SERVER_STATE_RECONCILING);
  add_segment(1, 1);
  const RepairTask task = start_only_task();
  EXPECT_EQ(scheduler_->get_urgent_margin(now_), 2);
  set_state(7, pb::SERVER_STATE_UP);
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_EQ(scheduler_->get_urgent_margin(now_), 3);
  EXPECT_THAT(scheduler_->take_demotions(),
              ElementsAre(testing::FieldsAre(task.destination_server_id, SegmentId{1}, 3)));
}

TEST_F(Scheduler, RepairThatKeepsFailingSuspendsNoOthers) {
  create_site(9);
  add_segment(1, 3);
  for (const std::uint32_t expected_margin : {1, 1, 1, 3, 3}) {
    const RepairTask task = start_only_task();
    EXPECT_EQ(scheduler_->get_urgent_margin(now_), expected_margin);
    scheduler_->finish_task(task.task_id, {}, now_);
    now_ += 10s;
  }
}

TEST_F(Scheduler, ShortRestartStartsNoRebuild) {
  create_site(9);
  set_state(7, pb::SERVER_STATE_DOWN);
  add_segment(1, 0);
  now_ += kGracePeriod - 1s;
  EXPECT_TRUE(start_tasks().empty());
  set_state(7, pb::SERVER_STATE_RECONCILING);
  now_ += 1h;
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_THAT(get_counters().segments_by_margin, ElementsAre(Pair(3, 1)));
  set_state(7, pb::SERVER_STATE_UP);
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
}

TEST_F(Scheduler, GracePeriodShrinksToZeroAtMarginOne) {
  create_site(12);
  for (const std::uint32_t server_id : {1, 2, 3}) set_state(server_id, pb::SERVER_STATE_DOWN);
  add_segment(1, 0);
  const TimePoint failure_time = now_;
  for (const Duration expected_delay : {Duration::zero(), kGracePeriod / 2, kGracePeriod}) {
    const RepairTask task = start_only_task();
    EXPECT_EQ(now_ - failure_time, expected_delay);
    EXPECT_TRUE(task.request.is_server_down());
    commit_task(task);
    EXPECT_TRUE(start_tasks().empty());
    now_ = scheduler_->get_wakeup_time();
  }
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
}

TEST_F(Scheduler, ChunkWithinItsGraceBlocksNoOtherRepair) {
  create_site(16);
  set_state(6, pb::SERVER_STATE_DOWN);
  set_state(7, pb::SERVER_STATE_DOWN);
  add_segment(1, 0);
  add_segment(2, 1, {8, 9, 10, 11, 12, 13, 7});
  const RepairTask task = start_only_task();
  EXPECT_EQ(task.request.chunk_id().segment_id(), 2);
  EXPECT_EQ(task.request.chunk_id().index(), 0);
  EXPECT_THAT(task.request.source_indexes(), testing::UnorderedElementsAre(1, 2, 3, 4, 5));
}

TEST_F(Scheduler, RebuildsOntoTheServerThatLostTheChunk) {
  create_site(kChunkCount);
  add_segment(1, 1);
  EXPECT_EQ(start_only_task().destination_server_id, ServerId{1});
}

TEST_F(Scheduler, BlockedSegmentWaitsWithoutTimerUntilADiskHasSpace) {
  create_site(kChunkCount);
  servers_[0].devices[0].has_space = false;
  scheduler_->update_health(servers_);
  add_segment(1, 1);
  add_segment(2, 1, {2, 1, 3, 4, 5, 6, 7});
  commit_task(start_only_task());
  EXPECT_EQ(get_counters().blocked_segment_count, 1);
  EXPECT_EQ(scheduler_->get_wakeup_time(), kNoDeadline);
  servers_[0].devices[0].has_space = true;
  scheduler_->update_health(servers_);
  EXPECT_EQ(start_only_task().request.chunk_id().segment_id(), 1);
}

TEST_F(Scheduler, LostSegmentIsRepairedWhenAServerReturns) {
  create_site(9);
  for (std::uint32_t index = 0; index < kParityCount; ++index) servers_[index].devices[0].is_failed = true;
  set_state(7, pb::SERVER_STATE_DOWN);
  add_segment(1, kParityCount);
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_EQ(get_counters().lost_segment_count, 1);
  EXPECT_THAT(get_counters().segments_by_margin, ElementsAre(Pair(-1, 1)));
  set_state(7, pb::SERVER_STATE_UP);
  EXPECT_EQ(start_only_task().margin, 0);
  EXPECT_EQ(get_counters().lost_segment_count, 0);
}

TEST_F(Scheduler, LostSegmentOnWorkingDevicesGetsABoundedNumberOfAttempts) {
  create_site(9);
  add_segment(1, kParityCount + 1);
  pb::RepairChunk::Response response;
  response.mutable_status()->set_code(static_cast<std::uint32_t>(ErrorCode::kChecksumMismatch));
  for (int attempt_index = 0; attempt_index < 5; ++attempt_index) {
    scheduler_->finish_task(start_only_task().task_id, response, now_);
    now_ += 1min;
  }
  EXPECT_TRUE(start_tasks().empty());
  EXPECT_EQ(get_counters().lost_segment_count, 1);
}

TEST_F(Scheduler, FailedAttemptBacksOffAndChoosesDifferently) {
  create_site(9);
  add_segment(1, 1);
  const RepairTask first = start_only_task();
  pb::RepairChunk::Response response;
  response.mutable_status()->set_code(static_cast<std::uint32_t>(ErrorCode::kIoError));
  response.add_failed_source_indexes(first.request.source_indexes(5));
  scheduler_->finish_task(first.task_id, response, now_);
  EXPECT_TRUE(start_tasks().empty());
  now_ = scheduler_->get_wakeup_time();
  const RepairTask second = start_only_task();
  EXPECT_NE(second.destination_server_id, first.destination_server_id);
  EXPECT_EQ(second.request.source_indexes(5), first.request.source_indexes(5));
  EXPECT_NE(second.request.source_indexes(0), first.request.source_indexes(0));
}

TEST_F(Scheduler, RestartsARepairWhoseDestinationGoesDown) {
  create_site(9);
  servers_[0].devices[0].is_failed = true;
  scheduler_->update_health(servers_);
  add_segment(1, 1);
  const RepairTask first = start_only_task();
  set_state(to_integer(first.destination_server_id), pb::SERVER_STATE_DOWN);
  EXPECT_NE(start_only_task().destination_server_id, first.destination_server_id);
  EXPECT_EQ(scheduler_->get_running_count(), 1);
}

TEST_F(Scheduler, OlderListingDoesNotUndoARepair) {
  create_site(9);
  add_segment(1, 2);
  const pb::Segment older_listing = segments_[1];
  commit_task(start_only_task());
  scheduler_->update_segment(older_listing, now_);
  EXPECT_THAT(get_counters().segments_by_margin, ElementsAre(Pair(3, 1)));
}

TEST_F(Scheduler, DropsEmptySealedSegments) {
  create_site(9);
  add_segment(1, 2);
  segments_[1].set_length(0);
  scheduler_->update_segment(segments_[1], now_);
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
  EXPECT_EQ(get_counters().remaining_bytes, 0);
}

TEST_F(Scheduler, ConventionalPolicyServesInArrivalOrderFromFixedSources) {
  create_site(9, 100, RepairPolicy::kConventional);
  add_segment(1, 1);
  add_segment(2, 3);
  const std::vector<RepairTask> tasks = start_tasks();
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_THAT(tasks[0].request.source_indexes(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(tasks[1].request.source_indexes(), ElementsAre(3, 4, 5, 6));
}

TEST_F(Scheduler, RandomDamageConvergesInOrderWithBalancedBoundedLoad) {
  constexpr std::uint32_t kServerCount = 20;
  constexpr int kTasksPerDisk = 4;
  create_site(kServerCount, kTasksPerDisk);
  SeededRandom random(1);
  std::vector<std::uint32_t> server_ids(kServerCount);
  std::iota(server_ids.begin(), server_ids.end(), 1);
  for (std::uint64_t id = 1; id <= 3000; ++id) {
    random.shuffle_elements(server_ids);
    add_segment(id, 1 + static_cast<int>(random.generate_below(3)), {server_ids.begin(), server_ids.begin() + 7});
  }

  std::map<std::uint64_t, int> read_counts;
  for (auto tasks = start_tasks(); !tasks.empty(); tasks = start_tasks()) {
    std::map<std::pair<std::uint64_t, int>, int> task_counts;
    for (const RepairTask& task : tasks) {
      EXPECT_LE(task.margin, task.lowest_waiting_margin.value_or(task.margin));
      const pb::Segment& segment = segments_.at(task.request.chunk_id().segment_id());
      for (int source = 0; std::cmp_less(source, kDataCount); ++source) {
        const auto device_id = segment.chunks(static_cast<int>(task.request.source_indexes(source))).device_id();
        ++read_counts[device_id];
        EXPECT_LE((++task_counts[{device_id, task.margin}]), kTasksPerDisk);
      }
      commit_task(task);
    }
  }
  EXPECT_EQ(scheduler_->get_segment_count(), 0);
  const double mean_count = static_cast<double>(get_counters().repaired_bytes) / 1000 * kDataCount / kServerCount;
  for (const auto& [device_id, read_count] : read_counts) EXPECT_LT(read_count, 1.05 * mean_count) << device_id;
}

}  // namespace
}  // namespace paldera
