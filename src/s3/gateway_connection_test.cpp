#include "s3/gateway_connection.h"

#include <gtest/gtest.h>

#include "http/server.h"
#include "io/tcp_sockets.h"
#include "s3/protocol_extensions.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/reserved_address.h"

namespace paldera::s3 {
namespace {

class GatewayConnectionTest : public testing::Test {
 protected:
  const std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  Clock& clock_ = loop_->get_runtime().clock;
  const ReservedAddress reservation_{*loop_};
  const std::string address_ = reservation_.get_address();
};

TEST_F(GatewayConnectionTest, LimitsConcurrentHandshakes) {
  const auto acceptor = require_value(open_acceptor(loop_->get_io_context(), address_));
  auto connection = require_value(GatewayConnection::create(*loop_, {.endpoints = {"https://" + address_}}));
  std::vector<TcpSocket> sockets;
  const auto accept_without_handshakes = [&]() -> Task<void> {
    TaskGroup tasks;
    tasks.spawn_task([&]() -> Task<void> {
      while (true) sockets.push_back(require_value(co_await accept_socket(acceptor)));
    });
    for (int index = 0; index < 20; ++index) {
      tasks.spawn_task([&]() -> Task<void> { (void)co_await connection.send_request({.target = {"/"}}, kNoDeadline); });
    }
    while (sockets.size() < 4) co_await clock_.sleep_for(10ms);
    for (int index = 0; index < 20; ++index) co_await clock_.sleep_for(10ms);
  };
  run_bounded_task(*loop_, accept_without_handshakes());
  EXPECT_EQ(sockets.size(), 4);
}

TEST_F(GatewayConnectionTest, KeepsAGatewayThatAnswersOtherRequestsWhileItsProbesExpire) {
  int probe_count = 0;
  int attempt_count = 0;
  Condition probed;
  const auto handle_request = [&](http::Exchange& exchange) -> Task<void> {
    const std::string target = exchange.get_request().target;
    if (target.find(kSettingsParameter) != std::string::npos) {
      ++probe_count;
      probed.notify_all();
      co_await clock_.sleep_for(1h);
    }
    attempt_count += target == "/slow" ? 1 : 0;
    while (probe_count == 0) co_await probed.wait();
    if (target == "/slow") co_await clock_.sleep_for(3s);
    (void)co_await exchange.send_response({200}, "");
  };
  const auto server =
      require_value(http::Server::start(*loop_, {.address = address_, .handle_request = handle_request}));
  auto connection = require_value(GatewayConnection::create(
      *loop_, {.endpoints = {"http://" + address_, "http://" + address_}, .probe_timeout = 2s}));
  const auto send_requests = [&]() -> Task<void> {
    TaskGroup tasks;
    tasks.spawn_task([&]() -> Task<void> {
      co_await clock_.sleep_for(1s);
      EXPECT_TRUE((co_await connection.send_request({.target = {"/other"}}, kNoDeadline)).is_ok());
    });
    EXPECT_TRUE((co_await connection.send_request({.target = {"/slow"}}, kNoDeadline)).is_ok());
  };
  run_bounded_task(*loop_, send_requests());
  EXPECT_EQ(attempt_count, 1);
}

}  // namespace
}  // namespace paldera::s3
