// The contract of Transport, for the real and the simulated adapter.
#include "io/event_loop.h"
#include "support/bounded_run.h"
#include "support/matchers.h"
#include "support/reserved_address.h"
#include "support/simulated_world.h"

namespace paldera {
namespace {

struct ConnectionPair {
  std::unique_ptr<Connection> client;
  std::unique_ptr<Connection> server;
};

Task<ConnectionPair> connect_pair(Transport& transport, std::string address) {
  const auto listener = require_value(transport.open_listener(address, {}));
  auto client = require_value(co_await transport.open_connection(address, {}));
  co_return ConnectionPair{std::move(client), require_value(co_await listener->accept_connection())};
}

Task<void> check_transport_contract(Runtime runtime, std::string address) {
  EXPECT_TRUE(has_error(co_await runtime.transport.open_connection(address, {}), ErrorCode::kUnavailable));
  ConnectionPair pair = co_await connect_pair(runtime.transport, address);

  SeededRandom random(1);
  std::vector<std::pair<std::string, std::string>> frames;
  for (int index = 0; index < 400; ++index) {
    const auto& [header, payload] =
        frames.emplace_back(random.generate_bytes(random.generate_below(1U << random.generate_below(16))),
                            random.generate_bytes(random.generate_below(1U << random.generate_below(21))));
    const Buffer buffer = Buffer::copy_from(payload);
    const std::size_t split = random.generate_below(payload.size() + 1);
    const BufferList pieces{buffer.get_slice(0, split), buffer.get_slice(split, payload.size() - split)};
    // The test drops `buffer` at once, and the next iteration would reuse its memory if the connection did too.
    index % 2 == 0 ? pair.client->send_frame(header, pieces) : pair.client->send_request(header, pieces, index);
  }
  for (const auto& [header, payload] : frames) {
    const Frame frame = require_value(co_await pair.server->receive_frame(2 * kMiB));
    EXPECT_TRUE(frame.header.as_string_view() == header && frame.payload.as_string_view() == payload);
    EXPECT_TRUE(payload.size() < kBlockSize ||
                reinterpret_cast<std::uintptr_t>(frame.payload.data()) % kBlockSize == 0);
  }

  pair.client->confirm_requests(frames.size());
  pair.client->send_frame(std::string(100, 'x'), {});
  EXPECT_TRUE(has_error(co_await pair.server->receive_frame(99), ErrorCode::kLimitExceeded));
  pair.server->send_frame("last", {});
  pair.server.reset();
  EXPECT_EQ(require_value(co_await pair.client->receive_frame(kKiB)).header.as_string_view(), "last");
  EXPECT_TRUE(has_error(co_await pair.client->receive_frame(kKiB), ErrorCode::kUnavailable));
}

TEST(Transport, SimulatedNetworkKeepsTheContract) {
  SimulatedWorld world;
  world.run_task(check_transport_contract(world.get_host("host").get_runtime(), "host:1"));
}

TEST(Transport, TcpKeepsTheContract) {
  const auto loop = EventLoop::create();
  const ReservedAddress reservation(*loop);
  run_bounded_task(*loop, check_transport_contract(loop->get_runtime(), reservation.get_address()));
}

}  // namespace
}  // namespace paldera
