// Servers whose metadata loop or main loop blocks while their other loops run.
#include "proto/site_loss.pb.h"
#include "simulation/client_fixture.h"
#include "simulation/replication_fixture.h"

namespace paldera {
namespace {

bool has_metadata_loop(SimulatedServer& server) {
  return &server.get_store_loop() != &server.get_host().get_loops().front();
}

class MetadataLoopTest : public ClientFixture {
 protected:
  // Returns a dataset whose shard is led by a server with a metadata loop, and that server.
  std::pair<std::string, SimulatedServer*> find_threaded_leader() {
    for (int index = 0; index < 100; ++index) {
      const std::string dataset = fmt::format("/b/p/d{}", index);
      const ShardId shard_id = get_dataset_shard(client_->get_settings(), dataset);
      SimulatedServer& leader = get_server(site_.get_shard_record(shard_id).leader_id());
      if (has_metadata_loop(leader)) return {dataset, &leader};
    }
    ADD_FAILURE() << "no leader has a metadata loop";
    return {"/b/p/d", &get_server(1)};
  }

  bool is_down_in_any_view(ServerId server_id) {
    for (std::size_t index = 0; index < site_.get_server_count(); ++index) {
      if (site_.get_server(index).get_node()->get_view().is_server_down(server_id)) return true;
    }
    return false;
  }

  void expect_takeover(const std::string& dataset, const Buffer& first_data) {
    const TimePoint start_time = get_time();
    const Buffer second_data = put_random_file(dataset + "/second", 1000);
    EXPECT_LT(get_time() - start_time, 5 * failure_timeout_);
    EXPECT_TRUE(has_contents(dataset + "/first", first_data));
    EXPECT_TRUE(has_contents(dataset + "/second", second_data));
  }

  SimulatedSite& site_ = cluster_.get_primary();
  const Duration failure_timeout_ = client_->get_view().get_failure_timeout();
};

TEST_F(MetadataLoopTest, AppendsAndHeartbeatsContinueWhileStoreBlocks) {
  const std::string dataset = "/b/p/d";
  const std::uint32_t leader_id =
      site_.get_shard_record(get_dataset_shard(client_->get_settings(), dataset)).leader_id();
  put_random_file(dataset + "/first", kRowBytes);
  const pb::Layout first_layout = get_layout(dataset + "/first");
  const auto& chunks = first_layout.segments(0).segment().chunks();
  const auto chunk = std::ranges::find_if(chunks, [&](const auto& candidate) {
    return candidate.server_id() != leader_id && has_metadata_loop(get_server(candidate.server_id()));
  });
  ASSERT_NE(chunk, chunks.end());
  SimulatedServer& server = get_server(chunk->server_id());
  const ChunkStore& chunk_store = server.get_node()->get_chunk_store();

  server.get_store_loop().get_clock().pause_own_loop();
  const TimePoint pause_time = get_time();
  const Buffer data = put_random_file(dataset + "/second", kRowBytes);
  EXPECT_GT(chunk_store.get_last_ingest_time(), pause_time);
  EXPECT_FALSE(world_.run_until([&] { return is_down_in_any_view(server.get_id()); }, 10 * failure_timeout_));
  EXPECT_TRUE(has_contents(dataset + "/second", data));
}

TEST_F(MetadataLoopTest, ServerIsDownWhileItsStoreHangs) {
  SimulatedServer& server = *find_threaded_leader().second;
  HostClock& clock = server.get_store_loop().get_clock();
  clock.pause_own_loop();
  EXPECT_TRUE(world_.run_until([&] { return is_down_in_any_view(server.get_id()); }, 30 * failure_timeout_));
  clock.set_paused(false);
  EXPECT_TRUE(cluster_.wait_until_ready(site_));
}

TEST_F(MetadataLoopTest, FollowerTakesOverWhileLeadersStoreBlocks) {
  const auto [dataset, leader] = find_threaded_leader();
  const Buffer data = put_random_file(dataset + "/first", 1000);
  leader->get_store_loop().get_clock().pause_own_loop();
  expect_takeover(dataset, data);
}

TEST_F(MetadataLoopTest, FollowerTakesOverWhileLeadersMainLoopHangs) {
  const auto [dataset, leader] = find_threaded_leader();
  const Buffer data = put_random_file(dataset + "/first", 1000);
  leader->get_host().get_clock().pause_own_loop();
  expect_takeover(dataset, data);
}

using MetadataLoopRoleTest = ReplicationFixture;

TEST_F(MetadataLoopRoleTest, PromotionIsAcknowledgedOnlyOnceMetadataLoopHasMap) {
  SimulatedServer& server = cluster_.get_north().get_server(0);
  ASSERT_TRUE(has_metadata_loop(server));
  world_.run_for(3s);  // Every server learns that the shards are compared.
  RpcClient& rpc_client = cluster_.get_north().get_server(1).get_node()->get_rpc_client();
  const auto promote_site = [&] {
    return run_task(
        rpc_client.call_method<pb::DeclarePrimaryLost>(server.get_id(), {}, world_.get_clock().get_deadline(1s)));
  };
  HostClock& clock = server.get_store_loop().get_clock();
  clock.pause_own_loop();
  EXPECT_TRUE(has_error(promote_site(), ErrorCode::kTimeout));
  EXPECT_EQ(server.get_node()->get_view().get_map().role(), pb::SITE_ROLE_PROMOTED);
  clock.set_paused(false);
  EXPECT_TRUE(is_ok(promote_site()));
}

}  // namespace
}  // namespace paldera
