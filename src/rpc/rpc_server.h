#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/ids.h"
#include "io/byte_pacer.h"
#include "io/runtime.h"
#include "rpc/method.h"
#include "security/audit_log.h"
#include "security/key_ring.h"

namespace paldera {

// Who may call a method. Handlers check path grants themselves.
enum class Access { kAnyKey, kAdmin, kServer };

struct CallContext {
  std::shared_ptr<const Principal> principal;
  Deadline deadline;  // When the caller stops waiting.
  Buffer request_payload;
  std::vector<std::uint64_t> request_checksums;  // As Frame::payload_checksums.
  BufferList response_payload;
  AuditLog* audit_log;
  std::uint32_t client_format_version;  // The newest stored-data format that the caller's program knows.
  std::shared_ptr<const std::atomic<bool>> disconnection_flag;  // Set when the connection ends. May be null.

  bool is_caller_disconnected() const { return disconnection_flag && *disconnection_flag; }
};

// docs/sizing.md has the shares of `memory_bytes`.
struct RpcLimits {
  static constexpr std::uint64_t kMinMemoryBytes = 512 * kMiB;
  static constexpr std::uint64_t kMinConnectionCount = 64;

  std::uint64_t memory_bytes = 2 * kGiB;  // For requests in progress and unsent responses.
  // Of clients; one with TLS counts as 16. Admin keys have an eighth more, and servers are not counted.
  std::uint64_t connection_count = 32768;
  // Optional. The handshake passes its result to RpcClientOptions::check_site_id.
  std::function<std::uint64_t()> get_site_id;
  // Optional. The address of a server of this site, or an empty one. Without it, no connection is relayed.
  std::function<std::string(ServerId)> find_server_address;
};

// Authenticates connections and dispatches their requests. The handlers of one connection start in the order of
// arrival. A handler runs to its end even if the caller disconnects, so each must bound its own waiting.
class RpcServer {
 public:
  static std::unique_ptr<RpcServer> create(Runtime runtime, ServerId server_id, KeyRing& key_ring,
                                           RpcLimits limits = {}, AuditLog& audit_log = get_text_audit_log());
  virtual ~RpcServer() = default;

  // `user_pacer`, if set, paces the response payloads for all keys except the servers' own.
  virtual Status start_listener(const std::string& address, const TlsMaterial& tls,
                                BytePacer* user_pacer = nullptr) = 0;
  // Closes listeners and connections and cancels all handlers. Call it before destroying the services that they use.
  virtual void stop_serving() = 0;

  // While a rollback may have undone revocations, only the built-in keys may call the admin methods. Thread-safe.
  virtual void set_revocations_current(bool are_current) = 0;

  // `handler` is callable as Task<Result<Method::Response>>(CallContext&, Method::Request), and is kept alive.
  template <typename Method, typename Handler>
  void register_method(Access access, Handler handler) {
    register_serialized(get_method_id<Method>(), Method::default_instance().GetTypeName(), access,
                        [handler](CallContext& context, Buffer bytes) -> Task<Result<std::string>> {
                          CO_ASSIGN_OR_RETURN(auto request, parse_message<typename Method::Request>(bytes));
                          CO_ASSIGN_OR_RETURN(const auto response, co_await handler(context, std::move(request)));
                          co_return response.SerializeAsString();
                        });
  }

  using SerializedHandler = std::function<Task<Result<std::string>>(CallContext&, Buffer)>;
  virtual void register_serialized(MethodId method_id, std::string name, Access access, SerializedHandler handler) = 0;

  // The calls received since the start, by the name of the method.
  virtual std::map<std::string, std::uint64_t> get_call_counts() const = 0;
};

}  // namespace paldera
