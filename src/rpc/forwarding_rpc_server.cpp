#include "rpc/forwarding_rpc_server.h"

#include "rpc/request_memory.h"

namespace paldera {

void ForwardingRpcServer::register_serialized(MethodId method_id, std::string name, Access access,
                                              SerializedHandler handler) {
  server_.register_serialized(method_id, std::move(name), access,
                              std::bind_front(&ForwardingRpcServer::forward_call, this, method_id,
                                              std::cref(handlers_.emplace_back(std::move(handler)))));
}

Task<Result<std::string>> ForwardingRpcServer::forward_call(MethodId method_id, const SerializedHandler& handler,
                                                            CallContext& call, Buffer request) {
  if (queued_bytes_ >= options_.max_queued_bytes) {
    co_return make_error(ErrorCode::kUnavailable, "the server is overloaded: {} bytes of calls wait for its metadata",
                         queued_bytes_.load());
  }
  const std::uint64_t size_bytes = RequestMemory::get_request_bytes({request.size(), call.request_payload.size()});
  queued_bytes_ += size_bytes;
  options_.prepare_call(method_id, request, call);
  // The handler owns a copy, because stop_serving() destroys `call` while it may still run.
  CallContext forwarded_call = call;
  forwarded_call.audit_log = &options_.audit_log;
  Answer answer =
      co_await options_.channel.call_function([this, &handler, size_bytes, owned_call = std::move(forwarded_call),
                                               owned_request = std::move(request)]() mutable -> Task<Answer> {
        queued_bytes_ -= size_bytes;
        Result<std::string> response = co_await handler(owned_call, std::move(owned_request));
        co_return Answer{std::move(response), std::move(owned_call.response_payload)};
      });
  call.response_payload = std::move(answer.payload);
  co_return std::move(answer.response);
}

}  // namespace paldera
