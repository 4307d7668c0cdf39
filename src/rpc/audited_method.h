#pragma once

#include "rpc/rpc_server.h"
#include "security/audit_log.h"

namespace paldera {

// Returns a handler that records each call of `handler` in the audit log, with its request, before it responds.
template <typename Method, typename Handler>
auto make_audited_handler(Handler handler) {
  return [handler](CallContext& call, typename Method::Request request) -> Task<Result<typename Method::Response>> {
    Result<typename Method::Response> response = co_await handler(call, request);
    co_await call.audit_log->append_lines(format_audit_record(*call.principal, Method::descriptor()->name(),
                                                              request.ShortDebugString(), to_status(response)));
    co_return response;
  };
}

// Registers an admin method that changes something.
template <typename Method, typename Handler>
void register_audited_method(RpcServer& server, Handler handler) {
  server.register_method<Method>(Access::kAdmin, make_audited_handler<Method>(std::move(handler)));
}

}  // namespace paldera
