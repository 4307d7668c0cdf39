#pragma once

#include <array>

#include "rpc/channel.h"

namespace paldera {

// What the routes over the same one of several links know about it, so that one probe finds a cut for all of them.
struct LinkState {
  TimePoint reply_time{};
  TimePoint failure_time{};
};

// One address of a server: a channel for each lane, and a probe that closes both when the address falls silent.
// Without the probe, TCP would hold calls for minutes across a cut, and resume slowly after it.
class Route {
 public:
  // `link` is null if the server has one address. With a `relay_id`, `address` is that of the relay.
  Route(Runtime runtime, const RpcClientOptions& options, ServerId server_id, const std::string& address,
        LinkState* link, ServerId relay_id = {});

  Task<Result<Reply<Buffer>>> call_method(MethodId method_id, std::string request, CallOptions options);
  // Probes the address unless that is in progress, so that a failed route is found to work again.
  void start_probe();
  void close_control_connection(const Error& error) {
    channels_.at(to_integer(Lane::kControl)).close_connection(error);
  }

  const std::string& get_address() const { return address_; }
  bool has_failed() const {
    return failure_time_ > get_last_receive_time() || (link_ != nullptr && link_->failure_time > link_->reply_time);
  }
  std::size_t get_call_count(Lane lane) const { return channels_.at(to_integer(lane)).get_call_count(); }

 private:
  Task<void> run_probe();
  Task<Status> check_address();
  TimePoint get_last_receive_time() const;
  bool has_calls() const { return get_call_count(Lane::kControl) + get_call_count(Lane::kBulk) > 0; }

  Clock& clock_;
  const RpcClientOptions& options_;
  std::string address_;
  LinkState* link_;
  TimePoint failure_time_{};
  bool has_unanswered_call_ = false;
  std::array<Channel, 2> channels_;
  TaskGroup probe_task_;
};

}  // namespace paldera
