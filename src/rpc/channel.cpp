#include "rpc/channel.h"

#include "base/scope_exit.h"
#include "io/io_loops.h"
#include "proto/namespace.pb.h"
#include "rpc/connection_relay.h"
#include "rpc/envelope.h"
#include "rpc/handshake.h"

namespace paldera {
namespace {

// A request stays in its send queue after a timeout or a cancellation. This limit is for all channels of a thread.
constexpr std::size_t kMaxAbandonedBytes = 128 * kMiB;
// A shorter timeout says too little about the connection to fail its other calls.
constexpr Duration kMinSilenceDuration = 500ms;
thread_local std::size_t total_abandoned_bytes = 0;

void confirm_answered_requests(Connection& connection, const Frame& response) {
  Buffer header = response.header;
  if (const auto envelope = take_envelope<ResponseEnvelope>(header); envelope.is_ok())
    connection.confirm_requests(envelope->call_id);
}

}  // namespace

Channel::~Channel() { total_abandoned_bytes -= abandoned_bytes_; }

Task<Result<Reply<Buffer>>> Channel::call_method(MethodId method_id, std::string request, CallOptions options) {
  CO_RETURN_IF_ERROR(check_frame_size(request.size(), options.payload));
  const std::uint64_t call_id = next_call_id_++;
  const TimePoint start_time = runtime_.clock.get_time();
  const Duration timeout = std::max(options.deadline - start_time, Duration::zero());
  const RequestEnvelope envelope{call_id, method_id, static_cast<std::uint64_t>(timeout.count())};
  Call call{encode_header(envelope, request), std::move(options.payload)};
  calls_.emplace_hint(calls_.end(), call_id, &call);
  const std::size_t size_bytes = call.unsent_header.size() + get_total_size(call.unsent_payload);
  if (lane_ == Lane::kBulk) runtime_.io_loops.record_transfer(size_bytes);
  request_bytes_ += size_bytes;
  const ScopeExit unregister([&] {
    calls_.erase(call_id);
    request_bytes_ -= size_bytes;
    if (update_abandoned_bytes() && total_abandoned_bytes > kMaxAbandonedBytes) {
      close_connection(make_error(ErrorCode::kUnavailable, "{} has not read {} bytes of requests that were abandoned",
                                  address_, abandoned_bytes_));
    }
  });

  if (connection_) {
    connection_->send_request(std::exchange(call.unsent_header, {}), std::move(call.unsent_payload), call_id);
  } else if (connection_task_.get_task_count() == 0) {
    connection_task_.spawn_task(run_connection());
  }
  co_await runtime_.clock.wait_for_notification(call.finished, options.deadline);
  if (call.result) co_return std::move(*call.result);
  // TCP would deliver the mutation once a partition heals, and its timeout would start again there.
  if (method_id == get_method_id<pb::Mutate>() && connection_ && timeout >= kMinSilenceDuration &&
      last_receive_time_ <= start_time) {
    close_connection(
        make_error(ErrorCode::kUnavailable, "{} has been silent for {:.3f} s", address_, to_seconds(timeout)));
  }
  co_return make_error(ErrorCode::kTimeout, "no reply from {} within {:.3f} s", address_, to_seconds(timeout));
}

void Channel::close_connection(const Error& error) {
  connection_task_.cancel_tasks();
  fail_calls(error);
}

Task<void> Channel::run_connection() {
  Error error = (co_await receive_responses()).get_error();
  // A refusal may be the relay's, which says nothing about the server.
  if (relay_id_ != ServerId{} ||
      (error.code != ErrorCode::kUnauthenticated && error.code != ErrorCode::kUnsupportedVersion)) {
    error.code = ErrorCode::kUnavailable;
  }
  fail_calls(error);
}

// Ends only with an error.
Task<Status> Channel::receive_responses() {
  CO_ASSIGN_OR_RETURN(connection_, co_await open_connection());
  is_offloaded_ = false;
  last_receive_time_ = runtime_.clock.get_time();
  if (can_offload_connection()) co_await offload_connection();
  send_unsent_calls();
  while (true) {
    // A move waits for the queued requests without receiving, and a server whose responses are not read stops reading.
    if (can_offload_connection() && connection_->get_queued_bytes() == 0) {
      co_await offload_connection();
      send_unsent_calls();
    }
    CO_ASSIGN_OR_RETURN(Frame frame, co_await connection_->receive_frame(kMaxFrameBytes));
    CO_ASSIGN_OR_RETURN(const auto envelope, take_envelope<ResponseEnvelope>(frame.header));
    last_receive_time_ = runtime_.clock.get_time();
    connection_->confirm_requests(envelope.call_id);
    if (lane_ == Lane::kBulk) runtime_.io_loops.record_transfer(frame.payload.size());
    const auto node = calls_.extract(envelope.call_id);
    if (node.empty()) {
      update_abandoned_bytes();
      continue;
    }
    Call& call = *node.mapped();
    if (envelope.error_code == 0) {
      call.result.emplace(Reply<Buffer>{std::move(frame.header), std::move(frame.payload)});
    } else {
      call.result.emplace(Error{ErrorCode{envelope.error_code.value()}, std::string(frame.header.as_string_view())});
    }
    call.finished.notify_all();
  }
}

Task<Result<std::unique_ptr<Connection>>> Channel::open_connection() {
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<Connection> connection,
      co_await runtime_.transport.open_connection(address_, {.ca_certificate = options_.ca_certificate}));
  if (relay_id_ != ServerId{}) {
    CO_RETURN_IF_ERROR(co_await authenticate_to_server(*connection, runtime_.random, options_.credentials, relay_id_));
    CO_RETURN_IF_ERROR(co_await request_relay(*connection, server_id_));
  }
  const bool is_seed = to_integer(server_id_) >= RpcClient::kFirstSeedServerId;
  std::uint64_t site_id = 0;
  CO_RETURN_IF_ERROR(co_await authenticate_to_server(*connection, runtime_.random, options_.credentials,
                                                     is_seed ? std::nullopt : std::optional(server_id_), lane_,
                                                     &site_id));
  if (options_.check_site_id) CO_RETURN_IF_ERROR(options_.check_site_id(server_id_, site_id));
  co_return connection;
}

bool Channel::can_offload_connection() const {
  return lane_ == Lane::kBulk && !is_offloaded_ && runtime_.io_loops.get_loop_count() > 0;
}

Task<void> Channel::offload_connection() {
  is_offloaded_ = true;
  connection_ = co_await runtime_.io_loops.offload_connection(std::move(connection_), confirm_answered_requests);
}

void Channel::send_unsent_calls() {
  for (const auto& [call_id, call] : calls_) {
    if (call->unsent_header.empty()) continue;
    connection_->send_request(std::exchange(call->unsent_header, {}), std::move(call->unsent_payload), call_id);
  }
}

void Channel::fail_calls(const Error& error) {
  connection_.reset();
  update_abandoned_bytes();
  for (const auto& [call_id, call] : std::exchange(calls_, {})) {
    call->result.emplace(error);
    call->finished.notify_all();
  }
}

bool Channel::update_abandoned_bytes() {
  const std::size_t queued_bytes = connection_ ? connection_->get_queued_bytes() : 0;
  const std::size_t old_bytes = std::exchange(abandoned_bytes_, queued_bytes - std::min(queued_bytes, request_bytes_));
  total_abandoned_bytes = total_abandoned_bytes - old_bytes + abandoned_bytes_;
  return abandoned_bytes_ > old_bytes;
}

}  // namespace paldera
