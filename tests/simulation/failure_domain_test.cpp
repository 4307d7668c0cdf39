// Sites whose servers share racks or hosts.
#include <gtest/gtest-spi.h>

#include "proto/hardware.pb.h"
#include "shardlog/shard_record.h"
#include "simulation/rack_faults.h"
#include "simulation/repair_fixture.h"
#include "simulation/simulator/storage_audit.h"
#include "support/test_racks.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

class FailureDomainTest : public RepairFixture {
 protected:
  // 4+4 on 18 servers.
  static SimulatedClusterOptions make_options(std::function<void(pb::SiteSettings&)> adjust_settings) {
    return {.server_count = 18,
            .data_chunk_count = 4,
            .parity_chunk_count = 4,
            .adjust_settings = std::move(adjust_settings)};
  }
  static void assign_racks(pb::SiteSettings& settings) { assign_server_groups(*settings.mutable_racks(), 18, 3); }

  // As `admin reload` does.
  void reload_settings(const std::function<void(pb::SiteSettings&)>& adjust_settings) {
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      SimulatedServer& server = get_server(index);
      adjust_settings(*server.get_options().configured_map.mutable_settings());
      if (server.get_node() == nullptr) continue;
      ASSERT_TRUE(is_ok(get_world().run_task(server.get_node()->reconfigure_node(server.get_options()))));
    }
  }

  bool wait_until_spread() {
    return wait_for_status(
        [](const pb::SiteStatus& status) {
          const pb::DomainStatus& domains = status.domains();
          return domains.disks_after_rack_loss() == 2 && status.degraded_segment_count() == 0 &&
                 domains.crowded_segment_count() + domains.crowded_shard_count() == 0;
        },
        5min);
  }

  // Counts the chunks that the running servers hold, so it does not depend on the status.
  void expect_spread_chunks(std::size_t max_count) {
    std::map<SegmentId, std::vector<ServerId>> holders;
    for (std::size_t index = 0; index < get_site().get_server_count(); ++index) {
      if (get_server(index).get_node() == nullptr) continue;
      for (const LocalChunk& chunk : list_data_chunks(index)) {
        holders[chunk.chunk_id.segment_id].push_back(get_server(index).get_id());
      }
    }
    EXPECT_FALSE(holders.empty());
    for (const auto& [segment_id, server_ids] : holders)
      EXPECT_TRUE(is_ok(check_rack_limit(get_site(), server_ids, max_count)));
    EXPECT_TRUE(is_ok(check_shards_are_spread(get_site())));
  }
};

TEST_F(FailureDomainTest, FilesSurviveAHostOfSeveralServersAndTwoDisks) {
  start_cluster(
      make_options([](pb::SiteSettings& settings) { assign_server_groups(*settings.mutable_hosts(), 18, 3); }));
  write_drained_files(30);
  expect_spread_chunks(2);
  EXPECT_EQ(get_status().domains().disks_after_host_loss(), 2);
  destroy_rack(get_world(), get_site(), ServerId{1});
  for (const std::size_t index : {3, 6}) get_server(index).cut_power();
  get_world().run_for(3min);
  expect_intact_files();
}

// A known issue: see journal/bug-full-host-is-not-refused.md.
// Every segment needs each of the six hosts, and the dead server's chunks do not fit on the other one of its host.
TEST_F(FailureDomainTest, RebuildFillsARequiredHost) {
  start_cluster({.server_count = 12,
                 .disk_size_bytes = 8 * kMiB,
                 .disk_model = {.transfer_bytes_per_second = 500'000},
                 .adjust_settings = [](pb::SiteSettings& settings) {
                   settings.set_chunk_size_bytes(64 * kKiB);
                   assign_server_groups(*settings.mutable_hosts(), 12, 2);
                 }});
  while (get_status().capacity_used_fraction() < 0.58) write_drained_files(4, 2 * kMiB);
  get_server(0).cut_power();
  get_world().run_for(10s);
  ASSERT_TRUE(wait_until_protected(0, 5min));
  const Buffer data = Buffer::allocate_zeroed(kMiB);
  const bool is_refused = get_world().run_task(client_->put_file("/b/p/d/f", data)).has_error(ErrorCode::kFull);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
}

// After a restart of all servers, a takeover needs replies from m of the m+1 chunks of the open log segment.
TEST_F(FailureDomainTest, SiteRestartsWithoutARack) {
  start_cluster(make_options(assign_racks));
  write_files(10);
  destroy_rack(get_world(), get_site(), ServerId{1});
  get_site().cut_power();
  for (std::size_t index = 3; index < get_site().get_server_count(); ++index) get_server(index).start_process();
  write_files(10);
  ASSERT_TRUE(wait_until_protected(0, 3min));
  expect_intact_files();
}

TEST_F(FailureDomainTest, StatusReportsTooFewHosts) {
  start_cluster(
      make_options([](pb::SiteSettings& settings) { assign_server_groups(*settings.mutable_hosts(), 18, 6); }));
  write_drained_files(3);
  const pb::DomainStatus domains = get_status().domains();
  EXPECT_TRUE(domains.has_too_few_hosts());
  EXPECT_EQ(domains.host_count(), 3);
  EXPECT_EQ(domains.disks_after_host_loss(), 1);
}

TEST_F(FailureDomainTest, ExistingDataIsSpreadWhenRacksAreSet) {
  start_cluster(make_options({}));
  write_drained_files(60);
  EXPECT_EQ(get_status().domains().disks_after_host_loss(), 3);
  EXPECT_FALSE(get_status().domains().has_disks_after_rack_loss());
  pb::SetRebalancing::Request request;
  request.set_is_paused(true);
  ASSERT_TRUE(is_ok(get_world().run_task(client_->call_site<pb::SetRebalancing>(request))));
  reload_settings(assign_racks);
  get_world().run_for(20s);
  EXPECT_EQ(get_status().domains().disks_after_rack_loss(), 1);
  EXPECT_GT(get_status().domains().crowded_segment_count(), 0);

  request.set_is_paused(false);
  ASSERT_TRUE(is_ok(get_world().run_task(client_->call_site<pb::SetRebalancing>(request))));
  ASSERT_TRUE(wait_until_spread());
  get_world().run_for(20s);
  EXPECT_TRUE(is_ok(audit_storage(*cluster_, get_site())));
  expect_intact_files();
}

TEST_F(FailureDomainTest, ShardsAreSpreadWhileAHomeServerIsDown) {
  start_cluster(make_options({}));
  write_drained_files(10);
  for (const std::size_t index : {6, 9}) get_server(index).cut_power();
  reload_settings(assign_racks);
  get_world().run_for(2min);
  ASSERT_TRUE(wait_until_spread());
  expect_spread_chunks(2);
}

TEST_F(FailureDomainTest, RepairAndEvacuationKeepTheSpreadWithoutFurtherMoves) {
  start_cluster(make_options(assign_racks));
  write_drained_files(40);
  pb::SetRebalancing::Request pause;
  pause.set_is_paused(true);
  ASSERT_TRUE(is_ok(get_world().run_task(client_->call_site<pb::SetRebalancing>(pause))));
  destroy_rack(get_world(), get_site(), ServerId{1});
  get_world().run_for(2min);
  ASSERT_TRUE(wait_until_protected());
  expect_spread_chunks(2);

  pb::SetServerMode::Request evacuation;
  evacuation.set_server_id(5);
  evacuation.set_mode(pb::SERVER_MODE_EVACUATING);
  ASSERT_TRUE(is_ok(get_world().run_task(client_->call_site<pb::SetServerMode>(evacuation))));
  get_world().run_for(2min);
  EXPECT_TRUE(list_data_chunks(4).empty());
  expect_spread_chunks(2);
  expect_intact_files();
}

// The campus: 8 racks of 5 servers at 10+4. The parameter is the rack that is lost. All start alike, so one loses the
// manager.
class RackLossTest : public FailureDomainTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  static constexpr int kBeamlineCount = 8;

  void start_campus(std::uint32_t shard_count) {
    start_cluster({.server_count = 40,
                   .data_chunk_count = 10,
                   .parity_chunk_count = 4,
                   .adjust_settings = [=](pb::SiteSettings& settings) {
                     settings.set_shard_count(shard_count);
                     settings.set_repair_grace_ns(Duration(10s).count());
                     assign_server_groups(*settings.mutable_racks(), 40, 5);
                   }});
  }

  void start_workloads(TaskGroup& workloads) {
    for (int index = 0; index < kBeamlineCount; ++index) {
      clients_.push_back(cluster_->connect_client(get_site(), fmt::format("detector-{}", index)));
      workloads.spawn_task(run_beamline(*clients_.back(), index));
    }
    workloads.spawn_task(run_reader(*client_));
    get_world().run_for(2s);
  }

  // Writes a file and reads an older one, until `is_stopped_`.
  Task<void> run_beamline(Client& client, int beamline_index) {
    Clock& clock = get_world().get_clock();
    for (int index = 0; !is_stopped_; ++index) {
      const std::string path = fmt::format("/bl{}/p/d/{}", beamline_index, index);
      const std::string bytes = get_world().get_random().generate_bytes(20'000);
      const TimePoint start_time = clock.get_time();
      EXPECT_TRUE(is_ok(co_await client.put_file(path, Buffer::copy_from(bytes))));
      max_stall_ = std::max(max_stall_, clock.get_time() - start_time);
      files_[path] = bytes;
      co_await clock.sleep_for(100ms);
    }
  }

  Task<void> run_reader(Client& client) {
    while (!is_stopped_) {
      const auto& [path, bytes] =
          *std::next(files_.begin(), static_cast<int>(get_world().get_random().generate_below(files_.size())));
      const auto reader = co_await client.open_file(path, RedirectPolicy::kRefuse);
      EXPECT_TRUE(is_ok(reader));
      if (!reader.is_ok()) co_return;
      const Result<BufferList> buffers = co_await (*reader)->read_range(0, bytes.size());
      EXPECT_TRUE(buffers.is_ok() && concatenate_buffers(*buffers).as_string_view() == bytes) << path;
      co_await get_world().get_clock().sleep_for(50ms);
    }
  }

  // Two servers outside the rack that hold the log and the replicas of a shard whose leader is inside it.
  std::vector<ServerId> choose_further_servers(ServerId rack_server_id) {
    for (std::uint32_t shard = 0;; ++shard) {
      const pb::ShardLogRecord record = get_site().get_shard_record(ShardId{shard});
      if (check_rack_limit(get_site(), {rack_server_id, ServerId{record.leader_id()}}, 1).is_ok()) continue;
      return {ServerId{record.replica_ids(1)}, ServerId{record.replica_ids(2)}};
    }
  }

  std::vector<std::unique_ptr<Client>> clients_;
  bool is_stopped_ = false;
  Duration max_stall_{};
};
INSTANTIATE_TEST_SUITE_P(Racks, RackLossTest, testing::Range(0U, 8U));

TEST_P(RackLossTest, LosesNothingAndStallsNoBeamlineWithTwoMoreDisks) {
  start_campus(40);
  write_drained_files(20);
  EXPECT_EQ(get_status().domains().disks_after_rack_loss(), 2);
  TaskGroup workloads;
  start_workloads(workloads);

  const ServerId rack_server_id{5 * GetParam() + 1};
  const std::vector<ServerId> further_servers = choose_further_servers(rack_server_id);
  destroy_rack(get_world(), get_site(), rack_server_id);
  // Over the racks, every pair of flash, capacity tier and state directory fails.
  for (std::uint32_t kinds = GetParam(); const ServerId server_id : further_servers) {
    SimulatedServer& server = get_site().get_server(server_id);
    if (kinds % 3 == 0) server.get_flash(0).is_dead = server.get_flash(1).is_dead = true;
    if (kinds % 3 == 1) server.get_host().get_store().fail_store();
    if (kinds % 3 == 2) server.get_disk(0).is_dead = true;
    kinds /= 3;
  }
  get_world().run_for(6s);
  is_stopped_ = true;
  get_world().run_task(workloads.join_tasks());
  EXPECT_LT(max_stall_, 1s) << to_seconds(max_stall_);
  RecordProperty("max_stall_ms", static_cast<int>(max_stall_ / 1ms));

  ASSERT_TRUE(wait_until_spread());
  get_world().run_for(5s);
  expect_spread_chunks(2);
  expect_intact_files();
}

using SuspectRackTest = RackLossTest;
INSTANTIATE_TEST_SUITE_P(Racks, SuspectRackTest, testing::Values(2U, 5U));

// A writer under load has given up one server of the lost rack, and one of another rack. A segment needs seven racks.
TEST_P(SuspectRackTest, FirstAttemptToOpenASegmentAvoidsTheLostRack) {
  start_campus(40);
  const ServerId lost_id{5 * GetParam() + 1};
  std::vector<pb::OpenSegment::Request> requests;
  for (std::uint32_t index = 1; requests.size() < 8; ++index) {
    pb::OpenSegment::Request request;
    request.set_dataset_path(fmt::format("/b/p/d{}", index));
    const ShardId shard_id = get_dataset_shard(client_->get_view().get_settings(), request.dataset_path());
    std::vector<ServerId> server_ids = shardlog::get_replicas(get_site().get_shard_record(shard_id));
    server_ids.push_back(lost_id);
    if (!check_rack_limit(get_site(), server_ids, 1).is_ok()) continue;  // Its log would stall.
    ASSERT_TRUE(is_ok(get_world().run_task(client_->put_file(request.dataset_path() + "/f", {}))));
    request.set_shard_id(to_integer(shard_id));
    request.set_client_id(index);
    request.add_excluded_server_ids(to_integer(lost_id));
    request.add_excluded_server_ids(1);
    requests.push_back(request);
  }
  destroy_rack(get_world(), get_site(), lost_id);
  const Clock& clock = get_world().get_clock();
  for (const pb::OpenSegment::Request& request : requests) {
    const TimePoint start_time = clock.get_time();
    EXPECT_TRUE(
        is_ok(get_world().run_task(client_->get_router().call_leader<pb::OpenSegment>(request, start_time + 10s))));
    // An attempt on a silent server takes at least 50 ms.
    EXPECT_LT((clock.get_time() - start_time) / 1ms, 25);
  }
}

// The parameter is the first of four neighbouring racks that are cut off, so some leaders lose all their followers.
using RackSplitTest = RackLossTest;
INSTANTIATE_TEST_SUITE_P(Racks, RackSplitTest, testing::Values(0U, 2U, 4U));

TEST_P(RackSplitTest, TheHalfWithEtcdContinues) {
  start_campus(80);
  TaskGroup workloads;
  for (int index = 0; index < 3 * kBeamlineCount; ++index) workloads.spawn_task(run_beamline(*client_, index));
  get_world().run_for(2s);
  for (std::uint32_t rack = GetParam(); rack < GetParam() + 4; ++rack) {
    destroy_rack(get_world(), get_site(), ServerId{5 * rack + 1});
  }
  get_world().run_for(4s);
  is_stopped_ = true;
  get_world().run_task(workloads.join_tasks());
  EXPECT_LT(max_stall_, 2s) << to_seconds(max_stall_);
  RecordProperty("max_stall_ms", static_cast<int>(max_stall_ / 1ms));
}

}  // namespace
}  // namespace paldera
