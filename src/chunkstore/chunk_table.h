#pragma once

#include <map>
#include <set>

#include "chunkstore/stored_copy.h"

namespace paldera {

// A chunk with no copy was lost with its device.
struct Chunk {
  // What the chunk adds to the totals of its table and volumes.
  struct Contribution {
    std::uint64_t undrained_bytes = 0;
    std::uint64_t open_bytes = 0;
    bool is_undrained = false;
    Volume* open_volume = nullptr;
    Volume* cache_volume = nullptr;
    std::uint64_t cached_bytes = 0;
  };

  // The copy that defines the chunk's state: an intact one if possible, and on a disk if possible.
  const CopyPointer& get_primary_copy() const;
  bool accepts_appends() const { return is_open && get_primary_copy()->get_volume().get_status().is_ok(); }
  bool needs_drain() const;

  CopyPointer flash_copy;
  CopyPointer disk_copy;
  CopyPointer uncommitted_copy;  // A drained copy whose journal records are being committed.
  LocalChunk description;
  bool is_open = false;
  bool is_continuous = false;  // Held without interruption since it was created.
  bool is_repair = false;
  bool is_draining = false;
  bool has_unreadable_range = false;  // The drain of its damaged flash copy has failed, and is not repeated.
  std::uint32_t margin = 0;
  // How far the peer site has read. Unset if it will not read this chunk, or if that is unknown after a restart.
  std::optional<std::uint64_t> replicated_length;
  std::uint64_t queue_serial = 0;  // Its key in the drain queue or the cache order; 0 if it is in neither.
  Contribution contribution;
};

// The chunks of a server, and everything that is derived from their states: totals, the drain queue, the cache order
// and the set of changes. Pointers to chunks are valid until the caller suspends.
class ChunkTable {
 public:
  Chunk* find_chunk(ChunkId chunk_id);
  const std::map<ChunkId, Chunk>& get_chunks() const { return chunks_; }

  Chunk& create_chunk(CopyPointer copy);
  // Adds a copy that was recovered or drained. Of two copies on one tier, the worse is deleted.
  void add_copy(const CopyPointer& copy);
  Task<void> add_copies(const std::vector<CopyPointer>& copies);
  // For the drain of a damaged chunk, whose copies add_copy() cannot rank.
  void replace_disk_copy(Chunk& chunk, CopyPointer copy);
  void delete_flash_copy(Chunk& chunk);
  // Removes the copies of a failed volume.
  Task<void> detach_volume(const Volume& volume);
  // The caller commits the volumes.
  void delete_chunk(ChunkId chunk_id);
  // Evicts the oldest drained chunk of a flash volume, unreplicated ones last, or returns false if there is none.
  bool evict_chunk(Volume& volume);
  void record_replication_read(ChunkId chunk_id, std::uint64_t end_offset);
  // Must follow every change to a chunk or its copies.
  void refresh_chunk(Chunk& chunk);
  void refresh_chunk(ChunkId chunk_id);

  // Reads from flash if possible, falls back to the other copy, and marks the copies that fail as damaged.
  // Sets `tier` to that of the copy that served the read.
  Task<Result<ChunkData>> read_chunk(ChunkId chunk_id, std::uint64_t offset, std::uint64_t length, ReadOptions options,
                                     pb::Tier* tier = nullptr);
  // Reads one copy and marks it as damaged if that fails although its volume works.
  Task<Result<ChunkData>> read_copy(CopyPointer copy, std::uint64_t offset, std::uint64_t length, ReadOptions options);

  Task<std::vector<ChunkId>> take_changed_chunks();
  // Sealed chunks that wait for a drain to start, oldest first.
  const std::map<std::uint64_t, ChunkId>& get_drain_queue() const { return drain_queue_; }
  Condition& get_drain_condition() { return drain_condition_; }
  std::uint64_t get_undrained_bytes() const { return undrained_bytes_; }
  std::uint64_t get_undrained_count() const { return undrained_count_; }
  // The flash space of unsealed data chunks.
  std::uint64_t get_open_bytes() const { return open_bytes_; }
  std::uint32_t get_open_count() const { return open_count_; }

 private:
  void withdraw_contribution(Chunk& chunk);
  void add_contribution(Chunk& chunk);
  void update_description(Chunk& chunk);
  void report_change(ChunkId chunk_id);

  std::map<ChunkId, Chunk> chunks_;
  std::map<std::uint64_t, ChunkId> drain_queue_;
  std::uint64_t next_queue_serial_ = 1;
  Condition drain_condition_;
  std::set<ChunkId> changed_chunks_;
  Condition chunk_changed_;
  std::uint64_t undrained_bytes_ = 0;
  std::uint64_t undrained_count_ = 0;
  std::uint64_t open_bytes_ = 0;
  std::uint32_t open_count_ = 0;
};

Error make_missing_chunk_error(ChunkId chunk_id);

}  // namespace paldera
