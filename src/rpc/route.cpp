#include "rpc/route.h"

#include "proto/rpc.pb.h"

namespace paldera {
namespace {

constexpr Duration kProbeInterval = 1s;
// A short timeout costs little when there is another link.
constexpr Duration kPingTimeoutWithAlternative = 2s;
constexpr Duration kPingTimeoutWithoutAlternative = 5s;
// While other servers reply over the same link, it is not cut, and the ping may only be queued behind their data.
constexpr int kMaxPingsOnBusyLink = 8;

}  // namespace

Route::Route(Runtime runtime, const RpcClientOptions& options, ServerId server_id, const std::string& address,
             LinkState* link, ServerId relay_id)
    : clock_(runtime.clock),
      options_(options),
      address_(address),
      link_(link),
      channels_{Channel(runtime, options, server_id, address, Lane::kControl, relay_id),
                Channel(runtime, options, server_id, address, Lane::kBulk, relay_id)} {}

Task<Result<Reply<Buffer>>> Route::call_method(MethodId method_id, std::string request, CallOptions options) {
  start_probe();
  Channel& channel = channels_.at(to_integer(options.lane));
  const TimePoint start_time = clock_.get_time();
  Result<Reply<Buffer>> reply = co_await channel.call_method(method_id, std::move(request), std::move(options));
  if (reply.is_ok() && link_ != nullptr) link_->reply_time = clock_.get_time();
  if (!reply.is_ok() && get_last_receive_time() < start_time) {
    has_unanswered_call_ = true;
    if (reply.has_error(ErrorCode::kUnavailable)) failure_time_ = clock_.get_time();
  }
  co_return reply;
}

void Route::start_probe() {
  if (probe_task_.get_task_count() == 0) probe_task_.spawn_task(run_probe());
}

Task<void> Route::run_probe() {
  do {
    const TimePoint interval_start = clock_.get_time();
    co_await clock_.sleep_for(kProbeInterval);
    const bool expects_reply = std::exchange(has_unanswered_call_, false) || has_calls() || has_failed();
    if (!expects_reply || get_last_receive_time() >= interval_start) continue;
    const Status status = co_await check_address();
    if (status.is_ok()) continue;
    failure_time_ = clock_.get_time();
    for (Channel& channel : channels_) channel.close_connection({ErrorCode::kUnavailable, status.get_error().message});
  } while (has_calls() || has_unanswered_call_);
}

// Fails only if the address is silent. A refused or broken connection fails its calls by itself.
Task<Status> Route::check_address() {
  Duration timeout = link_ != nullptr ? kPingTimeoutWithAlternative : kPingTimeoutWithoutAlternative;
  if (options_.get_round_trip_time)
    timeout = std::max(timeout, kFirstCallRoundTripCount * options_.get_round_trip_time());
  Channel& channel = channels_.at(to_integer(Lane::kControl));
  for (int ping_count = 1;; ++ping_count) {
    const TimePoint send_time = clock_.get_time();
    const auto reply = co_await channel.call_method(get_method_id<pb::Ping>(), "", {send_time + timeout});
    if (reply.is_ok() && link_ != nullptr) link_->reply_time = clock_.get_time();
    if (!reply.has_error(ErrorCode::kTimeout) || get_last_receive_time() >= send_time) co_return Status{};
    const bool is_link_busy = link_ != nullptr && link_->reply_time >= send_time;
    if (link_ != nullptr && !is_link_busy) link_->failure_time = clock_.get_time();
    if (!is_link_busy || ping_count == kMaxPingsOnBusyLink) co_return reply.get_error();
  }
}

TimePoint Route::get_last_receive_time() const {
  return std::max(channels_[0].get_last_receive_time(), channels_[1].get_last_receive_time());
}

}  // namespace paldera
