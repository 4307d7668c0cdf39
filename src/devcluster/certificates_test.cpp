// The TLS transport, with the certificates that a local cluster generates.
#include "devcluster/certificates.h"

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "devcluster/port_reservation.h"
#include "io/etcd_connection.h"
#include "io/event_loop.h"
#include "proto/rpc.pb.h"
#include "rpc/handshake.h"
#include "rpc/method.h"
#include "support/bounded_run.h"
#include "support/matchers.h"

namespace paldera {
namespace {

class TlsTransport : public testing::Test {
 protected:
  Task<void> exchange_frames() {
    const auto client =
        require_value(co_await transport_.open_connection(address_, {.ca_certificate = authority_.certificate}));
    auto server = require_value(co_await listener_->accept_connection());
    SeededRandom random(1);
    std::vector<std::string> payloads;
    for (int index = 0; index < 200; ++index) {
      payloads.push_back(random.generate_bytes(random.generate_below(1U << random.generate_below(22))));
      for (Connection* connection : {client.get(), server.get()}) {
        connection->send_frame(std::to_string(index), {Buffer::copy_from(payloads.back())});
      }
    }
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      for (Connection* connection : {client.get(), server.get()}) {
        const Frame frame = require_value(co_await connection->receive_frame(4 * kMiB));
        EXPECT_EQ(frame.header.as_string_view(), std::to_string(index));
        EXPECT_TRUE(frame.payload.as_string_view() == payloads[index]);
      }
    }
    server->send_frame("last", {});
    server.reset();
    EXPECT_EQ(require_value(co_await client->receive_frame(kKiB)).header.as_string_view(), "last");
    EXPECT_TRUE(has_error(co_await client->receive_frame(kKiB), ErrorCode::kUnavailable));
  }

  // Returns the client's and the server's end.
  Task<std::array<std::unique_ptr<Connection>, 2>> open_session() {
    auto client =
        require_value(co_await transport_.open_connection(address_, {.ca_certificate = authority_.certificate}));
    co_return std::array{std::move(client), require_value(co_await listener_->accept_connection())};
  }

  // Returns the client's outcome.
  Task<Status> authenticate_ends(Connection& client, Connection& server) {
    const Runtime runtime = loop_->get_runtime();
    KeyRing key_ring(runtime.clock, "secret", "primary");
    std::vector<Task<Status>> ends;
    ends.push_back(authenticate_to_server(client, runtime.random, key_ring.get_credentials(kServerAccessKey), {}));
    ends.push_back(authenticate_client(server, runtime.random, key_ring, ServerId{1},
                                       [](const auto&, Lane, std::uint32_t) { return Status{}; }));
    const std::vector<Status> outcomes = co_await wait_for_all(std::move(ends));
    EXPECT_EQ(outcomes[0].is_ok(), outcomes[1].is_ok());
    co_return outcomes[0];
  }

  // The relay has a trusted certificate for the host, and does not know the cluster secret.
  Task<Status> authenticate_through_relay() {
    const auto [client, relay_front] = co_await open_session();
    const auto [relay_back, server] = co_await open_session();
    TaskGroup relay;
    relay.spawn_task([&]() -> Task<void> {
      relay_front->send_frame(
          std::string(require_value(co_await relay_back->receive_frame(kKiB)).header.as_string_view()), {});
      relay_back->send_frame(
          std::string(require_value(co_await relay_front->receive_frame(kKiB)).header.as_string_view()), {});
      relay_front->send_frame(
          std::string(require_value(co_await relay_back->receive_frame(kKiB)).header.as_string_view()), {});
    });
    co_return co_await authenticate_ends(*client, *server);
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::create();
  Transport& transport_ = loop_->get_runtime().transport;
  const CertifiedKey authority_ = require_value(generate_certificate_authority("authority"));
  const CertifiedKey key_ =
      require_value(issue_certificate(authority_, "server", {"127.0.0.1"}, CertificateUse::kServer));
  const PortReservation ports_ = require_value(reserve_ports(1));
  const std::string address_ = fmt::format("127.0.0.1:{}", ports_.first_port);
  const std::unique_ptr<Listener> listener_ = require_value(
      transport_.open_listener(address_, {.certificate = key_.certificate, .private_key = key_.private_key}));
};

TEST_F(TlsTransport, CarriesFramesOfAllSizesInBothDirections) { run_bounded_task(*loop_, exchange_frames()); }

TEST_F(TlsTransport, ClientRefusesACertificateOfAnotherAuthority) {
  const CertifiedKey other = require_value(generate_certificate_authority("other"));
  const auto connection =
      run_bounded_task(*loop_, transport_.open_connection(address_, {.ca_certificate = other.certificate}));
  ASSERT_TRUE(has_error(connection, ErrorCode::kUnavailable));
  EXPECT_THAT(connection.get_error().message, testing::HasSubstr("certificate verify failed"));
}

TEST_F(TlsTransport, WanAndEtcdClientsRefuseACertificateForAnotherHost) {
  const std::string address = fmt::format("localhost:{}", ports_.first_port);
  const TlsMaterial tls{.ca_certificate = authority_.certificate};
  const auto connection = run_bounded_task(*loop_, transport_.open_connection(address, tls));
  ASSERT_TRUE(has_error(connection, ErrorCode::kUnavailable));
  EXPECT_THAT(connection.get_error().message, testing::HasSubstr("hostname mismatch, for host localhost"));

  bool was_sent = false;
  const auto pool = require_value(EtcdConnectionPool::create(*loop_, tls));
  const auto reply = run_bounded_task(*loop_, pool->post_request(address, "/v3/kv/range", "{}", was_sent));
  ASSERT_TRUE(has_error(reply, ErrorCode::kUnavailable));
  EXPECT_THAT(reply.get_error().message, testing::HasSubstr("hostname mismatch, for host localhost"));
  EXPECT_FALSE(was_sent);
}

TEST_F(TlsTransport, HandshakeSucceedsOnlyWithinOneSession) {
  const auto [client, server] = run_bounded_task(*loop_, open_session());
  EXPECT_TRUE(is_ok(run_bounded_task(*loop_, authenticate_ends(*client, *server))));
  EXPECT_TRUE(has_error(run_bounded_task(*loop_, authenticate_through_relay()), ErrorCode::kUnauthenticated));
}

TEST_F(TlsTransport, ServerRefusesProgramsBeforeFormat6) {
  const Runtime runtime = loop_->get_runtime();
  KeyRing key_ring(runtime.clock, "secret", "primary");
  for (const std::uint32_t format_version : {0, 3, 5, 6}) {
    const auto [client, server] = run_bounded_task(*loop_, open_session());
    pb::ClientProof proof;
    proof.set_protocol_version(1);
    proof.set_program_format_version(format_version);
    proof.set_access_key(std::string(kServerAccessKey));
    client->send_frame(proof.SerializeAsString(), {});
    const Status status =
        run_bounded_task(*loop_, authenticate_client(*server, runtime.random, key_ring, ServerId{1},
                                                     [](const auto&, Lane, std::uint32_t) { return Status{}; }));
    // The proof has no signature.
    ASSERT_TRUE(has_error(status, format_version < 6 ? ErrorCode::kUnsupportedVersion : ErrorCode::kUnauthenticated));
    EXPECT_EQ(status.get_error().message.find("to 0.6.0 first") != std::string::npos, format_version < 6);
  }
}

TEST_F(TlsTransport, ClientRefusesGreetingWithShortNonce) {
  const auto [client, server] = run_bounded_task(*loop_, open_session());
  pb::ServerGreeting greeting;
  greeting.set_protocol_version(1);
  greeting.set_nonce(std::string(16, 'n'));
  server->send_frame(greeting.SerializeAsString(), {});
  const Status status = run_bounded_task(*loop_, authenticate_to_server(*client, loop_->get_runtime().random, {}, {}));
  ASSERT_TRUE(has_error(status, ErrorCode::kUnsupportedVersion));
  EXPECT_THAT(status.get_error().message, testing::HasSubstr("to 0.6.0 first"));
}

}  // namespace
}  // namespace paldera
