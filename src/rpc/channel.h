#pragma once

#include <map>
#include <memory>
#include <optional>

#include "rpc/rpc_client.h"

namespace paldera {

// The calls on one connection to one address. It connects on demand, and again after a failure.
class Channel {
 public:
  // With a `relay_id`, `address` is that of the relay.
  Channel(Runtime runtime, const RpcClientOptions& options, ServerId server_id, std::string address, Lane lane,
          ServerId relay_id = {})
      : runtime_(runtime),
        options_(options),
        server_id_(server_id),
        address_(std::move(address)),
        lane_(lane),
        relay_id_(relay_id) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  Task<Result<Reply<Buffer>>> call_method(MethodId method_id, std::string request, CallOptions options);
  // Closes the connection and fails the calls in progress.
  void close_connection(const Error& error);

  std::size_t get_call_count() const { return calls_.size(); }
  TimePoint get_last_receive_time() const { return last_receive_time_; }

 private:
  struct Call {
    std::string unsent_header;
    BufferList unsent_payload;
    std::optional<Result<Reply<Buffer>>> result;
    Condition finished;
  };

  Task<void> run_connection();
  Task<Status> receive_responses();
  Task<Result<std::unique_ptr<Connection>>> open_connection();
  bool can_offload_connection() const;
  // Calls that start meanwhile stay unsent.
  Task<void> offload_connection();
  void send_unsent_calls();
  void fail_calls(const Error& error);
  // Returns whether abandoned_bytes_ has grown.
  bool update_abandoned_bytes();

  Runtime runtime_;
  const RpcClientOptions& options_;
  ServerId server_id_;
  std::string address_;
  Lane lane_;
  ServerId relay_id_;
  std::uint64_t next_call_id_ = 1;
  std::map<std::uint64_t, Call*> calls_;
  std::size_t request_bytes_ = 0;           // Of the calls in progress, which their callers' budgets cover.
  std::size_t abandoned_bytes_ = 0;         // What the send queue holds beyond that.
  std::unique_ptr<Connection> connection_;  // Set once it is authenticated.
  bool is_offloaded_ = false;
  TimePoint last_receive_time_{};
  TaskGroup connection_task_;
};

}  // namespace paldera
