#pragma once

#include <atomic>
#include <deque>

#include "io/loop_channel.h"
#include "rpc/rpc_server.h"

namespace paldera {

// The RpcServer of services that run on another loop than `server` does. `server` authenticates and authorizes each
// call and accounts for its memory; the handler then runs on the target of `channel`, in the order of arrival.
//
// Only the loop of `server` may call the methods, or the target while that loop waits for it. Close `channel` and stop
// `server` before destroying this object.
class ForwardingRpcServer final : public RpcServer {
 public:
  struct Options {
    LoopChannel channel;
    AuditLog& audit_log;  // For use on the target.
    // Calls are refused while this much has not started, so that a blocked target leaves memory for other methods.
    std::uint64_t max_queued_bytes;
    // Runs on the loop of `server` before each call is forwarded.
    std::function<void(MethodId, const Buffer& request, CallContext&)> prepare_call;
  };

  ForwardingRpcServer(RpcServer& server, Options options) : server_(server), options_(std::move(options)) {}

  Status start_listener(const std::string& address, const TlsMaterial& tls, BytePacer* user_pacer) override {
    return server_.start_listener(address, tls, user_pacer);
  }
  void stop_serving() override { server_.stop_serving(); }
  void set_revocations_current(bool are_current) override { server_.set_revocations_current(are_current); }
  std::map<std::string, std::uint64_t> get_call_counts() const override { return server_.get_call_counts(); }
  void register_serialized(MethodId method_id, std::string name, Access access, SerializedHandler handler) override;

 private:
  struct Answer {
    Result<std::string> response;
    BufferList payload;
  };

  Task<Result<std::string>> forward_call(MethodId method_id, const SerializedHandler& handler, CallContext& call,
                                         Buffer request);

  RpcServer& server_;
  const Options options_;
  std::deque<SerializedHandler> handlers_;
  std::atomic<std::uint64_t> queued_bytes_ = 0;
};

}  // namespace paldera
