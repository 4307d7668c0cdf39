#include "rpc/handshake.h"

#include "base/format_version.h"
#include "proto/rpc.pb.h"
#include "rpc/conversions.h"
#include "rpc/method.h"
#include "security/hmac.h"

namespace paldera {
namespace {

constexpr std::uint32_t kProtocolVersion = 1;
constexpr std::size_t kNonceBytes = 32;
constexpr std::uint32_t kMinProgramFormatVersion = 6;  // That of version 0.6.0.
constexpr std::size_t kMaxHandshakeFrameBytes = 1024;
constexpr std::size_t kMaxAccessKeyBytes = 128;

template <typename Message>
Task<Result<Message>> receive_message(Connection& connection) {
  CO_ASSIGN_OR_RETURN(const Frame frame, co_await connection.receive_frame(kMaxHandshakeFrameBytes));
  co_return parse_message<Message>(frame.header);
}

std::string sign_handshake(std::string_view role, const std::string& secret_key, const Connection& connection,
                           const pb::ServerGreeting& greeting, const std::string& client_nonce) {
  const std::string binding = connection.get_channel_binding();
  return Hmac(secret_key)
      .sign_message(fmt::format("bound:{}:{}{}:{}:{}:{}{}", binding.size(), binding, role, greeting.server_id(),
                                greeting.nonce().size(), greeting.nonce(), client_nonce));
}

Status check_protocol_version(std::uint32_t version) {
  if (version == kProtocolVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion, "protocol versions differ: {} and {}", version, kProtocolVersion);
}

Error make_old_program_error(std::string_view program) {
  return make_error(ErrorCode::kUnsupportedVersion,
                    "{} is older than version 0.6.0. Upgrade all servers and clients to 0.6.0 first, or stop them all "
                    "and start them with the new version",
                    program);
}

Error make_long_key_error() {
  return make_error(ErrorCode::kUnauthenticated, "the access key is longer than {} bytes", kMaxAccessKeyBytes);
}

// Returns the client's secret key.
Task<Result<std::string>> verify_client_proof(KeyRing& key_ring, const Connection& connection,
                                              const pb::ServerGreeting& greeting, const pb::ClientProof& proof) {
  CO_RETURN_IF_ERROR(check_protocol_version(proof.protocol_version()));
  if (proof.program_format_version() < kMinProgramFormatVersion)
    co_return make_old_program_error("the connecting program");
  if (proof.access_key().size() > kMaxAccessKeyBytes) co_return make_long_key_error();
  const CredentialCheck check = [&](const Credentials& candidate) {
    return are_signatures_equal(proof.signature(),
                                sign_handshake("client", candidate.secret_key, connection, greeting, proof.nonce()));
  };
  CO_ASSIGN_OR_RETURN(Credentials credentials, co_await key_ring.authenticate_key(proof.access_key(), check));
  co_return std::move(credentials.secret_key);
}

}  // namespace

Task<Status> authenticate_to_server(Connection& connection, Random& random, Credentials credentials,
                                    std::optional<ServerId> expected_server_id, Lane lane, std::uint64_t* site_id) {
  if (credentials.access_key.size() > kMaxAccessKeyBytes) co_return make_long_key_error();
  CO_ASSIGN_OR_RETURN(const auto greeting, co_await receive_message<pb::ServerGreeting>(connection));
  CO_RETURN_IF_ERROR(check_protocol_version(greeting.protocol_version()));
  // Version 0.1.0 has a shorter nonce. The greetings of later versions do not differ.
  if (greeting.nonce().size() < kNonceBytes) {
    co_return make_old_program_error(fmt::format("the server at {}", connection.get_peer_address()));
  }
  if (expected_server_id && *expected_server_id != ServerId{greeting.server_id()}) {
    co_return make_error(ErrorCode::kUnavailable, "{} is server {}, expected server {}", connection.get_peer_address(),
                         greeting.server_id(), *expected_server_id);
  }
  pb::ClientProof proof;
  proof.set_protocol_version(kProtocolVersion);
  proof.set_program_format_version(kProgramFormatVersion);
  proof.set_access_key(credentials.access_key);
  proof.set_is_bulk(lane == Lane::kBulk);
  proof.set_nonce(random.generate_bytes(kNonceBytes));
  proof.set_signature(sign_handshake("client", credentials.secret_key, connection, greeting, proof.nonce()));
  connection.send_frame(proof.SerializeAsString(), {});

  CO_ASSIGN_OR_RETURN(const auto reply, co_await receive_message<pb::ServerProof>(connection));
  CO_RETURN_IF_ERROR(from_proto(reply.status()));
  if (!are_signatures_equal(reply.signature(),
                            sign_handshake("server", credentials.secret_key, connection, greeting, proof.nonce()))) {
    co_return make_error(ErrorCode::kUnauthenticated, "{} does not know the cluster secret",
                         connection.get_peer_address());
  }
  if (site_id != nullptr) *site_id = greeting.site_id();
  co_return Status{};
}

Task<Status> authenticate_client(Connection& connection, Random& random, KeyRing& key_ring, ServerId server_id,
                                 ConnectionAdmission admit_connection, std::uint64_t site_id) {
  pb::ServerGreeting greeting;
  greeting.set_protocol_version(kProtocolVersion);
  greeting.set_server_id(to_integer(server_id));
  greeting.set_site_id(site_id);
  greeting.set_nonce(random.generate_bytes(kNonceBytes));
  connection.send_frame(greeting.SerializeAsString(), {});

  CO_ASSIGN_OR_RETURN(const auto proof, co_await receive_message<pb::ClientProof>(connection));
  const Result<std::string> secret_key = co_await verify_client_proof(key_ring, connection, greeting, proof);
  const Status status = secret_key.is_ok()
                            ? admit_connection(proof.access_key(), proof.is_bulk() ? Lane::kBulk : Lane::kControl,
                                               proof.program_format_version())
                            : to_status(secret_key);
  pb::ServerProof reply;
  *reply.mutable_status() = to_proto(status);
  if (status.is_ok()) reply.set_signature(sign_handshake("server", *secret_key, connection, greeting, proof.nonce()));
  connection.send_frame(reply.SerializeAsString(), {});
  co_return status;
}

}  // namespace paldera
