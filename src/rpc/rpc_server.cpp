#include "rpc/rpc_server.h"

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <list>
#include <map>

#include "base/checksum.h"
#include "base/eviction_queue.h"
#include "base/log.h"
#include "io/io_loops.h"
#include "proto/namespace.pb.h"
#include "proto/rpc.pb.h"
#include "rpc/connection_relay.h"
#include "rpc/envelope.h"
#include "rpc/handshake.h"
#include "rpc/request_memory.h"
#include "rpc/response_budget.h"

namespace paldera {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// Of each listener. A further connection replaces the one that has been unauthenticated for the longest time.
constexpr std::size_t kMaxHandshakeCount = 1024;
// The buffers of a TLS connection are as large as those of this many plain ones.
constexpr std::uint64_t kTlsConnectionWeight = 16;
// At max_connections, a new connection replaces those that have had no call for this long. Their clients reconnect.
constexpr Duration kMinEvictedIdleDuration = 5s;
constexpr Duration kMaxCallTimeout = 1h;
// A connection is not read while its requests in progress exceed this size.
constexpr std::uint64_t kConnectionRequestBytes = 128 * kMiB;
// Bounds the time for which a sender that has stopped in the middle of a large frame holds its memory.
constexpr Duration kLargeFrameTimeout = 60s;
constexpr Duration kResponseDrainPollInterval = 2ms;
constexpr Duration kMaxResponseDrainTime = 5min;

Error make_unread_error() { return {ErrorCode::kTimeout, "responses are not being read"}; }

bool has_write_grant(const Principal& principal) {
  return std::ranges::any_of(principal.get_key().grants(), [](const pb::Grant& grant) {
    return grant.permission() == pb::PERMISSION_WRITE || grant.permission() == pb::PERMISSION_ADMIN;
  });
}

void compute_payload_checksums(Connection& /*connection*/, Frame& frame) {
  frame.payload_checksums = compute_piece_checksums(frame.payload);
}

// Clients repeat an admin call during a normal start. Later the peer is probably gone, and the operator must be told.
constexpr Duration kRevocationWaitTimeout = 15s;

class RpcServerImpl final : public RpcServer {
 public:
  RpcServerImpl(Runtime runtime, ServerId server_id, KeyRing& key_ring, RpcLimits limits, AuditLog& audit_log)
      : runtime_(runtime),
        server_id_(server_id),
        key_ring_(key_ring),
        audit_log_(audit_log),
        get_site_id_(limits.get_site_id),
        find_server_address_(limits.find_server_address),
        max_connection_count_(limits.connection_count),
        client_connections_(limits.connection_count, limits.connection_count / 64),
        admin_connections_(limits.connection_count / 8, limits.connection_count / 8),
        writer_connections_(limits.connection_count / 8, limits.connection_count / 64),
        request_memory_(limits.memory_bytes),
        paced_responses_(limits.memory_bytes / 8),
        relayed_frames_(limits.memory_bytes / 16),
        response_budget_(runtime.clock, limits.memory_bytes / 4) {
    register_method<pb::Ping>(Access::kAnyKey, [](CallContext&, pb::Ping::Request) -> Task<Result<pb::Ping::Response>> {
      co_return pb::Ping::Response{};
    });
  }

  Status start_listener(const std::string& address, const TlsMaterial& tls, BytePacer* user_pacer) override {
    ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.transport.open_listener(address, tls));
    Endpoint& endpoint = endpoints_.emplace_back(user_pacer, tls.certificate.empty() ? 1 : kTlsConnectionWeight);
    tasks_.spawn_task(accept_connections(std::move(listener), endpoint));
    return {};
  }

  void set_revocations_current(bool are_current) override { are_revocations_current_ = are_current; }

  void stop_serving() override { tasks_.cancel_tasks(); }

  void register_serialized(MethodId method_id, std::string name, Access access, SerializedHandler handler) override {
    CHECK(methods_.emplace(method_id, Method{std::move(name), access, std::move(handler)}).second);
  }

  std::map<std::string, std::uint64_t> get_call_counts() const override {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& [method_id, method] : methods_) counts[method.name] = method.call_count;
    return counts;
  }

 private:
  struct Method {
    std::string name;
    Access access;
    SerializedHandler handler;
    std::uint64_t call_count = 0;
  };

  struct Endpoint {
    BytePacer* user_pacer;
    std::uint64_t connection_weight;
    EvictionQueue handshakes{kMaxHandshakeCount};
  };

  using SessionHook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Session {
    std::unique_ptr<Connection> connection;  // Null once it has ended.
    Endpoint& endpoint;
    const Promise<Error> end{};  // Setting it closes the connection.
    std::string access_key;
    bool is_reader = false;  // The key had no write grant at the handshake.
    Lane lane = Lane::kControl;
    std::uint32_t client_format_version = 0;
    FairBudget::Permit connection_permit;
    SessionHook activity_hook;
    TimePoint activity_time;                           // Of the handshake or the last response.
    std::optional<ResponseBudget::Account> responses;  // Set from the handshake until the connection ends.
    Semaphore request_memory{kConnectionRequestBytes};
    std::shared_ptr<std::atomic<bool>> disconnection_flag = std::make_shared<std::atomic<bool>>(false);
    TaskGroup handlers;
  };

  struct Request {
    Frame frame;
    Semaphore::Permit connection_permit;
    RequestMemory::Reservation reservation;
    RequestEnvelope envelope{};
    Status admission_status;
  };

  Task<void> accept_connections(std::unique_ptr<Listener> listener, Endpoint& endpoint) {
    while (true) {
      Result<std::unique_ptr<Connection>> connection = co_await listener->accept_connection();
      if (connection.is_ok()) tasks_.spawn_task(serve_connection(*std::move(connection), endpoint));
    }
  }

  Task<void> serve_connection(std::unique_ptr<Connection> connection, Endpoint& endpoint) {
    Session session{std::move(connection), endpoint};
    const std::string peer_address = session.connection->get_peer_address();
    TaskGroup receiver;
    receiver.spawn_task(
        [&]() -> Task<void> { session.end.set_value((co_await receive_requests(session)).get_error()); });
    const Error error = co_await session.end.take_value();
    receiver.cancel_tasks();
    *session.disconnection_flag = true;
    if (!is_transient(error.code)) {
      log_warning("closing the connection from {}: {}", peer_address, error.message);
    }
    session.responses.reset();
    session.connection.reset();
    session.connection_permit = {};
    session.activity_hook.unlink();
    co_await session.handlers.join_tasks();
  }

  void record_activity(Session& session) {
    if (!session.connection_permit) return;
    session.activity_time = runtime_.clock.get_time();
    session.activity_hook.unlink();
    client_sessions_.push_back(session);
  }

  // Closes the connection that has been idle for the longest time. Returns false if none has been idle long enough.
  bool evict_idle_connection() {
    const TimePoint now = runtime_.clock.get_time();
    while (!client_sessions_.empty() && now - client_sessions_.front().activity_time >= kMinEvictedIdleDuration) {
      Session& session = client_sessions_.front();
      // The connection is null while it moves to an I/O loop.
      if (session.handlers.get_task_count() > 0 || !session.connection || session.connection->get_queued_bytes() > 0) {
        record_activity(session);
        continue;
      }
      session.activity_hook.unlink();
      session.connection_permit = {};
      session.end.set_value({ErrorCode::kUnavailable, "the connection was idle at max_connections"});
      return true;
    }
    return false;
  }

  // The connections of servers are bounded by the number of servers.
  Status admit_connection(Session& session, const std::string& access_key) {
    ASSIGN_OR_RETURN(const auto principal, key_ring_.find_principal(access_key));
    session.access_key = access_key;
    if (principal->is_server()) return {};
    const std::uint64_t weight = session.endpoint.connection_weight;
    session.is_reader = !has_write_grant(*principal);
    do {
      session.connection_permit = client_connections_.try_acquire_permit(access_key, weight);
    } while (!session.connection_permit && evict_idle_connection());
    if (!session.connection_permit && !session.is_reader) {
      FairBudget& reserve =
          principal->has_permission(pb::PERMISSION_ADMIN, "/") ? admin_connections_ : writer_connections_;
      session.connection_permit = reserve.try_acquire_permit(access_key, weight);
    }
    record_activity(session);
    if (session.connection_permit) return {};
    return make_error(ErrorCode::kUnavailable,
                      "server {} refuses further connections of access key {}: max_connections is {}", server_id_,
                      access_key, max_connection_count_);
  }

  Task<Status> run_handshake(Session& session) {
    Task<Status> handshake = authenticate_client(
        *session.connection, runtime_.random, key_ring_, server_id_,
        [&](const std::string& key, Lane lane, std::uint32_t format_version) {
          session.client_format_version = format_version;
          session.lane = lane;
          return admit_connection(session, key);
        },
        get_site_id_ ? get_site_id_() : 0);
    EvictionQueue::Entry entry;
    co_return co_await session.endpoint.handshakes.run_task(
        entry, run_with_deadline(runtime_.clock, runtime_.clock.get_deadline(kHandshakeTimeout), std::move(handshake)));
  }

  // Ends only with an error.
  Task<Status> receive_requests(Session& session) {
    CO_RETURN_IF_ERROR(co_await run_handshake(session));
    if (session.lane == Lane::kBulk) {
      session.connection =
          co_await runtime_.io_loops.offload_connection(std::move(session.connection), compute_payload_checksums);
    }
    session.responses.emplace(response_budget_, *session.connection,
                              [end = session.end] { end.set_value(make_unread_error()); });
    const bool is_server = session.access_key == kServerAccessKey;
    for (bool is_first_request = true;; is_first_request = false) {
      CO_ASSIGN_OR_RETURN(Request request, co_await receive_request(session, is_server));
      if (is_first_request && request.envelope.method_id == get_method_id<pb::RelayConnection>()) {
        CO_ASSIGN_OR_RETURN(std::string address, find_relay_target(session, request));
        const std::uint64_t call_id = std::exchange(request, {}).envelope.call_id;
        session.responses.reset();
        co_return co_await relay_connection(runtime_, *session.connection, call_id, std::move(address), relayed_frames_,
                                            session.access_key);
      }
      session.handlers.spawn_task(answer_request(session, std::move(request)));
      for (const Deadline deadline = runtime_.clock.get_deadline(kMaxResponseDrainTime);
           session.responses->has_backlog();) {
        if (runtime_.clock.get_time() > deadline) co_return make_unread_error();
        co_await runtime_.clock.sleep_for(kResponseDrainPollInterval);
      }
    }
  }

  // The WAN's listeners, which have TLS, give no access to the site's own network.
  Result<std::string> find_relay_target(const Session& session, const Request& request) const {
    RETURN_IF_ERROR(request.admission_status);
    ASSIGN_OR_RETURN(const auto message, parse_message<pb::RelayConnection::Request>(request.frame.header));
    const ServerId target_id{message.server_id()};
    const bool may_relay = find_server_address_ && session.endpoint.connection_weight == 1 &&
                           session.lane == Lane::kControl && target_id != server_id_;
    std::string address = may_relay ? find_server_address_(target_id) : "";
    if (!address.empty()) return address;
    return make_error(ErrorCode::kUnavailable, "server {} does not relay this connection to server {}", server_id_,
                      target_id);
  }

  Task<Result<Request>> receive_request(Session& session, bool is_server) {
    CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await session.connection->peek_frame_sizes());
    const std::uint64_t size = RequestMemory::get_request_bytes(sizes);
    Request request{.connection_permit = co_await session.request_memory.acquire_permit(size)};
    if (Semaphore* const memory = session.is_reader ? request_memory_.choose_reader_memory(sizes) : nullptr) {
      request.reservation.reader_permit = co_await memory->acquire_permit(size);
    }
    if (Semaphore* const memory = request_memory_.choose_frame_memory(sizes, is_server)) {
      request.reservation.frame_permit = co_await memory->acquire_permit(size);
    }
    Task<Result<Frame>> receive = session.connection->receive_frame(kMaxFrameBytes);
    if (size >= kLargeFrameBytes) {
      receive = run_with_deadline(runtime_.clock, runtime_.clock.get_deadline(kLargeFrameTimeout), std::move(receive));
    }
    CO_ASSIGN_OR_RETURN(request.frame, co_await receive);
    CO_ASSIGN_OR_RETURN(request.envelope, take_envelope<RequestEnvelope>(request.frame.header));
    request.admission_status =
        request_memory_.admit_request(request.reservation, sizes, session.access_key, request.envelope.method_id);
    co_return request;
  }

  Task<void> answer_request(Session& session, Request request) {
    const RequestEnvelope& envelope = request.envelope;
    Frame& frame = request.frame;
    const Duration timeout(std::min<std::uint64_t>(envelope.timeout_ns, kMaxCallTimeout.count()));
    CallContext context{.deadline = runtime_.clock.get_deadline(timeout),
                        .request_payload = std::move(frame.payload),
                        .request_checksums = std::move(frame.payload_checksums),
                        .audit_log = &audit_log_,
                        .client_format_version = session.client_format_version};
    context.disconnection_flag = session.disconnection_flag;
    const Result<const Method*> method = authorize_call(session, request, context);
    Result<std::string> response = std::string();
    if (method.is_ok()) {
      response = co_await (*method)->handler(context, std::move(frame.header));
    } else {
      response = method.get_error();
    }
    // A long poll can outlast its key. A mutation is not checked again, because it has been committed.
    if (response.is_ok() && envelope.method_id == get_method_id<pb::ReadEvents>()) {
      if (const auto principal = key_ring_.find_principal(session.access_key); !principal.is_ok())
        response = principal.get_error();
    }
    BytePacer* const pacer = session.endpoint.user_pacer;
    if (pacer != nullptr && !context.response_payload.empty() && !context.principal->is_server()) {
      const Status paced = co_await pace_response(*pacer, session.access_key, get_total_size(context.response_payload));
      if (!paced.is_ok()) response = paced.get_error();
    }
    if (!session.connection) co_return;
    record_activity(session);
    Status status =
        response.is_ok() ? check_frame_size(response->size(), context.response_payload) : to_status(response);
    if (status.is_ok()) {
      status = session.responses->charge_response(sizeof(ResponseEnvelope) + response->size() +
                                                  get_total_size(context.response_payload));
    }
    if (status.is_ok()) {
      session.connection->send_frame(encode_header(ResponseEnvelope{envelope.call_id, 0}, *response),
                                     std::move(context.response_payload));
    } else {
      session.responses->charge_small_response(sizeof(ResponseEnvelope) + status.get_error().message.size());
      const ResponseEnvelope failure{envelope.call_id, to_integer(status.get_error().code)};
      session.connection->send_frame(encode_header(failure, status.get_error().message), {});
    }
  }

  Task<Status> pace_response(BytePacer& pacer, const std::string& access_key, std::uint64_t size_bytes) {
    const FairBudget::Permit permit = paced_responses_.try_acquire_permit(access_key, size_bytes);
    if (!permit) co_return Error{ErrorCode::kUnavailable, "too many responses are waiting for redirect_rate"};
    co_await pacer.pace_bytes(size_bytes);
    co_return Status{};
  }

  // The key is looked up for every call, so that revocation and expiry reach open connections.
  Result<const Method*> authorize_call(const Session& session, const Request& request, CallContext& context) {
    RETURN_IF_ERROR(request.admission_status);
    const MethodId method_id = request.envelope.method_id;
    ASSIGN_OR_RETURN(context.principal, key_ring_.find_principal(session.access_key));
    const auto found = methods_.find(method_id);
    if (found == methods_.end()) {
      return make_error(ErrorCode::kUnavailable, "server {} does not serve method {:016x}", server_id_, method_id);
    }
    if (found->second.access == Access::kServer && !context.principal->is_server()) {
      return make_error(ErrorCode::kPermissionDenied, "only servers may call method {:016x}", method_id);
    }
    if (found->second.access == Access::kAdmin) {
      RETURN_IF_ERROR(context.principal->check_permission(pb::PERMISSION_ADMIN, "/"));
      if (!are_revocations_current_ && !is_built_in_key(session.access_key)) {
        const bool is_starting = runtime_.clock.get_time() < start_time_ + kRevocationWaitTimeout;
        return make_error(is_starting ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                          "all servers of this site were restarted, so it may lack revocations; until it has been "
                          "compared with its peer, admin commands need the key {} instead of {}",
                          kAdminAccessKey, session.access_key);
      }
    }
    ++found->second.call_count;
    return &found->second;
  }

  Runtime runtime_;
  ServerId server_id_;
  KeyRing& key_ring_;
  AuditLog& audit_log_;
  std::map<MethodId, Method> methods_;
  std::atomic<bool> are_revocations_current_ = true;
  const TimePoint start_time_ = runtime_.clock.get_time();
  const std::function<std::uint64_t()> get_site_id_;
  const std::function<std::string(ServerId)> find_server_address_;
  const std::uint64_t max_connection_count_;
  FairBudget client_connections_;
  FairBudget admin_connections_;
  FairBudget writer_connections_;
  // The sessions with a connection permit, in the order of their activity times.
  boost::intrusive::list<Session, boost::intrusive::member_hook<Session, SessionHook, &Session::activity_hook>,
                         boost::intrusive::constant_time_size<false>>
      client_sessions_;
  std::list<Endpoint> endpoints_;
  RequestMemory request_memory_;
  FairBudget paced_responses_;
  FairBudget relayed_frames_;
  ResponseBudget response_budget_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<RpcServer> RpcServer::create(Runtime runtime, ServerId server_id, KeyRing& key_ring, RpcLimits limits,
                                             AuditLog& audit_log) {
  return std::make_unique<RpcServerImpl>(runtime, server_id, key_ring, limits, audit_log);
}

}  // namespace paldera
