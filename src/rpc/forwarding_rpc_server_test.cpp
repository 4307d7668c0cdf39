#include "rpc/forwarding_rpc_server.h"

#include <gmock/gmock.h>

#include "proto/shardlog.pb.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

class ForwardingRpcServerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kMaxQueuedCallCount = 8;

  ForwardingRpcServerTest() {
    server_.register_method<pb::ProbeReplica>(
        Access::kServer,
        [this](CallContext&, pb::ProbeReplica::Request request) -> Task<Result<pb::ProbeReplica::Response>> {
          started_indexes_.push_back(request.shard_id());
          co_return pb::ProbeReplica::Response();
        });
  }
  void TearDown() override {
    server_.stop_serving();
    channel_.close_channel();
  }

  void start_calls(std::uint32_t call_count) {
    for (std::uint32_t index = 0; index < call_count; ++index) {
      calls_.spawn_task([this, index]() -> Task<void> {
        pb::ProbeReplica::Request request;
        request.set_shard_id(index);
        outcomes_.push_back(to_status(co_await fixture_.get_rpc_client().call_method<pb::ProbeReplica>(
            fixture_.get_server_id(), request, world_.get_clock().get_deadline(1min))));
      });
    }
    world_.run_for(1s);
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_;
  const pb::ClusterMap map_ = make_test_cluster_map(1, 1, 0);
  ServerFixture fixture_{world_, etcd_, map_, ServerId{1}};
  SimulatedLoop& target_ = fixture_.get_host().add_loop();
  LoopChannel channel_{fixture_.get_runtime().loop, target_};
  ForwardingRpcServer server_{
      fixture_.get_rpc_server(),
      {channel_, get_text_audit_log(), 4 * kKiB* kMaxQueuedCallCount, [](MethodId, const Buffer&, CallContext&) {}}};
  std::vector<std::uint32_t> started_indexes_;
  std::vector<Status> outcomes_;
  TaskGroup calls_;
};

TEST_F(ForwardingRpcServerTest, StartsCallsInOrderAndBoundsThoseThatWait) {
  target_.get_clock().pause_own_loop();
  start_calls(kMaxQueuedCallCount + 1);
  ASSERT_EQ(outcomes_.size(), 1);
  EXPECT_TRUE(has_error(outcomes_[0], ErrorCode::kUnavailable));

  target_.get_clock().set_paused(false);
  start_calls(1);
  EXPECT_THAT(started_indexes_, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 0));
  EXPECT_EQ(std::ranges::count_if(outcomes_, &Status::is_ok), kMaxQueuedCallCount + 1);
}

TEST_F(ForwardingRpcServerTest, ClosedChannelStartsNoHandler) {
  target_.get_clock().pause_own_loop();
  start_calls(1);
  channel_.close_channel();
  target_.get_clock().set_paused(false);
  world_.run_for(1s);
  EXPECT_THAT(started_indexes_, testing::IsEmpty());
}

}  // namespace
}  // namespace paldera
