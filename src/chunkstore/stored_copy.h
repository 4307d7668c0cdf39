#pragma once

#include "base/checksum.h"
#include "chunkstore/volume.h"

namespace paldera {

// Verified chunk bytes.
struct ChunkData {
  BufferList buffers;
  Checksum checksum = 0;  // Only if the read asked for it.
};

// Returns verified chunk bytes that start at `offset`, and end at or before `end_offset`; nothing if they are damaged
// or unreadable. It owns what it uses, and may be called on any thread.
using ChunkSource = std::function<BufferList(std::uint64_t offset, std::uint64_t end_offset)>;

// An append whose space is allocated.
struct PreparedWrite {
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  std::uint64_t position = 0;
  BufferList buffers;             // On flash the blocks; on a disk the bytes of the pages that the append completes.
  std::uint64_t chunk_bytes = 0;  // In `buffers`.
};

// One copy of a chunk on one volume. Its space is released when the last reference is dropped, so every operation that
// holds a reference survives the deletion or eviction of the copy.
class StoredCopy {
 public:
  StoredCopy(VolumePointer volume, CopyMetadata metadata);
  StoredCopy(const StoredCopy&) = delete;
  StoredCopy& operator=(const StoredCopy&) = delete;
  virtual ~StoredCopy() { volume_->release_copy(metadata_); }

  Volume& get_volume() const { return *volume_; }
  const CopyMetadata& get_metadata() const { return metadata_; }
  std::uint64_t get_allocated_bytes() const { return metadata_.get_unit_count() * volume_->get_unit_size(); }
  // Counts the appends in progress.
  std::uint64_t get_appended_length() const { return appended_length_; }

  // The space that an append of `size` bytes would allocate.
  std::uint64_t get_growth_bytes(std::uint64_t size) const;
  // Verifies `payload` and reserves its offsets. The caller must pass the result to complete_append().
  // `piece_checksums` is empty or the result of compute_piece_checksums(payload).
  Result<PreparedWrite> prepare_append(const Buffer& payload, Checksum checksum,
                                       std::vector<Checksum> piece_checksums = {});
  // Completes after all earlier appends, and fails if any of them failed.
  Task<Status> complete_append(PreparedWrite write, IoPriority priority);
  Task<Status> wait_for_appends();
  // Waits for the appends in progress and makes them durable. No append may follow.
  virtual Task<Status> finish_appends(IoPriority priority) = 0;

  // These changes are durable after the volume's next commit. A copy that is shorter than `length` becomes damaged.
  // A sealed copy is never shortened.
  void mark_sealed(std::uint64_t length);
  void mark_damaged();

  // The range must lie within the durable length.
  virtual Task<Result<ChunkData>> read_data(std::uint64_t offset, std::uint64_t length, ReadOptions options) = 0;
  // Returns true if the recent reads, with this one, have moved through the copy in small steps.
  bool record_client_read(std::uint64_t offset, std::uint64_t length);

 protected:
  virtual Result<PreparedWrite> encode_append(const Buffer& payload, std::span<const Checksum> piece_checksums) = 0;
  // Completes when the append's blocks are written, and on flash durable.
  virtual Task<Status> write_append(PreparedWrite write, IoPriority priority) = 0;
  // The position after the last stored byte if `size` more bytes were appended.
  virtual std::uint64_t get_stored_size_after(std::uint64_t size) const = 0;
  Checksum get_identity_checksum() const { return identity_checksum_; }
  Error make_damage_error(std::uint64_t offset) const;

  VolumePointer volume_;
  CopyMetadata metadata_;
  std::uint64_t appended_length_ = 0;
  std::uint64_t completed_length_ = 0;

 private:
  Checksum identity_checksum_;
  std::uint32_t sequential_read_count_ = 0;
  std::uint64_t last_read_end_ = 0;
  Status append_status_;
  Condition append_completed_;
};

using CopyPointer = std::shared_ptr<StoredCopy>;

}  // namespace paldera
