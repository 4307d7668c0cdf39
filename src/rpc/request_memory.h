#pragma once

#include "base/fair_budget.h"
#include "base/semaphore.h"
#include "io/transport.h"
#include "rpc/method.h"

namespace paldera {

// Bounds the requests in progress at one server to 9/16 of `rpc_memory_bytes`.
//
// A request of a client may wait for a call between servers, so the two never share memory. Of the requests of servers
// only large appends wait for no other server. The others are refused instead of left unread, because the requests
// behind them on the connection may be those that the requests in progress wait for.
class RequestMemory {
 public:
  struct Reservation {
    Semaphore::Permit reader_permit;
    Semaphore::Permit frame_permit;
    FairBudget::Permit method_permit;
  };

  explicit RequestMemory(std::uint64_t rpc_memory_bytes);

  // What a request occupies until it is answered.
  static std::uint64_t get_request_bytes(FrameSizes sizes);

  // The source of Reservation::reader_permit, which a key without a write grant acquires first. It may be null.
  Semaphore* choose_reader_memory(FrameSizes sizes);
  // The source of Reservation::frame_permit. Null if the frame may be read without one.
  Semaphore* choose_frame_memory(FrameSizes sizes, bool is_server);
  // Once the frame has been read. kUnavailable if the request must not start.
  Status admit_request(Reservation& reservation, FrameSizes sizes, std::string_view access_key, MethodId method_id);

 private:
  Semaphore client_messages_;
  Semaphore reader_messages_;  // A part of client_messages_, so that queued reads leave memory for commits.
  FairBudget client_polls_;    // By access key. A part of client_messages_, which a long poll holds for minutes.
  Semaphore client_payloads_;
  Semaphore server_payloads_;
  Semaphore incomplete_server_messages_;
  FairBudget server_messages_;  // By method, so that commits cannot displace log appends or heartbeats.
};

}  // namespace paldera
