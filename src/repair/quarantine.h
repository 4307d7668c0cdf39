#pragma once

#include <map>

#include "chunkstore/chunk_store.h"

namespace paldera {

// The data chunks of one server that no record of their shard explains. They stay on their devices, and protect
// nothing, until a record does or an operator releases them. The reconciler finds them again after every start.
class Quarantine {
 public:
  void add_chunk(const LocalChunk& chunk);
  void remove_chunk(ChunkId chunk_id);
  void remove_absent_chunks(ShardId shard_id, const ChunkStore& chunk_store);

  const std::map<ChunkId, std::uint64_t>& get_chunk_lengths() const { return chunk_lengths_; }
  std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  std::map<ChunkId, std::uint64_t> chunk_lengths_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace paldera
