#include <gmock/gmock.h>

#include "proto/chunkstore.pb.h"
#include "rpc/envelope.h"
#include "rpc/handshake.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

constexpr ServerId kServerId{1};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    // Echoes the payload after `length` milliseconds, and records the order of arrival.
    server_->get_rpc_server().register_method<pb::ReadChunk>(
        Access::kAnyKey,
        [this](CallContext& call, pb::ReadChunk::Request request) -> Task<Result<pb::ReadChunk::Response>> {
          arrived_offsets_.push_back(request.offset());
          co_await server_->get_runtime().clock.sleep_for(std::chrono::milliseconds(request.length()));
          call.response_payload = {call.request_payload};
          co_return pb::ReadChunk::Response{};
        });
    server_->get_rpc_server().register_method<pb::SealChunk>(
        Access::kServer, [](CallContext&, pb::SealChunk::Request) -> Task<Result<pb::SealChunk::Response>> {
          co_return Error{ErrorCode::kDataLoss, "too short"};
        });
  }

  std::unique_ptr<RpcClient> create_client(Credentials credentials,
                                           std::vector<std::string> addresses = {"primary-1:7000"}) {
    auto client = RpcClient::create(world_.get_host("client").get_runtime(), {std::move(credentials)});
    client->set_addresses(kServerId, std::move(addresses));
    return client;
  }

  Task<Result<Reply<pb::ReadChunk::Response>>> call_echo(RpcClient& client, std::uint64_t offset = 0,
                                                         std::uint64_t delay_ms = 0, Duration timeout = 1min) {
    pb::ReadChunk::Request request;
    request.set_offset(offset);
    request.set_length(delay_ms);
    return client.call_with_payload<pb::ReadChunk>(
        kServerId, request,
        {world_.get_clock().get_deadline(timeout), Lane::kBulk, {Buffer::copy_from("ab"), Buffer::copy_from("c")}});
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_;
  std::optional<ServerFixture> server_{std::in_place, world_, etcd_, make_test_cluster_map(1), kServerId};
  Credentials admin_ = derive_credentials(kTestClusterSecret, kAdminAccessKey);
  std::vector<std::uint64_t> arrived_offsets_;
};

TEST_F(RpcTest, CallsStartInOrderAndCarryPayloads) {
  const auto client = create_client(admin_);
  std::vector<Task<Result<Reply<pb::ReadChunk::Response>>>> calls;
  for (std::uint64_t offset = 0; offset < 4; ++offset) calls.push_back(call_echo(*client, offset, 10 - offset));
  for (const auto& reply : world_.run_task(wait_for_all(std::move(calls)))) {
    EXPECT_EQ(require_value(reply).payload.as_string_view(), "abc");
  }
  EXPECT_THAT(arrived_offsets_, testing::ElementsAre(0, 1, 2, 3));
}

TEST_F(RpcTest, AConnectionMovesToALaterIoLoopWithItsCallsInOrder) {
  const auto client = create_client(admin_);
  std::vector<std::uint64_t> expected_offsets;
  std::vector<LoopTag> loop_tags;
  TaskGroup calls;
  for (std::uint64_t offset = 0; offset < 40; ++offset) {
    if (offset == 20) world_.get_host("client").add_io_loops(1);
    expected_offsets.push_back(offset);
    calls.spawn_task([&, offset]() -> Task<void> {
      const Buffer payload = require_value(co_await call_echo(*client, offset, 5)).payload;
      EXPECT_EQ(payload.as_string_view(), "abc");
      loop_tags.push_back(payload.get_loop_tag());
    });
    world_.run_for(1ms);
  }
  world_.run_task(calls.join_tasks());
  EXPECT_EQ(arrived_offsets_, expected_offsets);
  EXPECT_EQ(loop_tags.front(), kNoLoopTag);
  EXPECT_EQ(loop_tags.back(), LoopTag{1});
}

TEST_F(RpcTest, RequestsOfAllClientsShareOneMemoryLimitAndDoNotBlockServers) {
  constexpr std::size_t kClientCount = 40;
  constexpr std::uint64_t kPayloadBytes = 16 * kMiB;
  const Buffer payload = Buffer::allocate_zeroed(kPayloadBytes);
  std::uint64_t active_bytes = 0;
  std::uint64_t peak_bytes = 0;
  std::size_t completed_count = 0;
  server_->get_rpc_server().register_method<pb::AppendChunk>(
      Access::kAnyKey, [&](CallContext& call, pb::AppendChunk::Request) -> Task<Result<pb::AppendChunk::Response>> {
        if (call.principal->is_server()) co_return pb::AppendChunk::Response{};
        peak_bytes = std::max(peak_bytes, active_bytes += call.request_payload.size());
        co_await server_->get_runtime().clock.sleep_for(10s);
        active_bytes -= call.request_payload.size();
        co_return pb::AppendChunk::Response{};
      });
  const auto call_append = [&](RpcClient& client, Duration timeout) {
    return client.call_with_payload<pb::AppendChunk>(
        kServerId, {}, {world_.get_clock().get_deadline(timeout), Lane::kBulk, {payload}});
  };
  TaskGroup calls;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    calls.spawn_task([&, client = create_client(admin_)]() -> Task<void> {
      completed_count += (co_await call_append(*client, 5min)).is_ok() ? 1 : 0;
    });
  }
  world_.run_for(5s);
  EXPECT_TRUE(world_.run_task(call_append(server_->get_rpc_client(), 1s)).is_ok());
  world_.run_task(calls.join_tasks());
  EXPECT_EQ(completed_count, kClientCount);
  EXPECT_LE(peak_bytes, RpcLimits().memory_bytes / 16);
  EXPECT_GE(peak_bytes, RpcLimits().memory_bytes / 16 - kPayloadBytes);
}

TEST_F(RpcTest, RefusesWrongSecretsAndUnknownKeys) {
  for (const Credentials& credentials :
       {Credentials{admin_.access_key, "wrong"}, derive_credentials("another cluster", kAdminAccessKey),
        derive_credentials(kTestClusterSecret, "UNKNOWN")}) {
    EXPECT_TRUE(has_error(world_.run_task(call_echo(*create_client(credentials))), ErrorCode::kUnauthenticated));
  }
  EXPECT_TRUE(arrived_offsets_.empty());
}

TEST_F(RpcTest, ReservesServerMethodsAndReturnsHandlerErrors) {
  const Deadline deadline = world_.get_clock().get_deadline(1s);
  EXPECT_TRUE(has_error(world_.run_task(create_client(admin_)->call_method<pb::SealChunk>(kServerId, {}, deadline)),
                        ErrorCode::kPermissionDenied));
  EXPECT_TRUE(has_error(world_.run_task(server_->get_rpc_client().call_method<pb::SealChunk>(kServerId, {}, deadline)),
                        ErrorCode::kDataLoss));
}

TEST_F(RpcTest, RevocationReachesOpenConnections) {
  pb::AccessKey key;
  key.set_access_key("VISITOR");
  server_->get_key_ring().set_refresh_function([&]() -> Task<Status> {
    server_->get_key_ring().update_key(key);
    co_return Status{};
  });
  const auto client = create_client(derive_credentials(kTestClusterSecret, "VISITOR"));
  EXPECT_TRUE(is_ok(world_.run_task(call_echo(*client))));
  key.set_is_revoked(true);
  server_->get_key_ring().update_key(key);
  key.set_is_revoked(false);
  server_->get_key_ring().update_key(key);
  EXPECT_TRUE(has_error(world_.run_task(call_echo(*client)), ErrorCode::kUnauthenticated));
}

TEST_F(RpcTest, KeyIsUnknownOnlyAfterSuccessfulRefresh) {
  Status refresh_status = Error{ErrorCode::kUnavailable, "no coordinator"};
  server_->get_key_ring().set_refresh_function([&]() -> Task<Status> { co_return refresh_status; });
  EXPECT_TRUE(
      has_error(world_.run_task(server_->get_key_ring().resolve_principal("VISITOR")), ErrorCode::kUnavailable));
  refresh_status = {};
  EXPECT_TRUE(
      has_error(world_.run_task(server_->get_key_ring().resolve_principal("VISITOR")), ErrorCode::kUnauthenticated));
}

TEST_F(RpcTest, DistinguishesSlowHandlersFromSilentAndDeadServers) {
  const auto client = create_client(admin_);
  EXPECT_TRUE(is_ok(world_.run_task(call_echo(*client, 0, 30'000))));
  EXPECT_TRUE(has_error(world_.run_task(call_echo(*client, 0, 2000, 1s)), ErrorCode::kTimeout));
  server_->get_host().get_clock().set_paused(true);
  EXPECT_TRUE(has_error(world_.run_task(call_echo(*client)), ErrorCode::kUnavailable));
  server_->get_host().get_clock().set_paused(false);
  EXPECT_TRUE(is_ok(world_.run_task(call_echo(*client))));
  server_.reset();
  EXPECT_TRUE(has_error(world_.run_task(call_echo(*client, 0, 0, 10ms)), ErrorCode::kUnavailable));
}

TEST_F(RpcTest, UsesBothLinksAndAvoidsTheCutOne) {
  std::array<SimulatedLink, 2> links;
  const std::vector<std::string> addresses{"primary-1:7001", "primary-1:7002"};
  for (std::size_t index = 0; index < links.size(); ++index) {
    ASSERT_TRUE(is_ok(server_->get_rpc_server().start_listener(addresses[index], {})));
    world_.get_network().route_address(addresses[index], links[index], links[index]);
  }
  auto client = create_client(admin_, addresses);
  const auto count_failures = [&] {
    int failure_count = 0;
    for (int call_index = 0; call_index < 40; ++call_index) {
      failure_count += static_cast<int>(!world_.run_task(call_echo(*client, 0, 100)).is_ok());
    }
    return failure_count;
  };
  links[0].is_cut = true;
  EXPECT_EQ(count_failures(), 1);
  links[0] = {};
  EXPECT_EQ(count_failures(), 0);
  EXPECT_GT(links[0].transferred_bytes, 500);
  client.reset();
  server_.reset();
}

TEST_F(RpcTest, MalformedFrameClosesOnlyItsConnection) {
  const auto client = create_client(admin_);
  ASSERT_TRUE(is_ok(world_.run_task(call_echo(*client))));
  const Runtime runtime = world_.get_host("client").get_runtime();
  const auto connection = require_value(world_.run_task(runtime.transport.open_connection("primary-1:7000", {})));
  ASSERT_TRUE(is_ok(world_.run_task(authenticate_to_server(*connection, runtime.random, admin_, kServerId))));
  connection->send_frame("short", {});
  EXPECT_TRUE(has_error(world_.run_task(connection->receive_frame(kMaxFrameBytes)), ErrorCode::kUnavailable));
  EXPECT_TRUE(is_ok(world_.run_task(call_echo(*client))));
}

}  // namespace
}  // namespace paldera
