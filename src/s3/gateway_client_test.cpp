#include "s3/gateway_client.h"

#include <gtest/gtest.h>

#include "http/server.h"
#include "io/base64.h"
#include "s3/errors.h"
#include "s3/protocol_extensions.h"
#include "s3/request_handler.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/reserved_address.h"

namespace paldera::s3 {
namespace {

constexpr std::string_view kContent = "0123456789";
constexpr Duration kTimeout = 2s;

// A gateway with one file. `interfere_` can answer a request for it instead, and then returns true.
class GatewayClientTest : public testing::Test {
 protected:
  Task<void> handle_request(http::Exchange& exchange) {
    if (exchange.get_request().target.find(kSettingsParameter) != std::string::npos) {
      (void)co_await exchange.send_response({200, {{"Content-Type", kMessageContentType}}});
    } else if (!co_await interfere_(exchange, ++attempt_count_)) {
      co_await send_file(exchange, kContent.size());
    }
  }

  static Task<void> send_file(http::Exchange& exchange, std::size_t end_offset) {
    pb::Entry entry;
    entry.set_size(kContent.size());
    entry.set_checksum(compute_checksum(as_byte_span(kContent)));
    const std::string_view range = exchange.get_request().fields.get_value("range");
    const std::size_t offset = range.empty() ? 0 : std::stoul(std::string(range.substr(range.find('=') + 1)));
    exchange.start_response({range.empty() ? 200U : 206U, {{kEntryField, encode_base64(entry.SerializeAsString())}}},
                            kContent.size() - offset);
    (void)co_await exchange.write_body(BufferList(1, Buffer::copy_from(kContent.substr(offset, end_offset - offset))));
  }

  Task<Result<std::string>> download_file() {
    const GatewayClientOptions options{
        .endpoints = {"http://" + address_}, .connect_options = {.timeout = kTimeout}, .operation_timeout = kTimeout};
    CO_ASSIGN_OR_RETURN(const auto client, co_await GatewayClient::connect(*loop_, options));
    CO_ASSIGN_OR_RETURN(const auto reader, co_await client->open_file("/b/p/d/f", RedirectPolicy::kRefuse));
    CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await reader->read_range(0, kContent.size()));
    co_return std::string(concatenate_buffers(buffers).as_string_view());
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  Clock& clock_ = loop_->get_runtime().clock;
  const ReservedAddress reservation_{*loop_};
  const std::string address_ = reservation_.get_address();
  std::function<Task<bool>(http::Exchange&, int attempt_count)> interfere_;
  int attempt_count_ = 0;
  const std::unique_ptr<http::Server> server_ = require_value(http::Server::start(
      *loop_, {.address = address_, .handle_request = std::bind_front(&GatewayClientTest::handle_request, this)}));
};

TEST_F(GatewayClientTest, WaitsThroughSlowDownBeyondTheOperationTimeout) {
  interfere_ = [](http::Exchange& exchange, int attempt_count) -> Task<bool> {
    if (attempt_count <= 3) co_await send_error(exchange, {kSlowDown, "too many requests"});
    co_return attempt_count <= 3;
  };
  EXPECT_EQ(require_value(run_bounded_task(*loop_, download_file())), kContent);
}

TEST_F(GatewayClientTest, RepeatsARequestThatTimesOutInTheQueueOfAWorkingGateway) {
  interfere_ = [this](http::Exchange&, int attempt_count) -> Task<bool> {
    if (attempt_count == 1) co_await clock_.sleep_for(1h);
    co_return false;
  };
  EXPECT_EQ(require_value(run_bounded_task(*loop_, download_file())), kContent);
}

TEST_F(GatewayClientTest, ResumesAfterASilentBreak) {
  interfere_ = [this](http::Exchange& exchange, int attempt_count) -> Task<bool> {
    if (attempt_count > 1) co_return false;
    co_await send_file(exchange, 4);
    co_await clock_.sleep_for(1h);
    co_return true;
  };
  EXPECT_EQ(require_value(run_bounded_task(*loop_, download_file())), kContent);
}

TEST_F(GatewayClientTest, FailsIfTheGatewayKeepsReportingAnOutage) {
  interfere_ = [](http::Exchange& exchange, int) -> Task<bool> {
    co_await send_error(exchange, {ErrorCode::kUnavailable, "no leader"});
    co_return true;
  };
  EXPECT_TRUE(run_bounded_task(*loop_, download_file()).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace paldera::s3
