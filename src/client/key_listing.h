#pragma once

#include <vector>

#include "client/client.h"
#include "proto/admin.pb.h"

namespace paldera {

// Every access key of the site, also the revoked ones. Needs an admin key.
// The list can be empty if `known_digest` is that of the site's keys.
inline Task<Result<std::vector<pb::AccessKey>>> list_all_keys(Client& client,
                                                              std::optional<std::uint64_t> known_digest = {}) {
  std::vector<pb::AccessKey> keys;
  pb::ListKeys::Request request;
  request.set_is_paged(true);
  if (known_digest) request.set_known_digest(*known_digest);
  while (true) {
    CO_ASSIGN_OR_RETURN(const pb::ListKeys::Response page, co_await client.call_site<pb::ListKeys>(request));
    keys.insert(keys.end(), page.keys().begin(), page.keys().end());
    if (!page.has_more() || page.keys().empty()) co_return keys;
    request.set_start_after(keys.back().access_key());
  }
}

}  // namespace paldera
