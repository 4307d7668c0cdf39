#pragma once

#include "base/ids.h"
#include "io/runtime.h"
#include "rpc/lane.h"
#include "security/key_ring.h"

// Mutual challenge-response authentication. The secret key never crosses the network.
namespace paldera {

// Fails unless the peer knows the cluster secret and, if `expected_server_id` is set, has that id.
// `site_id`, if not null, receives the site id that the peer states.
Task<Status> authenticate_to_server(Connection& connection, Random& random, Credentials credentials,
                                    std::optional<ServerId> expected_server_id, Lane lane = Lane::kControl,
                                    std::uint64_t* site_id = nullptr);

// Is called with the access key that the client has proved to own. An error is sent to the client.
using ConnectionAdmission =
    std::function<Status(const std::string& access_key, Lane lane, std::uint32_t client_format_version)>;

Task<Status> authenticate_client(Connection& connection, Random& random, KeyRing& key_ring, ServerId server_id,
                                 ConnectionAdmission admit_connection, std::uint64_t site_id = 0);

}  // namespace paldera
