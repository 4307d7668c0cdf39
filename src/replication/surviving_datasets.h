#pragma once

#include <map>

#include "client/client.h"

namespace paldera {

// At a promoted site: every dataset that came from the lost primary, by path. That includes removed ones, and those of
// which the site has only the entry in the parent. `promotion_map_version` is DeclarePrimaryLost's, after which no
// shard publishes another event of the primary.
Task<Result<std::map<std::string, pb::Dataset>>> list_surviving_datasets(Client& client,
                                                                         std::uint64_t promotion_map_version);

}  // namespace paldera
