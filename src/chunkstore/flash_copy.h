#pragma once

#include <optional>
#include <variant>

#include "chunkstore/buffer_cursor.h"
#include "chunkstore/stored_copy.h"

namespace paldera {

// A copy on flash: a sequence of frames, at least one for each append. A frame starts with a header block, which also
// holds the unaligned tail of the payload; the aligned part follows, written from the caller's buffer.
class FlashCopy final : public StoredCopy {
 public:
  FlashCopy(VolumePointer volume, CopyMetadata metadata);

  // Finds the end of the last complete append of a copy that was not sealed when its volume was attached.
  Task<Status> recover_length();

  Task<Status> finish_appends(IoPriority /*priority*/) override { return wait_for_appends(); }
  Task<Result<ChunkData>> read_data(std::uint64_t offset, std::uint64_t length, ReadOptions options) override;
  // As read_data(), but the result verifies the bytes when it is called.
  Task<Result<ChunkSource>> open_source(std::uint64_t offset, std::uint64_t length, IoPriority priority);

 private:
  struct FrameHeader {
    Checksum header_checksum;
    Checksum payload_checksum;
    std::uint64_t durable_length;  // Of the copy when the frame was prepared.
    std::uint32_t payload_size;
    std::uint32_t is_append_end;
  };
  struct FrameBoundary {
    std::uint64_t offset = 0;
    std::uint64_t position = 0;
  };
  struct Frame {
    FrameHeader header;
    BufferList payload;
  };

  // Consecutive appends that share one write and one commit.
  struct WriteBatch {
    PreparedWrite write;
    std::optional<Status> status;
    Condition completed;
  };
  // The chunk bytes that a read returns from the frames between `boundaries`.
  struct FrameRead {
    std::vector<FrameBoundary> boundaries;
    std::uint64_t offset;
    std::uint64_t end_offset;
    Checksum identity_checksum;
    bool needs_checksum;
  };

  static std::uint64_t get_header_size(std::uint64_t payload_size);
  static std::uint64_t get_frame_size(std::uint64_t payload_size);
  Result<PreparedWrite> encode_append(const Buffer& payload, std::span<const Checksum> piece_checksums) override;
  Task<Status> write_append(PreparedWrite write, IoPriority priority) override;
  std::uint64_t get_stored_size_after(std::uint64_t size) const override;
  void encode_frame(const Buffer& payload, FrameHeader header, BufferList& output);
  static std::optional<FrameHeader> decode_header(const std::uint8_t* bytes, Checksum identity_checksum,
                                                  std::uint64_t offset);
  // Takes the frame of the chunk bytes from `offset` to `end_offset` from `cursor`, and verifies it.
  static std::optional<Frame> decode_frame(BufferCursor& cursor, Checksum identity_checksum, std::uint64_t offset,
                                           std::uint64_t end_offset);
  // Loads boundaries_ if necessary, and fails if they end before `end_offset`.
  Task<Status> prepare_index(std::uint64_t end_offset, IoPriority priority);
  // Rebuilds boundaries_ from the chain of headers, and returns the highest durable_length in them.
  Task<Result<std::uint64_t>> load_index(IoPriority priority);
  // Returns the verified bytes, or the offset of the first damaged frame.
  static std::variant<ChunkData, std::uint64_t> decode_read(const FrameRead& read, BufferList blocks);
  // Of the frames in [first_index, end_index).
  DeviceRange get_positions(std::size_t first_index, std::size_t end_index) const;
  // Returns the frames between `boundaries`, up to the first damaged one.
  static std::vector<Frame> decode_frames(BufferList blocks, std::span<const FrameBoundary> boundaries,
                                          Checksum identity_checksum);
  // Of the frames in [first_index, end_index), with the end of the last.
  std::vector<FrameBoundary> copy_boundaries(std::size_t first_index, std::size_t end_index) const;
  // The index of the frame that holds `offset`.
  static std::size_t find_frame(const std::vector<FrameBoundary>& boundaries, std::uint64_t offset);
  // The end of a run of frames from `first_index` on that one read of about `batch_size` bytes fetches.
  static std::size_t find_batch_end(const std::vector<FrameBoundary>& boundaries, std::size_t first_index,
                                    std::uint64_t end_offset, std::uint64_t batch_size);

  std::vector<FrameBoundary> boundaries_{1};  // The start of every frame and the end of the last.
  bool is_index_loaded_;
  Semaphore index_mutex_{1};
  Semaphore write_mutex_{1};
  std::shared_ptr<WriteBatch> waiting_batch_;  // The last one that waits for write_mutex_.
};

}  // namespace paldera
