#pragma once

#include "replication/site_clients.h"

namespace paldera {

// Runs on a shard's leader at a fenced site until it is cancelled. No replica compares the sites then, although either
// may have been restored from an older copy. Each site's acknowledgements are withdrawn down to the last common event.
Task<void> compare_fenced_shard(Clock& clock, SiteClients& clients, ShardId shard_id);

}  // namespace paldera
