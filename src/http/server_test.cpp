#include "http/server.h"

#include <gtest/gtest.h>

#include "io/random.h"
#include "support/bounded_run.h"
#include "support/reserved_address.h"

namespace paldera::http {
namespace {

// Answers with the body, in which a line feed follows each piece.
Task<void> echo_pieces(std::size_t piece_size, Exchange& exchange) {
  std::string text;
  while (true) {
    const Result<Buffer> piece = co_await exchange.read_body_piece(piece_size);
    if (!piece.is_ok()) co_return;
    if (piece->empty()) break;
    text.append(piece->as_string_view()).push_back('\n');
  }
  EXPECT_TRUE((co_await exchange.send_response({200}, text)).is_ok());
}

Task<void> check_pieces(EventLoop& loop, std::string address, std::size_t piece_size) {
  const auto server =
      Server::start(loop, {.address = address, .handle_request = std::bind_front(echo_pieces, piece_size)});
  const auto connection = co_await Connection::connect(loop, *parse_url("http://" + address), {});
  CHECK(server.is_ok() && connection.is_ok());
  SeededRandom random(1);
  for (const std::size_t body_size : {3 * piece_size + 1, std::size_t{0}, piece_size - 1, 20 * piece_size}) {
    const std::string body = random.generate_bytes(body_size);
    std::string expected;
    for (std::size_t offset = 0; offset < body_size; offset += piece_size) {
      expected += body.substr(offset, piece_size) + '\n';
    }
    EXPECT_TRUE((co_await (*connection)->write_request({"PUT", "/"}, Buffer::copy_from(body))).is_ok());
    EXPECT_TRUE((co_await (*connection)->read_response(false)).is_ok());
    const Result<std::string> text = co_await (*connection)->read_whole_body(expected.size());
    EXPECT_TRUE(text.is_ok() && *text == expected) << "piece_size=" << piece_size << " body_size=" << body_size;
  }
}

TEST(HttpServer, DeliversBodiesInPiecesOfTheRequestedSize) {
  for (const std::size_t io_loop_count : {0, 2}) {
    for (const std::size_t piece_size : {100, 209'716}) {
      const auto loop = EventLoop::create();
      loop->start_io_loops(io_loop_count);
      const ReservedAddress reservation(*loop);
      run_bounded_task(*loop, check_pieces(*loop, reservation.get_address(), piece_size));
    }
  }
}

}  // namespace
}  // namespace paldera::http
