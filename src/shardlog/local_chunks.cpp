#include "shardlog/local_chunks.h"

namespace paldera::shardlog {

std::uint64_t LocalChunks::sum_flash_bytes(const ChunkStore& chunk_store) {
  std::uint64_t flash_bytes = 0;
  for (const pb::DeviceInfo& device : chunk_store.get_devices()) {
    if (device.tier() == pb::TIER_FLASH) flash_bytes += device.size_bytes();
  }
  return flash_bytes;
}

Task<std::uint64_t> LocalChunks::get_flash_bytes() {
  return channel_.call_function([&store = chunk_store_] { return sum_flash_bytes(store); });
}

Task<std::vector<std::optional<LocalChunk>>> LocalChunks::find_chunks(std::vector<ChunkId> chunk_ids) {
  if (chunk_ids.empty()) co_return {};
  co_return co_await channel_.call_function([&store = chunk_store_, owned_ids = std::move(chunk_ids)] {
    std::vector<std::optional<LocalChunk>> chunks;
    chunks.reserve(owned_ids.size());
    for (const ChunkId chunk_id : owned_ids) chunks.push_back(store.find_chunk(chunk_id));
    return chunks;
  });
}

Task<std::vector<LocalChunk>> LocalChunks::list_chunks(ChunkId first_chunk_id, std::size_t limit) {
  return channel_.call_function([=, &store = chunk_store_] { return store.list_chunks(first_chunk_id, limit); });
}

Task<Status> LocalChunks::delete_chunk(ChunkId chunk_id) {
  return channel_.call_function([=, &store = chunk_store_] { return store.delete_chunk(chunk_id); });
}

bool LocalChunks::probe_owner_loop(Duration timeout) {
  if (channel_.is_direct() || clock_.get_time() < probe_time_ + timeout) return true;
  if (probe_.get_task_count() > 0) return false;
  probe_time_ = clock_.get_time();
  probe_.spawn_task([this]() -> Task<void> { co_await channel_.call_function([] { return true; }); });
  return true;
}

}  // namespace paldera::shardlog
