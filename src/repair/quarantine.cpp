#include "repair/quarantine.h"

#include "base/log.h"

namespace paldera {

void Quarantine::add_chunk(const LocalChunk& chunk) {
  if (chunk_lengths_.empty()) {
    log_warning("chunk_id={} is quarantined, because its shard has no record of it. Further chunks are not logged",
                chunk.chunk_id);
  }
  size_bytes_ += chunk.length - std::exchange(chunk_lengths_[chunk.chunk_id], chunk.length);
}

void Quarantine::remove_chunk(ChunkId chunk_id) {
  if (const auto node = chunk_lengths_.extract(chunk_id)) size_bytes_ -= node.mapped();
}

void Quarantine::remove_absent_chunks(ShardId shard_id, const ChunkStore& chunk_store) {
  auto position = chunk_lengths_.lower_bound(ChunkId{make_data_segment_id(shard_id, 0)});
  while (position != chunk_lengths_.end() && get_segment_shard(position->first.segment_id) == shard_id) {
    const ChunkId chunk_id = (position++)->first;
    if (!chunk_store.find_chunk(chunk_id)) remove_chunk(chunk_id);
  }
}

}  // namespace paldera
