#include "chunkstore/flash_copy.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "chunkstore/device_format.h"

namespace paldera {
namespace {

// A read verifies whole frames.
constexpr std::uint64_t kMaxFramePayloadSize = kChecksumPieceBytes;
constexpr std::uint64_t kMaxBatchSize = 2 * kMiB;
// A batch of this size stays in the cache, together with what is made from it.
constexpr std::uint64_t kSourceBatchSize = 128 * kKiB;
// Headers of frames up to kSmallFrameSize are read kIndexReadSize at a time.
constexpr std::uint64_t kSmallFrameSize = 16 * kKiB;
constexpr std::uint64_t kIndexReadSize = 256 * kKiB;
// A batch with more pieces is copied, so that the result does not keep mostly padding in memory.
constexpr std::size_t kMaxUncopiedPieceCount = 32;

// Appends the part of `buffers`, which start at `offset`, that lies in [begin_offset, end_offset).
// Requires offset < end_offset.
void append_overlap(const BufferList& buffers, std::uint64_t offset, std::uint64_t begin_offset,
                    std::uint64_t end_offset, BufferList& output) {
  begin_offset = std::max(begin_offset, offset);
  std::ranges::move(slice_buffers(buffers, begin_offset - offset, end_offset - begin_offset),
                    std::back_inserter(output));
}

}  // namespace

FlashCopy::FlashCopy(VolumePointer volume, CopyMetadata metadata)
    : StoredCopy(std::move(volume), std::move(metadata)), is_index_loaded_(!metadata_.is_sealed) {}

std::uint64_t FlashCopy::get_header_size(std::uint64_t payload_size) {
  return round_up(sizeof(FrameHeader) + payload_size % kBlockSize, kBlockSize);
}

std::uint64_t FlashCopy::get_frame_size(std::uint64_t payload_size) {
  return get_header_size(payload_size) + round_down(payload_size, kBlockSize);
}

std::uint64_t FlashCopy::get_stored_size_after(std::uint64_t size) const {
  const std::uint64_t remainder = size % kMaxFramePayloadSize;
  return metadata_.stored_size + size / kMaxFramePayloadSize * get_frame_size(kMaxFramePayloadSize) +
         (remainder == 0 ? 0 : get_frame_size(remainder));
}

void FlashCopy::encode_frame(const Buffer& payload, FrameHeader header, BufferList& output) {
  const std::uint64_t body_size = round_down(payload.size(), kBlockSize);
  const Buffer header_blocks = Buffer::allocate_zeroed(get_header_size(payload.size()));
  store_struct(header_blocks.data(), header);
  store_leading_checksum({header_blocks.data(), sizeof(header)},
                         derive_checksum_seed(get_identity_checksum(), appended_length_));
  std::copy(payload.data() + body_size, payload.data() + payload.size(), header_blocks.data() + sizeof(header));
  output.push_back(header_blocks);
  if (body_size > 0) {
    const Buffer body = payload.get_slice(0, body_size);
    const bool is_aligned = reinterpret_cast<std::uintptr_t>(body.data()) % kBlockSize == 0;
    output.push_back(is_aligned ? body : Buffer::copy_from(body));
  }
  appended_length_ += payload.size();
  metadata_.stored_size += get_frame_size(payload.size());
  boundaries_.push_back({appended_length_, metadata_.stored_size});
}

Result<PreparedWrite> FlashCopy::encode_append(const Buffer& payload, std::span<const Checksum> piece_checksums) {
  RETURN_IF_ERROR(volume_->allocate_space(metadata_, get_stored_size_after(payload.size())));

  PreparedWrite write{appended_length_, appended_length_ + payload.size(), metadata_.stored_size, {}, payload.size()};
  write.buffers.reserve(2 * piece_checksums.size());
  for (const Checksum piece_checksum : piece_checksums) {
    const Buffer piece = payload.get_slice(appended_length_ - write.begin_offset,
                                           std::min(kMaxFramePayloadSize, write.end_offset - appended_length_));
    const bool is_append_end = appended_length_ + piece.size() == write.end_offset;
    encode_frame(piece, {0, piece_checksum, metadata_.length, static_cast<std::uint32_t>(piece.size()), is_append_end},
                 write.buffers);
  }
  return write;
}

// The appends that arrive during a write share the next one (journal/io-loops.md).
Task<Status> FlashCopy::write_append(PreparedWrite write, IoPriority priority) {
  if (const std::shared_ptr<WriteBatch> batch = waiting_batch_;
      batch && batch->write.end_offset == write.begin_offset &&
      batch->write.chunk_bytes + write.chunk_bytes <= kMaxBatchSize) {
    std::ranges::move(write.buffers, std::back_inserter(batch->write.buffers));
    batch->write.end_offset = write.end_offset;
    batch->write.chunk_bytes += write.chunk_bytes;
    co_await batch->completed.wait();
    co_return batch->status.value_or(Error{ErrorCode::kSealed, "an earlier append was cancelled"});
  }
  const std::shared_ptr<WriteBatch> batch = waiting_batch_ = std::make_shared<WriteBatch>(std::move(write));
  const auto close_batch = [&] {
    if (waiting_batch_ == batch) waiting_batch_.reset();
  };
  const ScopeExit publish_status([&] {
    close_batch();
    batch->completed.notify_all();
  });
  Semaphore::Permit permit = co_await write_mutex_.acquire_permit();
  close_batch();
  Status status = co_await volume_->write_range(metadata_, batch->write.position, std::move(batch->write.buffers),
                                                batch->write.chunk_bytes, priority);
  permit.reset();
  if (status.is_ok()) status = co_await volume_->commit_writes();
  batch->status = status;
  co_return status;
}

std::optional<FlashCopy::FrameHeader> FlashCopy::decode_header(const std::uint8_t* bytes, Checksum identity_checksum,
                                                               std::uint64_t offset) {
  const auto header = load_struct<FrameHeader>(bytes);
  if (header.payload_size == 0 || header.payload_size > kMaxFramePayloadSize ||
      !has_valid_leading_checksum({bytes, sizeof(header)}, derive_checksum_seed(identity_checksum, offset))) {
    return std::nullopt;
  }
  return header;
}

std::optional<FlashCopy::Frame> FlashCopy::decode_frame(BufferCursor& cursor, Checksum identity_checksum,
                                                        std::uint64_t offset, std::uint64_t end_offset) {
  const std::uint64_t size = end_offset - offset;
  const Buffer header_blocks = cursor.take_buffer(get_header_size(size));
  const std::optional<FrameHeader> header = decode_header(header_blocks.data(), identity_checksum, offset);
  if (!header || header->payload_size != size) return std::nullopt;
  Frame frame{*header, cursor.take_slices(round_down(size, kBlockSize))};
  frame.payload.push_back(header_blocks.get_slice(sizeof(FrameHeader), size % kBlockSize));
  if (compute_checksum(frame.payload) != header->payload_checksum) return std::nullopt;
  return frame;
}

std::vector<FlashCopy::Frame> FlashCopy::decode_frames(BufferList blocks, std::span<const FrameBoundary> boundaries,
                                                       Checksum identity_checksum) {
  std::vector<Frame> frames;
  BufferCursor cursor(std::move(blocks));
  for (std::size_t index = 0; index + 1 < boundaries.size(); ++index) {
    std::optional<Frame> frame =
        decode_frame(cursor, identity_checksum, boundaries[index].offset, boundaries[index + 1].offset);
    if (!frame) break;
    frames.push_back(*std::move(frame));
  }
  return frames;
}

std::vector<FlashCopy::FrameBoundary> FlashCopy::copy_boundaries(std::size_t first_index, std::size_t end_index) const {
  const auto boundaries = std::span(boundaries_).subspan(first_index, end_index + 1 - first_index);
  return {boundaries.begin(), boundaries.end()};
}

Task<Result<std::uint64_t>> FlashCopy::load_index(IoPriority priority) {
  std::vector<FrameBoundary> boundaries(1);
  std::uint64_t durable_length = 0;
  Buffer window;
  std::uint64_t window_position = 0;
  std::uint64_t read_size = kBlockSize;
  for (FrameBoundary end; end.position < get_allocated_bytes();) {
    if (end.position >= window_position + window.size()) {
      window_position = end.position;
      const std::uint64_t size = std::min(read_size, get_allocated_bytes() - end.position);
      CO_ASSIGN_OR_RETURN(
          window, co_await volume_->read_range(metadata_, {end.position, size}, {priority}, concatenate_buffers));
    }
    const auto header =
        decode_header(window.data() + (end.position - window_position), get_identity_checksum(), end.offset);
    if (!header) break;
    const std::uint64_t frame_size = get_frame_size(header->payload_size);
    end = {end.offset + header->payload_size, end.position + frame_size};
    if (end.position > get_allocated_bytes()) break;
    boundaries.push_back(end);
    durable_length = std::max(durable_length, header->durable_length);
    read_size = frame_size <= kSmallFrameSize ? kIndexReadSize : kBlockSize;
  }
  boundaries_ = std::move(boundaries);
  is_index_loaded_ = true;
  co_return durable_length;
}

Task<Status> FlashCopy::recover_length() {
  const IoPriority priority{pb::IO_CLASS_SCRUB};
  metadata_.length = 0;
  CO_ASSIGN_OR_RETURN(std::uint64_t length, co_await load_index(priority));
  // Only frames past the length that some header declares durable can be torn.
  for (std::size_t index = find_frame(boundaries_, length); index + 1 < boundaries_.size(); ++index) {
    const auto decode = [boundaries = copy_boundaries(index, index + 1),
                         identity_checksum = get_identity_checksum()](BufferList blocks) {
      return decode_frames(std::move(blocks), boundaries, identity_checksum);
    };
    CO_ASSIGN_OR_RETURN(const std::vector<Frame> frames,
                        co_await volume_->read_range(metadata_, get_positions(index, index + 1), {priority}, decode));
    if (frames.empty()) break;
    if (frames.front().header.is_append_end != 0) length = boundaries_[index + 1].offset;
  }
  boundaries_.resize(find_frame(boundaries_, length) + 1);
  metadata_.length = appended_length_ = completed_length_ = length;
  metadata_.stored_size = boundaries_.back().position;
  co_return Status{};
}

std::size_t FlashCopy::find_frame(const std::vector<FrameBoundary>& boundaries, std::uint64_t offset) {
  return std::ranges::upper_bound(boundaries, offset, {}, &FrameBoundary::offset) - boundaries.begin() - 1;
}

std::size_t FlashCopy::find_batch_end(const std::vector<FrameBoundary>& boundaries, std::size_t first_index,
                                      std::uint64_t end_offset, std::uint64_t batch_size) {
  std::size_t end_index = first_index + 1;
  while (boundaries[end_index].offset < end_offset &&
         boundaries[end_index].position - boundaries[first_index].position < batch_size) {
    ++end_index;
  }
  return end_index;
}

DeviceRange FlashCopy::get_positions(std::size_t first_index, std::size_t end_index) const {
  const std::uint64_t position = boundaries_[first_index].position;
  return {position, boundaries_[end_index].position - position};
}

std::variant<ChunkData, std::uint64_t> FlashCopy::decode_read(const FrameRead& read, BufferList blocks) {
  const std::vector<Frame> frames = decode_frames(std::move(blocks), read.boundaries, read.identity_checksum);
  if (frames.size() + 1 < read.boundaries.size()) return read.boundaries[frames.size()].offset;
  ChunkData data;
  for (std::size_t index = 0; const Frame& frame : frames) {
    const std::uint64_t frame_offset = read.boundaries[index++].offset;
    const std::size_t first_piece = data.buffers.size();
    append_overlap(frame.payload, frame_offset, read.offset, read.end_offset, data.buffers);
    if (!read.needs_checksum) continue;
    if (frame_offset >= read.offset && read.boundaries[index].offset <= read.end_offset) {
      data.checksum = combine_checksums(data.checksum, frame.header.payload_checksum, frame.header.payload_size);
    } else {
      data.checksum = compute_checksum(std::span(data.buffers).subspan(first_piece), data.checksum);
    }
  }
  if (data.buffers.size() > kMaxUncopiedPieceCount) data.buffers = {concatenate_buffers(data.buffers)};
  return data;
}

Task<Status> FlashCopy::prepare_index(std::uint64_t end_offset, IoPriority priority) {
  if (!is_index_loaded_) {
    const Semaphore::Permit permit = co_await index_mutex_.acquire_permit();
    if (!is_index_loaded_) CO_RETURN_IF_ERROR(co_await load_index(priority));
  }
  if (end_offset > boundaries_.back().offset) co_return make_damage_error(boundaries_.back().offset);
  co_return Status{};
}

Task<Result<ChunkSource>> FlashCopy::open_source(std::uint64_t offset, std::uint64_t length, IoPriority priority) {
  CO_RETURN_IF_ERROR(co_await prepare_index(offset + length, priority));
  std::vector boundaries =
      copy_boundaries(find_frame(boundaries_, offset), find_frame(boundaries_, offset + length - 1) + 1);
  const std::uint64_t position = boundaries.front().position;
  CO_ASSIGN_OR_RETURN(Volume::RangeSource source,
                      co_await volume_->open_flash_range(metadata_, position, boundaries.back().position - position));
  co_return [frames = std::move(boundaries), read_blocks = std::move(source),
             identity_checksum = get_identity_checksum()](std::uint64_t begin_offset,
                                                          std::uint64_t end_offset) -> BufferList {
    std::size_t index = find_frame(frames, begin_offset);
    const std::size_t end_index = find_batch_end(frames, index, end_offset, kSourceBatchSize);
    Result<BufferList> blocks =
        read_blocks(frames[index].position, frames[end_index].position - frames[index].position);
    if (!blocks.is_ok()) return {};
    const std::vector<Frame> decoded =
        decode_frames(*std::move(blocks), std::span(frames).subspan(index, end_index + 1 - index), identity_checksum);
    if (index + decoded.size() < end_index) return {};
    BufferList pieces;
    for (const Frame& frame : decoded)
      append_overlap(frame.payload, frames[index++].offset, begin_offset, end_offset, pieces);
    return pieces;
  };
}

Task<Result<ChunkData>> FlashCopy::read_data(std::uint64_t offset, std::uint64_t length, ReadOptions options) {
  const std::uint64_t end_offset = offset + length;
  CO_RETURN_IF_ERROR(co_await prepare_index(end_offset, options.priority));
  // Frames are read whole.
  const Semaphore::Permit permit = co_await volume_->get_read_memory().acquire_permit(length + kMaxFramePayloadSize);
  ChunkData data;
  for (std::size_t index = find_frame(boundaries_, offset); boundaries_[index].offset < end_offset;) {
    const std::size_t end_index = find_batch_end(boundaries_, index, end_offset, kMaxBatchSize);
    FrameRead read{copy_boundaries(index, end_index), offset, end_offset, get_identity_checksum(),
                   options.needs_checksum};
    CO_ASSIGN_OR_RETURN(auto decoded, co_await volume_->read_range(metadata_, get_positions(index, end_index), options,
                                                                   std::bind_front(decode_read, std::move(read))));
    if (const auto* damaged_offset = std::get_if<std::uint64_t>(&decoded)) co_return make_damage_error(*damaged_offset);
    auto& batch = std::get<ChunkData>(decoded);
    data.checksum = combine_checksums(data.checksum, batch.checksum, get_total_size(batch.buffers));
    std::ranges::move(batch.buffers, std::back_inserter(data.buffers));
    index = end_index;
  }
  co_return data;
}

}  // namespace paldera
