#pragma once

#include "base/fair_budget.h"
#include "base/ids.h"
#include "io/runtime.h"

// A server passes the frames of one connection to and from another server of its site, which the client cannot reach.
// The client then authenticates to that server as on a direct connection, so the relay adds no authority
// (journal/relayed-connections.md).
namespace paldera {

// Turns a newly authenticated connection into one to `target_id`, whose handshake follows.
Task<Status> request_relay(Connection& connection, ServerId target_id);

// Answers the RelayConnection call `call_id` of `client` if `target_address` accepts a connection, and passes frames
// until either side fails. Each frame is charged to `access_key` in `memory` until it has been sent.
Task<Error> relay_connection(Runtime runtime, Connection& client, std::uint64_t call_id, std::string target_address,
                             FairBudget& memory, std::string access_key);

}  // namespace paldera
