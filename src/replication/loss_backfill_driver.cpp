#include "replication/loss_backfill_driver.h"

#include "base/log.h"
#include "metadata/state/missing_files.h"
#include "proto/loss_backfill.pb.h"
#include "replication/handover_check.h"

namespace paldera {
namespace {

constexpr Duration kStepTimeout = 30s;
constexpr Duration kReplicaStepInterval = 500ms;

// Returns whether the backfill is complete.
Task<Result<bool>> run_backfill_step(Client& client, std::uint32_t shard_id) {
  pb::BackfillLostFiles::Request request;
  request.set_shard_id(shard_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::BackfillLostFiles>(
                                               request, client.get_runtime().clock.get_deadline(kStepTimeout)));
  co_return response.is_complete();
}

// A missing file would stop the shard's comparison with a primary whose format cannot record it.
Task<Status> run_replica_step(SiteClients& clients, ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(Client* const local_client, co_await clients.get_local_client());
  if (local_client->get_view().get_format_version() < metadata::kListedLossFormatVersion) co_return Status{};
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  if (peer_client->get_view().get_format_version() < metadata::kMissingFileFormatVersion) co_return Status{};
  co_return to_status(co_await run_backfill_step(*local_client, to_integer(shard_id)));
}

pb::ShardRecord read_shard(const ShardLeader& leader) {
  return metadata::read_record<pb::ShardRecord>(leader.get_state(), metadata::make_key(metadata::Table::kShard))
      .value_or(pb::ShardRecord{});
}

}  // namespace

Task<Status> advance_loss_backfill(Client& local_client, std::uint32_t format_version) {
  if (format_version < metadata::kListedLossFormatVersion) co_return Status{};
  Clock& clock = local_client.get_runtime().clock;
  const Deadline deadline = clock.get_deadline(local_client.get_view().get_failure_timeout());
  co_return co_await run_for_each_shard(local_client, [&](std::uint32_t shard_id) -> Task<Status> {
    do {
      CO_ASSIGN_OR_RETURN(const bool is_complete, co_await run_backfill_step(local_client, shard_id));
      if (is_complete) co_return Status{};
    } while (clock.get_time() < deadline);
    co_return make_error(ErrorCode::kUnavailable, "shard {} is scanning its events for losses from before format {}",
                         shard_id, metadata::kListedLossFormatVersion);
  });
}

Task<void> replicate_with_loss_backfill(Clock& clock, SiteClients& clients, const ShardLeader& leader,
                                        std::function<Task<void>()> create_replication) {
  if (metadata::needs_loss_backfill(read_shard(leader))) {
    TaskGroup replication;
    replication.spawn_task(create_replication());
    while (metadata::needs_loss_backfill(read_shard(leader))) {
      co_await clock.sleep_for(kReplicaStepInterval);
      const Status status = co_await run_replica_step(clients, leader.get_shard_id());
      if (!status.is_ok()) log_debug("backfill of shard {}: {}", leader.get_shard_id(), status.get_error().message);
    }
    if (!read_shard(leader).has_backfilled_loss()) co_return co_await replication.join_tasks();
  }
  co_await create_replication();
}

}  // namespace paldera
