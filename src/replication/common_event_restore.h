#pragma once

#include "client/client.h"

namespace paldera {

inline constexpr std::uint32_t kCommonEventRestoreFormatVersion = 6;

// Precedes the promotion of a site that a rejoin has made a replica in its map of `map_version`. Publishes the events
// that both sites had, and that the site has not replicated again, from its discarded histories. The peer may have
// bound their names to other bytes since, so those datasets are marked as outdated. A repetition continues the work.
Task<Status> restore_common_events(Client& client, std::uint64_t map_version);

}  // namespace paldera
