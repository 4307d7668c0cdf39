#include "hardware/replica_probe.h"

#include <algorithm>

#include "shardlog/shard_record.h"

namespace paldera {
namespace {

constexpr int kProbeTimeout = 4;  // In failure timeouts.

Task<IncompleteShard> probe_replicas(const ClusterView& view, RpcClient& rpc_client, ShardId shard_id,
                                     pb::ShardLogRecord record, Deadline deadline) {
  pb::ProbeReplica::Request request;
  request.set_shard_id(to_integer(shard_id));
  request.set_revision(record.revision());
  IncompleteShard shard{.shard_id = shard_id};
  TaskGroup probes;
  for (const ServerId server_id : shardlog::get_replicas(record)) {
    shard.incomplete_replicas.push_back(server_id);
    if (view.is_server_down(server_id)) continue;
    probes.spawn_task([&, server_id]() -> Task<void> {
      const auto response = co_await rpc_client.call_method<pb::ProbeReplica>(server_id, request, deadline);
      if (!response.is_ok() || !shardlog::is_replica_complete(response->status(), record)) co_return;
      ++shard.complete_replica_count;
      std::erase(shard.incomplete_replicas, server_id);
    });
  }
  co_await probes.join_tasks();
  co_return shard;
}

}  // namespace

Task<Result<std::vector<IncompleteShard>>> find_incomplete_shards(Clock& clock, const ClusterView& view,
                                                                  RpcClient& rpc_client, Coordinator& coordinator,
                                                                  Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await coordinator.list_entries(shardlog::kShardKeyPrefix, deadline));
  const Deadline probe_deadline = std::min(deadline, clock.get_deadline(kProbeTimeout * view.get_failure_timeout()));
  std::vector<Task<IncompleteShard>> probes;
  for (std::uint32_t index = 0; index < view.get_settings().shard_count(); ++index) {
    const auto entry = std::ranges::find(entries, shardlog::get_shard_key(ShardId{index}), &CoordinatorEntry::key);
    pb::ShardLogRecord record;  // A shard without a key has no replicas.
    if (entry != entries.end()) {
      CO_ASSIGN_OR_RETURN(record, shardlog::parse_record(entry->value));
      record.set_revision(entry->revision);
    }
    probes.push_back(probe_replicas(view, rpc_client, ShardId{index}, std::move(record), probe_deadline));
  }
  std::vector<IncompleteShard> shards = co_await wait_for_all(std::move(probes));
  std::erase_if(shards, [&](const IncompleteShard& shard) {
    return shard.complete_replica_count > view.get_settings().parity_chunk_count();
  });
  co_return shards;
}

}  // namespace paldera
