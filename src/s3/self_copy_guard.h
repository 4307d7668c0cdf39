#pragma once

#include "s3/call.h"

// s5cmd moves an object onto its own key with a copy and a deletion. Those can reach different gateways, so the copy is
// recorded with the file's name.
namespace paldera::s3 {

// Call it before a copy of the call's path onto itself succeeds.
Task<Status> record_self_copy(const Call& call);
// For a request that deletes only `path`. kObjectMovedOntoItself if that may be the last step of such a move.
Task<Status> check_single_deletion(const Call& call, std::string path);

}  // namespace paldera::s3
