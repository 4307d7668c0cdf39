#include "repair/reconciler.h"

#include <algorithm>

namespace paldera {

Reconciler::Reconciler(ReconcilerContext context)
    : context_(std::move(context)), device_set_version_(context_.chunk_store.get_device_set_version()) {
  for (std::uint32_t shard = 0; shard < context_.view.get_settings().shard_count(); ++shard) {
    shards_.emplace_back(context_, ShardId{shard}, comparison_permits_);
  }
  tasks_.spawn_task(start_shards());
  tasks_.spawn_task(forward_changed_chunks());
  tasks_.spawn_task(watch_devices());
  tasks_.spawn_task(watch_server_state());
}

// Waits until the map has this process. In a starting site no shard answers before etcd and the manager work, and the
// search for the leaders would add to etcd's load.
Task<void> Reconciler::start_shards() {
  ClusterView& view = context_.view;
  const auto is_in_map = [&] {
    const pb::ServerInfo* server = view.find_server(context_.server_id);
    return server != nullptr && server->incarnation() == context_.incarnation;
  };
  while (!is_in_map()) co_await view.get_map_change_condition().wait();
  // The servers begin with different shards.
  const std::uint64_t first_index = context_.runtime.random.generate_below(shards_.size());
  for (std::size_t offset = 0; offset < shards_.size(); ++offset) {
    tasks_.spawn_task(shards_[(first_index + offset) % shards_.size()].run_loop());
  }
}

void Reconciler::add_changed_chunk(ChunkId chunk_id) {
  const std::uint32_t shard = to_integer(get_segment_shard(chunk_id.segment_id));
  if (!is_log_segment(chunk_id.segment_id) && shard < shards_.size()) shards_[shard].add_changed_chunk(chunk_id);
}

bool Reconciler::is_reconciled() const {
  return device_set_version_ == context_.chunk_store.get_device_set_version() &&
         std::ranges::all_of(shards_, &ShardReconciler::is_reconciled);
}

Task<Result<std::uint64_t>> Reconciler::release_quarantined_chunks(std::vector<ChunkId> chunk_ids) {
  std::map<std::uint32_t, std::vector<ChunkId>> ids_by_shard;
  for (const ChunkId& chunk_id : chunk_ids) {
    if (!context_.quarantine.get_chunk_lengths().contains(chunk_id)) continue;
    ids_by_shard[to_integer(get_segment_shard(chunk_id.segment_id))].push_back(chunk_id);
  }
  std::uint64_t released_count = 0;
  for (auto& [shard, ids] : ids_by_shard) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t count, co_await shards_[shard].release_quarantined_chunks(std::move(ids)));
    released_count += count;
  }
  co_return released_count;
}

Task<void> Reconciler::forward_changed_chunks() {
  while (true) {
    const std::vector<ChunkId> chunk_ids = co_await context_.chunk_store.take_changed_chunks();
    for (const ChunkId& chunk_id : chunk_ids) add_changed_chunk(chunk_id);
  }
}

Task<void> Reconciler::watch_devices() {
  while (true) {
    co_await context_.runtime.clock.sleep_for(context_.view.get_failure_timeout() / 2);
    const std::uint64_t version = context_.chunk_store.get_device_set_version();
    if (std::exchange(device_set_version_, version) == version) continue;
    for (ShardReconciler& shard : shards_) shard.handle_device_change();
  }
}

// A server that was considered down has missed seals and deletions.
Task<void> Reconciler::watch_server_state() {
  ClusterView& view = context_.view;
  while (true) {
    const bool was_down = view.is_server_down(context_.server_id);
    co_await view.get_map_change_condition().wait();
    if (!was_down || view.is_server_down(context_.server_id) || !is_reconciled()) continue;
    for (ShardReconciler& shard : shards_) shard.request_comparison();
  }
}

}  // namespace paldera
