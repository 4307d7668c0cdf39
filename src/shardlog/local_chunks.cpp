#include "shardlog/local_chunks.h"

#include "rpc/conversions.h"

namespace paldera::shardlog {
namespace {

pb::ShardHeartbeat::Response read_chunk_statuses(const ChunkStore& chunk_store,
                                                 const pb::ShardHeartbeat::Request& request) {
  pb::ShardHeartbeat::Response response;
  for (const pb::ShardHeartbeat::Shard& heartbeat : request.shards()) {
    pb::ShardHeartbeat::ShardReply& reply = *response.add_shards();
    for (const pb::ChunkId& chunk_id : heartbeat.chunk_ids()) {
      pb::ShardHeartbeat::ChunkStatus& status = *reply.add_chunks();
      const std::optional<LocalChunk> chunk = chunk_store.find_chunk(from_proto(chunk_id));
      if (!chunk || chunk->is_damaged) continue;
      status.set_is_intact(true);
      status.set_is_open(chunk->accepts_appends);
      status.set_length(chunk->length);
      status.set_device_id(to_integer(chunk->device_id));
    }
  }
  return response;
}

}  // namespace

void attach_chunk_statuses(const ChunkStore& chunk_store, const Buffer& request, CallContext& call) {
  const auto parsed = parse_message<pb::ShardHeartbeat::Request>(request);
  if (!parsed.is_ok()) return;  // The handler reports it.
  call.request_payload = Buffer::copy_from(read_chunk_statuses(chunk_store, *parsed).SerializeAsString());
}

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

Task<pb::ShardHeartbeat::Response> LocalChunks::describe_chunks(const pb::ShardHeartbeat::Request& request) {
  if (channel_.is_direct()) co_return read_chunk_statuses(chunk_store_, request);
  co_return co_await channel_.call_function(
      [request, &store = chunk_store_] { return read_chunk_statuses(store, request); });
}

Task<Result<pb::ShardHeartbeat::Response>> LocalChunks::describe_chunks(const pb::ShardHeartbeat::Request& request,
                                                                        const CallContext& call) {
  if (channel_.is_direct() || call.request_payload.empty()) co_return co_await describe_chunks(request);
  co_return parse_message<pb::ShardHeartbeat::Response>(call.request_payload);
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
