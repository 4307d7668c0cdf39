#include <gmock/gmock.h>

#include "proto/chunkstore.pb.h"
#include "proto/rpc.pb.h"
#include "rpc/envelope.h"
#include "support/matchers.h"
#include "support/server_fixture.h"

namespace paldera {
namespace {

constexpr ServerId kServerId{1};
const RpcLimits kLimits{.memory_bytes = 16 * kMiB, .connection_count = 64};

class RpcLimitsTest : public testing::Test {
 protected:
  RpcLimitsTest() { CHECK(server_->start_listener(address_, {}).is_ok()); }

  std::unique_ptr<RpcClient> create_client(std::string_view access_key) {
    pb::AccessKey key;
    key.set_access_key(std::string(access_key));
    if (access_key.starts_with("WRITER")) {
      pb::Grant& grant = *key.add_grants();
      grant.set_permission(pb::PERMISSION_WRITE);
      grant.set_path_prefix("/beamline");
    }
    key_ring_.update_key(key);
    auto client = RpcClient::create(client_runtime_, {key_ring_.get_credentials(access_key)});
    client->set_addresses(kServerId, {address_});
    return client;
  }

  template <typename Method>
  Task<Result<typename Method::Response>> call_server(RpcClient& client) {
    return client.call_method<Method>(kServerId, {}, world_.get_clock().get_deadline(1min));
  }

  // Returns the number of connections that the server accepted, up to `max_count`. They stay open.
  std::size_t open_connections(std::string_view access_key, std::size_t max_count) {
    for (std::size_t count = 0; count < max_count; ++count) {
      last_status_ =
          to_status(world_.run_task(call_server<pb::Ping>(*clients_.emplace_back(create_client(access_key)))));
      if (!last_status_.is_ok()) return count;
    }
    return max_count;
  }

  // Takes all connections with one key for each, whose name starts with `key_prefix`.
  void fill_connections(std::string_view key_prefix) {
    for (std::size_t index = 0; index < kLimits.connection_count; ++index) {
      ASSERT_EQ(open_connections(fmt::format("{}{}", key_prefix, index), 1), 1);
    }
  }

  // SealChunk then returns after the next notification of `released_`.
  void register_blocking_method() {
    server_->register_method<pb::SealChunk>(
        Access::kAnyKey, [this](CallContext&, pb::SealChunk::Request) -> Task<Result<pb::SealChunk::Response>> {
          co_await released_.wait();
          co_return pb::SealChunk::Response{};
        });
  }

  Task<void> make_blocking_call(RpcClient& client) {
    EXPECT_TRUE(is_ok(co_await call_server<pb::SealChunk>(client)));
    ++answered_count_;
  }

  Condition released_;
  std::size_t answered_count_ = 0;
  SimulatedWorld world_;
  const std::string address_ = "server:7000";
  Runtime runtime_ = world_.get_host("server").get_runtime();
  Runtime client_runtime_ = world_.get_host("client").get_runtime();
  KeyRing key_ring_{runtime_.clock, {.current = {.value = std::string(kTestClusterSecret)}}, "primary"};
  std::unique_ptr<RpcServer> server_ = RpcServer::create(runtime_, kServerId, key_ring_, kLimits);
  std::vector<std::unique_ptr<RpcClient>> clients_;
  Status last_status_;
};

TEST_F(RpcLimitsTest, ClientsAtTheConnectionLimitLockOutNeitherServersNorAdmins) {
  std::size_t total_count = open_connections("GREEDY", 100);
  EXPECT_EQ(total_count, kLimits.connection_count / 2);
  for (int index = 0; index < 100; ++index) total_count += open_connections(fmt::format("VISITOR{}", index), 2);
  EXPECT_EQ(total_count, kLimits.connection_count);
  ASSERT_TRUE(has_error(last_status_, ErrorCode::kUnavailable));
  EXPECT_THAT(last_status_.get_error().message, testing::HasSubstr("max_connections is 64"));

  EXPECT_EQ(open_connections(kAdminAccessKey, 100), kLimits.connection_count / 8);
  EXPECT_EQ(open_connections(kServerAccessKey, 100), 100);
  clients_.clear();
  world_.run_for(1s);
  EXPECT_EQ(open_connections("GREEDY", 100), kLimits.connection_count / 2);
}

TEST_F(RpcLimitsTest, WritersHaveReserveWhileReadersHoldAllConnections) {
  fill_connections("READER");
  EXPECT_EQ(open_connections("READER", 1), 0);
  EXPECT_EQ(open_connections("WRITER", 100), kLimits.connection_count / 16);
  EXPECT_EQ(open_connections("WRITER2", 1), 1);
}

TEST_F(RpcLimitsTest, NewConnectionsReplaceIdleOnesWhoseClientsReconnect) {
  fill_connections("WRITER");
  for (int round = 0; round < 2; ++round) {
    world_.run_for(6s);
    fill_connections(fmt::format("READER{}-", round));
    EXPECT_EQ(open_connections("READER", 1), 0);
  }
  world_.run_for(6s);
  EXPECT_TRUE(is_ok(world_.run_task(call_server<pb::Ping>(*clients_.front()))));
}

TEST_F(RpcLimitsTest, ConnectionsWithCallsInProgressAreNotReplaced) {
  register_blocking_method();
  fill_connections("READER");
  TaskGroup calls;
  for (const auto& client : clients_) calls.spawn_task(make_blocking_call(*client));
  world_.run_for(20s);
  EXPECT_EQ(open_connections("READER", 1), 0);
  released_.notify_all();
  world_.run_task(calls.join_tasks());
  EXPECT_EQ(answered_count_, kLimits.connection_count);
}

TEST_F(RpcLimitsTest, WaitingCallsOfReadersLeaveMemoryForWriters) {
  constexpr std::size_t kCallCount = 1000;  // Twice the memory for the messages of clients.
  register_blocking_method();
  const auto reader = create_client("READER");
  TaskGroup calls;
  for (std::size_t index = 0; index < kCallCount; ++index) calls.spawn_task(make_blocking_call(*reader));
  world_.run_for(100ms);
  const TimePoint start_time = world_.get_clock().get_time();
  EXPECT_EQ(open_connections("WRITER", 1), 1);
  EXPECT_LT(world_.get_clock().get_time() - start_time, 100ms);
  for (int round = 0; round < 3; ++round) {
    released_.notify_all();
    world_.run_for(100ms);
  }
  EXPECT_EQ(answered_count_, kCallCount);
}

TEST_F(RpcLimitsTest, NewConnectionsReplaceTheOldestUnauthenticatedOnes) {
  ASSERT_EQ(open_connections("VISITOR", 1), 1);
  TaskGroup tasks;
  std::size_t closed_count = 0;
  for (int index = 0; index < 1500; ++index) {
    tasks.spawn_task([&]() -> Task<void> {
      const auto connection = require_value(co_await client_runtime_.transport.open_connection(address_, {}));
      while ((co_await connection->receive_frame(kMaxFrameBytes)).is_ok()) {
      }
      ++closed_count;
    });
  }
  world_.run_for(1s);
  EXPECT_EQ(closed_count, 1500 - 1024);
  EXPECT_TRUE(is_ok(world_.run_task(call_server<pb::Ping>(*clients_.front()))));
  EXPECT_EQ(open_connections(kServerAccessKey, 1), 1);
}

// SealChunk stands for a commit, which waits for a log append that arrives behind other commits on a connection.
TEST_F(RpcLimitsTest, SmallRequestsOfAllServersShareOneLimitAndDoNotBlockOtherMethods) {
  constexpr std::size_t kServerCount = 20;
  constexpr std::size_t kCallsPerServer = 100;
  Condition appended;
  std::size_t active_count = 0;
  server_->register_method<pb::SealChunk>(
      Access::kServer, [&](CallContext&, pb::SealChunk::Request) -> Task<Result<pb::SealChunk::Response>> {
        ++active_count;
        co_await appended.wait();
        co_return pb::SealChunk::Response{};
      });
  server_->register_method<pb::AppendChunk>(
      Access::kServer, [&](CallContext&, pb::AppendChunk::Request) -> Task<Result<pb::AppendChunk::Response>> {
        appended.notify_all();
        co_return pb::AppendChunk::Response{};
      });
  ASSERT_EQ(open_connections(kServerAccessKey, kServerCount), kServerCount);
  std::size_t refused_count = 0;
  TaskGroup calls;
  for (std::size_t index = 0; index < kServerCount * kCallsPerServer; ++index) {
    calls.spawn_task([&, index]() -> Task<void> {
      const auto response = co_await call_server<pb::SealChunk>(*clients_[index % kServerCount]);
      EXPECT_TRUE(response.is_ok() || response.has_error(ErrorCode::kUnavailable));
      refused_count += response.is_ok() ? 0 : 1;
    });
  }
  world_.run_for(100ms);
  // One method gets half of the servers' quarter, and a request counts as 4 KiB and its frame.
  EXPECT_EQ(active_count, kLimits.memory_bytes / 8 / (4 * kKiB + sizeof(RequestEnvelope)));
  EXPECT_EQ(active_count + refused_count, kServerCount * kCallsPerServer);
  EXPECT_TRUE(is_ok(world_.run_task(call_server<pb::AppendChunk>(*clients_.front()))));
  world_.run_task(calls.join_tasks());
  EXPECT_EQ(active_count + refused_count, kServerCount * kCallsPerServer);
}

TEST_F(RpcLimitsTest, AbandonedRequestsOfAllConnectionsShareOneLimit) {
  ASSERT_EQ(open_connections("VISITOR", 2), 2);
  world_.get_host("server").get_clock().set_paused(true);
  std::array<Status, 2> statuses;
  TaskGroup waiting_calls;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    waiting_calls.spawn_task([&, index]() -> Task<void> {
      statuses.at(index) = to_status(co_await call_server<pb::Ping>(*clients_[index]));
    });
  }
  const Buffer payload = Buffer::allocate_zeroed(kMiB);
  const auto abandon_requests = [&](RpcClient& client, int count) {
    for (int index = 0; index < count; ++index) {
      const CallOptions options{world_.get_clock().get_deadline(1ms), Lane::kControl, {payload}};
      EXPECT_TRUE(
          has_error(world_.run_task(client.call_with_payload<pb::Ping>(kServerId, {}, options)), ErrorCode::kTimeout));
    }
    world_.run_for(1ms);
  };
  abandon_requests(*clients_[0], 100);
  abandon_requests(*clients_[1], 27);
  EXPECT_EQ(waiting_calls.get_task_count(), 2);
  abandon_requests(*clients_[1], 1);
  ASSERT_TRUE(has_error(statuses[1], ErrorCode::kUnavailable));
  EXPECT_THAT(statuses[1].get_error().message, testing::HasSubstr("requests that were abandoned"));

  world_.get_host("server").get_clock().set_paused(false);
  world_.run_task(waiting_calls.join_tasks());
  EXPECT_TRUE(is_ok(statuses[0]));
  EXPECT_TRUE(is_ok(world_.run_task(call_server<pb::Ping>(*clients_[1]))));
}

TEST_F(RpcLimitsTest, PacedResponsesAreBounded) {
  BytePacer pacer(runtime_.clock, 1e6);
  ASSERT_TRUE(is_ok(server_->start_listener("server:7001", {}, &pacer)));
  server_->register_method<pb::ReadChunk>(
      Access::kAnyKey, [](CallContext& call, pb::ReadChunk::Request) -> Task<Result<pb::ReadChunk::Response>> {
        call.response_payload = {Buffer::allocate_zeroed(256 * kKiB)};
        co_return pb::ReadChunk::Response{};
      });
  const auto client = create_client("VISITOR");
  client->set_addresses(kServerId, {"server:7001"});
  std::vector<Task<Result<pb::ReadChunk::Response>>> calls;
  for (int index = 0; index < 100; ++index) calls.push_back(call_server<pb::ReadChunk>(*client));
  const auto responses = world_.run_task(wait_for_all(std::move(calls)));
  // Four responses fit into the pacer's burst, and four into one key's half of the 2 MiB.
  EXPECT_EQ(std::ranges::count_if(responses, [](const auto& response) { return response.is_ok(); }), 8);
}

}  // namespace
}  // namespace paldera
