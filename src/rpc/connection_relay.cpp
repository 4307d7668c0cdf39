#include "rpc/connection_relay.h"

#include "proto/rpc.pb.h"
#include "rpc/envelope.h"
#include "rpc/method.h"

namespace paldera {
namespace {

constexpr Duration kConnectTimeout = 10s;
// Bounds the time for which a peer that has stopped in the middle of a frame holds its memory.
constexpr Duration kFrameTimeout = 60s;
constexpr Duration kSendPollInterval = 1ms;
constexpr std::size_t kMaxResponseBytes = 4 * kKiB;

Task<Status> pass_frame(Clock& clock, Connection& source, Connection& destination) {
  CO_ASSIGN_OR_RETURN(const Frame frame, co_await source.receive_frame(kMaxFrameHeaderBytes));
  if (!frame.payload.empty()) co_return Error{ErrorCode::kInvalidArgument, "a relayed frame must not have a payload"};
  destination.send_frame(std::string(frame.header.as_string_view()), {});
  // A few small frames may stay queued without a charge, so that each of them costs no wait.
  while (destination.get_queued_bytes() >= kLargeFrameBytes) co_await clock.sleep_for(kSendPollInterval);
  co_return Status{};
}

// Ends only with an error.
Task<Status> pass_frames(Clock& clock, Connection& source, Connection& destination, FairBudget& memory,
                         const std::string& access_key) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const FrameSizes sizes, co_await source.peek_frame_sizes());
    // The received frame, and its copy in the send queue.
    const FairBudget::Permit permit = co_await memory.acquire_permit(
        access_key, 2 * std::min(sizes.header_size + sizes.payload_size, kMaxFrameHeaderBytes));
    CO_RETURN_IF_ERROR(
        co_await run_with_deadline(clock, clock.get_deadline(kFrameTimeout), pass_frame(clock, source, destination)));
  }
}

}  // namespace

Task<Status> request_relay(Connection& connection, ServerId target_id) {
  pb::RelayConnection::Request request;
  request.set_server_id(to_integer(target_id));
  const RequestEnvelope envelope{0, get_method_id<pb::RelayConnection>(),
                                 static_cast<std::uint64_t>(kConnectTimeout.count())};
  connection.send_frame(encode_header(envelope, request.SerializeAsString()), {});
  CO_ASSIGN_OR_RETURN(Frame frame, co_await connection.receive_frame(kMaxResponseBytes));
  CO_ASSIGN_OR_RETURN(const auto response, take_envelope<ResponseEnvelope>(frame.header));
  if (response.error_code == 0) co_return Status{};
  co_return Error{ErrorCode::kUnavailable, std::string(frame.header.as_string_view())};
}

Task<Error> relay_connection(Runtime runtime, Connection& client, std::uint64_t call_id, std::string target_address,
                             FairBudget& memory, std::string access_key) {
  Clock& clock = runtime.clock;
  const Result<std::unique_ptr<Connection>> target = co_await run_with_deadline(
      clock, clock.get_deadline(kConnectTimeout), runtime.transport.open_connection(std::move(target_address), {}));
  if (!target.is_ok()) co_return Error{ErrorCode::kUnavailable, target.get_error().message};
  client.send_frame(encode_header(ResponseEnvelope{call_id, 0}, ""), {});

  // Closing both connections together lets the target drop the requests that the client has abandoned.
  const Promise<Error> end;
  const auto run_direction = [&](Connection& source, Connection& destination) -> Task<void> {
    end.set_value((co_await pass_frames(clock, source, destination, memory, access_key)).get_error());
  };
  TaskGroup directions;
  directions.spawn_task(run_direction(client, **target));
  directions.spawn_task(run_direction(**target, client));
  co_return co_await end.take_value();
}

}  // namespace paldera
