#pragma once

#include "chunkstore/page_encoder.h"
#include "chunkstore/stored_copy.h"

namespace paldera {

// A copy on a disk: dense pages that each end with their checksum, so that any range is verified with one seek and no
// index. The last page is short. Nothing is durable or readable before finish_appends().
class DiskCopy final : public StoredCopy {
 public:
  static constexpr std::uint64_t kPageSize = PageEncoder::kPageSize;
  static constexpr std::uint64_t kPagePayloadSize = PageEncoder::kPagePayloadSize;

  static std::uint64_t get_stored_size(std::uint64_t length) {
    return length + divide_rounding_up(length, kPagePayloadSize) * sizeof(Checksum);
  }

  using StoredCopy::StoredCopy;

  // Allocates the space of `length` chunk bytes at once, which keeps it contiguous.
  Status allocate_length(std::uint64_t length) { return volume_->allocate_space(metadata_, get_stored_size(length)); }
  // Instead of appends, writes allocated ranges in any order, and then calls finish_copy(). `offset` starts a page, and
  // `end_offset` ends a page or the chunk. kChecksumMismatch if `source` fails; the range may then be written again.
  Task<Status> copy_range(ChunkSource source, std::uint64_t offset, std::uint64_t end_offset, IoPriority priority);
  Task<Status> finish_copy(std::uint64_t length, IoPriority priority);

  Task<Status> finish_appends(IoPriority priority) override;
  Task<Result<ChunkData>> read_data(std::uint64_t offset, std::uint64_t length, ReadOptions options) override;

 private:
  Result<PreparedWrite> encode_append(const Buffer& payload, std::span<const Checksum> piece_checksums) override;
  Task<Status> write_append(PreparedWrite write, IoPriority priority) override;
  std::uint64_t get_stored_size_after(std::uint64_t size) const override {
    return get_stored_size(appended_length_ + size);
  }

  Buffer partial_page_;  // The appended bytes past the last full page.
  Semaphore finish_mutex_{1};
};

}  // namespace paldera
