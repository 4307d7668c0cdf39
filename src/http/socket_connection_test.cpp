#include "http/socket_connection.h"

#include <gtest/gtest.h>

#include "io/tcp_sockets.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/reserved_address.h"

namespace paldera::http {
namespace {

// Returns the outcome of reading `text` as the header of a response.
Status read_response_text(const std::string& text, bool is_head_response) {
  const auto loop = EventLoop::create();
  const ReservedAddress reservation(*loop);
  const auto acceptor = require_value(open_acceptor(loop->get_io_context(), reservation.get_address()));
  Status status;
  const auto exchange_response = [&]() -> Task<void> {
    const Url url = *parse_url("http://" + reservation.get_address());
    const auto client = require_value(co_await Connection::connect(*loop, url, {}));
    TcpSocket socket = require_value(co_await accept_socket(acceptor));
    EXPECT_EQ(socket.send(boost::asio::buffer(text)), text.size());
    status = to_status(co_await client->read_response(is_head_response));
  };
  run_bounded_task(*loop, exchange_response());
  return status;
}

TEST(SocketConnection, RefusesASuccessfulResponseWhoseBodyHasNoLength) {
  EXPECT_TRUE(read_response_text("HTTP/1.1 200 OK\r\n\r\nbody", false).has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(read_response_text("HTTP/1.1 200 OK\r\n\r\n", true).is_ok());
  for (const char* text :
       {"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n", "HTTP/1.1 204 No Content\r\n\r\n",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", "HTTP/1.1 502 Bad Gateway\r\n\r\n"}) {
    EXPECT_TRUE(read_response_text(text, false).is_ok()) << text;
  }
}

}  // namespace
}  // namespace paldera::http
