#pragma once

#include "http/server.h"
#include "proto/namespace.pb.h"
#include "s3/signature.h"

// The network or a proxy can deliver a request long after its client has abandoned it, without the disconnection. So a
// request must not destroy what was written after it was signed. A client that still waits signs it again.
namespace paldera::s3 {

// A clock that lags gives requests the same age for this long. Requests that a proxy has held back arrive in a burst.
inline constexpr Duration kClockLagProofDuration = 3s;

// By the gateway's clock. The earlier requests of the connection, which `peer_state` records, show how far the client's
// clock lags. The time of a presigned URL says nothing about its use, so such a request counts as sent at its arrival.
std::int64_t estimate_send_time(const Authorization& authorization, std::int64_t arrival_unix_ns,
                                http::PeerState& peer_state);

// Moves `send_unix_ns` past the `interval` between two pieces of a body, because a client that is sending has not
// abandoned its request. A longer pause than 2 s can be a delay on the way, and does not count.
std::int64_t advance_send_time(std::int64_t send_unix_ns, Duration interval);

// kRequestOutdated if `entry` was written, renamed or given attributes more than 2 s after `send_unix_ns`.
Status check_entry_precedes_request(const pb::Entry& entry, std::int64_t send_unix_ns, std::int64_t now_unix_ns);

}  // namespace paldera::s3
