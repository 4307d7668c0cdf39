#pragma once

#include <functional>

#include "replication/site_clients.h"
#include "shardlog/shard_host.h"

// The callers of pb::BackfillLostFiles. A site needs the backfill before it acknowledges its peer's events.
namespace paldera {

// For a handover. Advances the backfill of every shard for one failure timeout, and then fails with kUnavailable if it
// is incomplete. Does nothing before format 6.
Task<Status> advance_loss_backfill(Client& local_client, std::uint32_t format_version);

// For a shard's leader at a replica site. Runs the task of `create_replication`, and the shard's backfill beside it. If
// that lists a file, the task is restarted: the shard needs a comparison, and replicators cache missing_file_ids.
Task<void> replicate_with_loss_backfill(Clock& clock, SiteClients& clients, const ShardLeader& leader,
                                        std::function<Task<void>()> create_replication);

}  // namespace paldera
