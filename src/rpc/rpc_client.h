#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/runtime.h"
#include "rpc/lane.h"
#include "rpc/method.h"
#include "security/principal.h"

namespace paldera {

struct CallOptions {
  Deadline deadline;
  Lane lane = Lane::kControl;
  BufferList payload;   // The request must hold its checksum: see Connection::send_request().
  ServerId relay_id{};  // If not 0: the call passes through this server. Only for the control lane, within a site.
};

template <typename Message>
struct Reply {
  Message message;
  Buffer payload;
};

// TCP, TLS and the authentication precede the first call of a connection.
inline constexpr int kFirstCallRoundTripCount = 6;

struct RpcClientOptions {
  Credentials credentials;
  // If not empty: connect with TLS and verify the servers against it.
  std::string ca_certificate;
  // If set: a recent round-trip time to the servers. An address is silent only after several of them.
  std::function<Duration()> get_round_trip_time;
  // If set: is called for each new connection with the server's site id, or 0. An error fails the connection.
  std::function<Status(ServerId server_id, std::uint64_t site_id)> check_site_id;
};

// Calls the servers of one site. Connections are opened and mutually authenticated on first use.
//
// Calls to one server on one lane start there in the order in which their tasks started here, if the server has one
// address. With several addresses (WAN links), calls are spread over those that work. A call is never retried: a broken
// or refused connection is kUnavailable at once, and a passed deadline is kTimeout.
class RpcClient {
 public:
  static std::unique_ptr<RpcClient> create(Runtime runtime, RpcClientOptions options);
  virtual ~RpcClient() = default;

  // A server refuses a connection that is meant for another id, except for ids from kFirstSeedServerId on, which name
  // addresses whose server is not known yet.
  static constexpr std::uint32_t kFirstSeedServerId = 1U << 31;
  virtual void set_addresses(ServerId server_id, std::vector<std::string> addresses) = 0;
  // Fails the calls on the control connection to `server_id` through `relay_id`, or the direct one if that is 0, and
  // drops their unsent bytes.
  virtual void close_control_connection(ServerId /*server_id*/, ServerId /*relay_id*/) {}
  // Applies to later connections.
  virtual void set_ca_certificate(std::string ca_certificate) = 0;

  template <typename Method>
  Task<Result<Reply<typename Method::Response>>> call_with_payload(ServerId server_id,
                                                                   const typename Method::Request& request,
                                                                   CallOptions options) {
    return parse_reply<typename Method::Response>(
        call_serialized(server_id, get_method_id<Method>(), request.SerializeAsString(), std::move(options)));
  }

  template <typename Method>
  Task<Result<typename Method::Response>> call_method(ServerId server_id, const typename Method::Request& request,
                                                      Deadline deadline) {
    return parse_response<typename Method::Response>(
        call_serialized(server_id, get_method_id<Method>(), request.SerializeAsString(), {deadline}));
  }

  virtual Task<Result<Reply<Buffer>>> call_serialized(ServerId server_id, MethodId method_id, std::string request,
                                                      CallOptions options) = 0;

  template <typename Response>
  static Task<Result<Reply<Response>>> parse_reply(Task<Result<Reply<Buffer>>> call) {
    CO_ASSIGN_OR_RETURN(Reply<Buffer> reply, co_await call);
    CO_ASSIGN_OR_RETURN(Response response, parse_message<Response>(reply.message));
    co_return Reply<Response>{std::move(response), std::move(reply.payload)};
  }

  template <typename Response>
  static Task<Result<Response>> parse_response(Task<Result<Reply<Buffer>>> call) {
    CO_ASSIGN_OR_RETURN(const Reply<Buffer> reply, co_await call);
    co_return parse_message<Response>(reply.message);
  }
};

}  // namespace paldera
