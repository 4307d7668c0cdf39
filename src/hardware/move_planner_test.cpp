#include "hardware/move_planner.h"

#include <gtest/gtest.h>

namespace paldera {
namespace {

constexpr std::uint64_t kDiskBytes = 1000 * kMiB;

// Servers 1 to 6 have one disk each, with the server's id. Segments are on the source and on servers 2 to 4.
class MovePlannerTest : public testing::Test {
 protected:
  MovePlannerTest() {
    map_.mutable_settings()->set_parity_chunk_count(3);
    map_.mutable_settings()->set_failure_timeout_ns(Duration(500ms).count());
    for (std::uint32_t id = 1; id <= 6; ++id) {
      pb::ServerInfo& server = *map_.add_servers();
      server.set_server_id(id);
      pb::DeviceInfo& disk = *server.add_devices();
      disk.set_device_id(id);
      disk.set_tier(pb::TIER_CAPACITY);
      disk.set_size_bytes(kDiskBytes);
    }
  }

  void set_fill_percentages(const std::vector<std::uint64_t>& percentages, bool may_rebalance = true) {
    std::map<DeviceId, DeviceStatistics> statistics;
    for (std::size_t index = 0; index < percentages.size(); ++index) {
      statistics[DeviceId{index + 1}] = {.used_bytes = kDiskBytes / 100 * percentages[index], .chunk_count = 1};
    }
    planner_.update_hardware(map_, statistics, may_rebalance, TimePoint{});
  }

  std::variant<ChunkMove, NoMove> start_move(std::uint32_t source_id = 1) {
    pb::Segment segment;
    segment.set_segment_id(++last_segment_id_);
    segment.set_length(10 * kMiB);
    segment.set_is_sealed(true);
    for (const std::uint32_t id : {source_id, 2U, 3U, 4U}) {
      pb::ChunkLocation& chunk = *segment.add_chunks();
      chunk.set_server_id(id);
      chunk.set_device_id(id);
    }
    return planner_.start_move(segment, ServerId{source_id});
  }

  pb::ClusterMap map_;
  MovePlanner planner_;
  std::uint64_t last_segment_id_ = 0;
};

TEST_F(MovePlannerTest, EvacuatesToTheEmptiestServerWithoutAChunkOfTheSegment) {
  map_.mutable_servers(0)->set_mode(pb::SERVER_MODE_EVACUATING);
  set_fill_percentages({50, 0, 0, 0, 60, 40}, false);
  const ChunkMove move = std::get<ChunkMove>(start_move());
  EXPECT_EQ(move.destination_server_id, ServerId{6});
  EXPECT_EQ(move.request.margin(), 3);
}

// Servers 4 and 5 share a rack, so the emptier server 5 would be crowded.
TEST_F(MovePlannerTest, NeitherEvacuationNorRebalancingCrowdsARack) {
  map_.mutable_settings()->set_data_chunk_count(1);
  for (const std::uint32_t id : {4, 5})
    add_to_server_group(*map_.mutable_settings()->mutable_racks(), "r", ServerId{id});
  set_fill_percentages({80, 50, 50, 50, 0, 80});
  EXPECT_TRUE(has_cause(start_move(), NoMove::kUnnecessary));
  map_.mutable_servers(0)->set_mode(pb::SERVER_MODE_EVACUATING);
  set_fill_percentages({80, 50, 50, 50, 0, 80});
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(std::get<ChunkMove>(start_move()).destination_server_id, ServerId{6});
  EXPECT_TRUE(has_cause(start_move(), NoMove::kBusy));
}

TEST_F(MovePlannerTest, AnEvacuationWaitsForBusyDisksAndIsBlockedByFullOnes) {
  map_.mutable_servers(0)->set_mode(pb::SERVER_MODE_EVACUATING);
  map_.mutable_servers(4)->set_mode(pb::SERVER_MODE_MAINTENANCE);
  set_fill_percentages({50, 0, 0, 0, 0, 40});
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(std::get<ChunkMove>(start_move()).destination_server_id, ServerId{6});
  EXPECT_EQ(std::get<NoMove>(start_move()), NoMove::kBusy);
  set_fill_percentages({50, 0, 0, 0, 0, 95});
  EXPECT_EQ(std::get<NoMove>(start_move()), NoMove::kBlocked);
}

TEST_F(MovePlannerTest, RebalancesOnlyBeyondTheToleranceAndWhenPermitted) {
  set_fill_percentages({52, 50, 50, 50, 50, 48});
  EXPECT_TRUE(planner_.get_source_servers().empty());
  EXPECT_EQ(planner_.get_rebalancing_bytes(), 0);
  set_fill_percentages({52, 50, 50, 50, 50, 0}, false);
  EXPECT_TRUE(planner_.get_source_servers().empty());
  EXPECT_GT(planner_.get_rebalancing_bytes(), 0);
}

TEST_F(MovePlannerTest, CountsMovesThatTheReportsDoNotIncludeYet) {
  set_fill_percentages({60, 50, 50, 50, 50, 40});
  int move_count = 0;
  for (auto decision = start_move(); std::holds_alternative<ChunkMove>(decision); decision = start_move()) {
    planner_.finish_move(std::get<ChunkMove>(decision), {}, TimePoint{});
    ASSERT_LE(++move_count, 10);
  }
  EXPECT_GE(move_count, 8);
}

TEST_F(MovePlannerTest, DoesNotMoveChunksBackWhenTheReportsArriveEarly) {
  set_fill_percentages({60, 50, 50, 50, 50, 40});
  for (int count = 0; count < 8; ++count) planner_.finish_move(std::get<ChunkMove>(start_move()), {}, TimePoint{});
  set_fill_percentages({52, 50, 50, 50, 50, 48});
  EXPECT_TRUE(std::holds_alternative<NoMove>(start_move(6)));
}

}  // namespace
}  // namespace paldera
