#include "hardware/change_policy.h"
#include "hardware/move_planner.h"
#include "rpc/conversions.h"
#include "simulation/fault_injector.h"
#include "simulation/repair_fixture.h"
#include "simulation/simulator/storage_audit.h"

namespace paldera {
namespace {

class HardwareChange : public RepairFixture {
 protected:
  template <typename Method>
  Result<typename Method::Response> call_for_server(std::size_t index, typename Method::Request request = {}) {
    request.set_server_id(to_integer(get_server(index).get_id()));
    return get_world().run_task(client_->call_site<Method>(request));
  }

  Status set_mode(std::size_t index, pb::ServerMode mode, Duration duration = 1h) {
    pb::SetServerMode::Request request;
    request.set_mode(mode);
    request.set_maintenance_duration_ns(duration.count());
    return to_status(call_for_server<pb::SetServerMode>(index, request));
  }

  Status set_device_evacuation(std::size_t index, std::uint64_t device_id, bool is_evacuating) {
    pb::SetDeviceEvacuation::Request request;
    request.set_device_id(device_id);
    request.set_is_evacuating(is_evacuating);
    return to_status(call_for_server<pb::SetDeviceEvacuation>(index, request));
  }

  // Returns what the server still holds when that becomes nothing, or after two minutes.
  std::string wait_until_evacuated(std::size_t index) {
    std::string remainder = "no answer";
    for (int count = 0; count < 120 && !remainder.empty(); ++count) {
      get_world().run_for(1s);
      const auto response = call_for_server<pb::GetServerAssignments>(index);
      if (response.is_ok()) remainder = describe_assignments(response->assignments());
    }
    return remainder;
  }

  void run_faults(std::uint64_t seed) {
    FaultInjector injector(*cluster_, {"client"}, seed);
    get_world().run_task(injector.inject_faults(6, 300ms));
  }

  double compute_disk_fill_spread() {
    std::vector<double> fills;
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      const std::vector<pb::DeviceInfo> devices = get_chunk_store(index).get_devices();
      const std::vector<DeviceStatistics> statistics = get_chunk_store(index).get_device_statistics();
      for (std::size_t device = 0; device < devices.size(); ++device) {
        if (devices[device].tier() != pb::TIER_CAPACITY) continue;
        fills.push_back(static_cast<double>(statistics[device].used_bytes) /
                        static_cast<double>(devices[device].size_bytes()));
      }
    }
    return std::ranges::max(fills) - std::ranges::min(fills);
  }

  struct Move {
    SegmentId segment_id;
    std::size_t server_index;
  };

  // Returns a segment and a server without a chunk of it, but with one of a later segment of the same shard.
  std::optional<Move> find_move_to_server_with_newer_segment() {
    for (std::size_t index = 1; index < get_site().get_server_count(); ++index) {
      std::set<SegmentId> held_ids;
      for (const LocalChunk& chunk : list_data_chunks(index)) held_ids.insert(chunk.chunk_id.segment_id);
      for (const LocalChunk& chunk : list_data_chunks(0)) {
        const SegmentId segment_id = chunk.chunk_id.segment_id;
        const auto next = held_ids.lower_bound(segment_id);
        if (next != held_ids.end() && *next != segment_id &&
            get_segment_shard(*next) == get_segment_shard(segment_id)) {
          return Move{segment_id, index};
        }
      }
    }
    return std::nullopt;
  }

  // Slow disks keep moves in progress for long enough that faults interrupt them.
  static SimulatedClusterOptions make_slow_options(std::uint64_t seed) {
    return {.seed = seed,
            .disk_size_bytes = 32 * kMiB,
            .disk_model = {.seek_time = 8ms, .transfer_bytes_per_second = 1'000'000},
            .scrub_period = 20s};
  }
};

class HardwareChangeUnderFaults : public HardwareChange, public testing::WithParamInterface<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, HardwareChangeUnderFaults, testing::Range<std::uint64_t>(1, 5));

TEST_P(HardwareChangeUnderFaults, EvacuatedServerHoldsNothingAndCanBeRemoved) {
  start_cluster(make_slow_options(GetParam()));
  write_drained_files(30, 600'000);
  ASSERT_TRUE(is_ok(set_mode(0, pb::SERVER_MODE_EVACUATING)));
  EXPECT_TRUE(call_for_server<pb::RemoveServer>(0).has_error(ErrorCode::kConflict));
  run_faults(GetParam());
  write_files(5);
  ASSERT_EQ(wait_until_evacuated(0), "");
  ASSERT_TRUE(is_ok(call_for_server<pb::RemoveServer>(0)));
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.servers_total() == 7; }));
  get_world().run_for(1min);
  EXPECT_TRUE(get_server(0).get_exit_status().has_error(ErrorCode::kInvalidArgument));
  ASSERT_TRUE(wait_until_protected());
  expect_exact_inventory();
  expect_intact_files();
}

TEST_P(HardwareChangeUnderFaults, RebalancingFillsAnEmptyServer) {
  start_cluster(make_slow_options(GetParam()));
  ASSERT_TRUE(is_ok(set_mode(7, pb::SERVER_MODE_EVACUATING)));
  write_drained_files(40, 600'000);
  ASSERT_GT(compute_disk_fill_spread(), 2 * kRebalancingTolerance);
  ASSERT_TRUE(is_ok(set_mode(7, pb::SERVER_MODE_ACTIVE)));
  run_faults(GetParam());
  get_world().run_for(3min);
  EXPECT_LE(compute_disk_fill_spread(), kRebalancingTolerance);
  EXPECT_TRUE(is_ok(audit_storage(*cluster_, get_site())));
  // A balanced site moves nothing more.
  const std::vector<LocalChunk> chunks = list_data_chunks(7);
  get_world().run_for(1min);
  EXPECT_TRUE(std::ranges::equal(chunks, list_data_chunks(7), {}, &LocalChunk::chunk_id, &LocalChunk::chunk_id));
  expect_intact_files();
}

TEST_F(HardwareChange, AMoveReadsOneChunkInsteadOfK) {
  start_cluster();
  write_drained_files(15);
  std::uint64_t held_bytes = 0;
  for (const LocalChunk& chunk : list_data_chunks(2)) held_bytes += chunk.length;
  ASSERT_TRUE(is_ok(set_mode(2, pb::SERVER_MODE_EVACUATING)));
  ASSERT_EQ(wait_until_evacuated(2), "");
  EXPECT_TRUE(list_data_chunks(2).empty());
  for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
    std::uint64_t read_bytes = 0;
    for (const auto& device : get_chunk_store(index).get_device_statistics()) read_bytes += device.repair_read_bytes;
    EXPECT_EQ(read_bytes >= held_bytes, index == 2);
    EXPECT_EQ(read_bytes > 0, index == 2);
  }
}

TEST_F(HardwareChange, AnOpenReaderFollowsTheMovesOfAllItsChunks) {
  start_cluster();
  write_drained_files(1);
  const auto& [path, bytes] = *files_.begin();
  const auto reader = require_value(get_world().run_task(client_->open_file(path, RedirectPolicy::kRefuse)));
  ASSERT_TRUE(is_ok(get_world().run_task(reader->read_range(0, 1))));
  for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
    ASSERT_TRUE(is_ok(set_mode(index, pb::SERVER_MODE_EVACUATING)));
    ASSERT_EQ(wait_until_evacuated(index), "");
    ASSERT_TRUE(is_ok(set_mode(index, pb::SERVER_MODE_ACTIVE)));
  }
  const BufferList buffers = require_value(get_world().run_task(reader->read_range(0, bytes.size())));
  EXPECT_TRUE(concatenate_buffers(buffers).as_string_view() == bytes);
}

// A move is the one way in which an old segment that is not degraded gets a chunk on a server that is down or removed.
TEST_F(HardwareChange, AMoveThatCommitsAfterItsDestinationWasRebuiltIsRepaired) {
  start_cluster();
  write_drained_files(60);
  const auto move = find_move_to_server_with_newer_segment();
  ASSERT_TRUE(move);
  const auto mover = require_value(
      get_world().run_task(Client::connect(client_->get_runtime(), get_site().make_client_options(kServerAccessKey))));
  const SegmentId segment_id = move->segment_id;
  pb::BeginRepair::Request begin;
  begin.set_shard_id(to_integer(get_segment_shard(segment_id)));
  begin.set_segment_id(to_integer(segment_id));
  begin.set_destination_server_id(to_integer(get_server(move->server_index).get_id()));
  const auto begun =
      require_value(get_world().run_task(mover->get_router().call_leader<pb::BeginRepair>(begin, kNoDeadline)));

  get_server(move->server_index).cut_power();
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.degraded_segment_count() > 0; }));
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.degraded_segment_count() == 0; }, 3min));
  pb::CommitRepair::Request commit;
  commit.set_shard_id(begin.shard_id());
  *commit.mutable_chunk_id() = to_proto(ChunkId{segment_id, 0, begun.segment().chunks(0).repair_generation()});
  commit.set_tier(pb::TIER_CAPACITY);
  ASSERT_TRUE(is_ok(get_world().run_task(mover->get_router().call_leader<pb::CommitRepair>(commit, kNoDeadline))));
  expect_exact_inventory();
  expect_intact_files();
}

TEST_F(HardwareChange, NoMoveStartsWhileARepairRuns) {
  start_cluster(make_slow_options(1));
  write_drained_files(60, 600'000);
  for (const std::size_t index : {0, 1}) get_server(3).get_flash(index).is_dead = true;
  get_server(3).get_disk(0).is_dead = get_server(3).get_disk(1).is_dead = true;
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.repair().running_count() > 0; }));
  ASSERT_TRUE(is_ok(set_mode(5, pb::SERVER_MODE_EVACUATING)));
  bool has_waited = false;
  ASSERT_TRUE(wait_for_status([&](const pb::SiteStatus& status) {
    if (status.repair().running_count() == 0) return true;
    EXPECT_EQ(status.moves().moved_bytes() + status.moves().running_count(), 0);
    has_waited |= status.moves().wait_cause() == "repair";
    return false;
  }));
  EXPECT_TRUE(has_waited);
  EXPECT_EQ(wait_until_evacuated(5), "");
  expect_intact_files();
}

TEST_F(HardwareChange, EvacuatedDevicesCanFailWithoutDamage) {
  start_cluster();
  write_files(15);
  const std::vector<pb::DeviceInfo> devices = get_chunk_store(0).get_devices();
  for (const std::size_t index : {0, 2}) ASSERT_TRUE(is_ok(set_device_evacuation(0, devices[index].device_id(), true)));
  EXPECT_TRUE(set_device_evacuation(0, devices[3].device_id(), true).has_error(ErrorCode::kConflict));
  write_drained_files(15);
  get_world().run_for(20s);
  const std::vector<DeviceStatistics> statistics = get_chunk_store(0).get_device_statistics();
  EXPECT_EQ(statistics[0].chunk_count + statistics[2].chunk_count, 0);
  const std::size_t moved_count = count_rebuilt_chunks();
  get_server(0).get_flash(0).is_dead = get_server(0).get_disk(0).is_dead = true;
  ASSERT_TRUE(wait_until_protected(2));
  EXPECT_EQ(count_rebuilt_chunks(), moved_count);
  expect_intact_files();
}

TEST_F(HardwareChange, MaintenanceSuspendsTheRebuildUntilItExpires) {
  start_cluster();
  write_drained_files(15);
  ASSERT_TRUE(is_ok(set_mode(0, pb::SERVER_MODE_MAINTENANCE, 10min)));
  get_world().run_for(5s);
  EXPECT_EQ(describe_active_roles(require_value(call_for_server<pb::GetServerAssignments>(0)).assignments()), "");
  get_server(0).cut_power();
  get_world().run_for(9min);
  EXPECT_EQ(count_rebuilt_chunks(), 0);
  EXPECT_GT(get_status().degraded_segment_count(), 0);
  get_world().run_for(1min);
  ASSERT_TRUE(wait_until_protected());
  EXPECT_EQ(get_status().servers(0).mode(), pb::SERVER_MODE_ACTIVE);
  expect_intact_files();
}

TEST_F(HardwareChange, LostSegmentBlocksMaintenanceUntilAllItsFilesAreRecordedAsLost) {
  start_cluster();
  std::vector<std::uint64_t> file_ids;
  for (const char* path : {"/b/p/d/first", "/b/p/d/second"}) {
    const Buffer bytes = Buffer::copy_from(get_world().get_random().generate_bytes(10'000));
    file_ids.push_back(require_value(get_world().run_task(client_->put_file(path, bytes))).sequence());
  }
  get_world().run_for(10s);
  for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
    for (const LocalChunk& chunk : list_data_chunks(index)) {
      ASSERT_TRUE(is_ok(get_world().run_task(get_chunk_store(index).delete_chunk(chunk.chunk_id))));
    }
  }
  get_site().kill_processes();
  for (std::size_t index = 0; index < get_site().get_server_count(); ++index) get_server(index).start_process();
  get_world().run_for(20s);
  ASSERT_TRUE(wait_for_status([](const pb::SiteStatus& status) { return status.repair().lost_segment_count() > 0; }));
  for (const std::uint64_t file_id : file_ids) {
    EXPECT_TRUE(has_error(set_mode(0, pb::SERVER_MODE_MAINTENANCE), ErrorCode::kConflict));
    pb::Mutation record;
    record.set_dataset_path("/b/p/d");
    record.mutable_record_lost_file()->set_file_id(file_id);
    ASSERT_TRUE(is_ok(get_world().run_task(client_->apply_mutation(record))));
  }
  EXPECT_TRUE(is_ok(set_mode(0, pb::SERVER_MODE_MAINTENANCE)));
}

TEST_F(HardwareChange, MaintenanceDoesNotDelayASegmentAtMarginOne) {
  start_cluster();
  write_drained_files(15);
  ASSERT_TRUE(is_ok(set_mode(0, pb::SERVER_MODE_MAINTENANCE)));
  get_server(0).cut_power();
  get_server(1).cut_power();
  get_world().run_for(20s);
  EXPECT_GT(count_rebuilt_chunks(), 0);
  EXPECT_FALSE(get_status().segments_by_margin().contains(1));
}

}  // namespace
}  // namespace paldera
