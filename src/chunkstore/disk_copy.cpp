#include "chunkstore/disk_copy.h"

#include <algorithm>
#include <atomic>
#include <variant>

#include "chunkstore/buffer_cursor.h"
#include "chunkstore/device_format.h"
#include "io/io_loops.h"

namespace paldera {
namespace {

struct CopiedRange {
  ChunkSource source;
  std::uint64_t end_offset;
  Checksum identity_checksum;
  std::atomic<bool> has_failed = false;
};

// Generates the blocks of a disk copy from `position` to `end_position`, which need not be page boundaries.
class PageGenerator {
 public:
  PageGenerator(std::shared_ptr<CopiedRange> range, std::uint64_t position, std::uint64_t end_position)
      : range_(std::move(range)),
        position_(position),
        end_position_(end_position),
        encoded_position_(round_down(position, DiskCopy::kPageSize)),
        offset_(position / DiskCopy::kPageSize * DiskCopy::kPagePayloadSize),
        end_offset_(std::min(range_->end_offset,
                             divide_rounding_up(end_position, DiskCopy::kPageSize) * DiskCopy::kPagePayloadSize)),
        encoder_(range_->identity_checksum, position / DiskCopy::kPageSize) {}

  Buffer operator()() {
    if (position_ == end_position_) return {};
    const Buffer pages = encode_next_pages();
    if (pages.empty()) {
      range_->has_failed = true;
      return {};
    }
    const std::uint64_t skipped_size = position_ - encoded_position_;
    const std::uint64_t size = std::min(pages.size() - skipped_size, end_position_ - position_);
    encoded_position_ += pages.size();
    position_ += size;
    return pages.get_slice(skipped_size, size);
  }

 private:
  Buffer encode_next_pages() {
    while (offset_ < end_offset_) {
      const BufferList payload = range_->source(offset_, end_offset_);
      if (payload.empty()) return {};
      offset_ += get_total_size(payload);
      if (Buffer pages = encoder_.encode_full_pages(payload); !pages.empty()) return pages;
    }
    return encoder_.encode_last_page();
  }

  std::shared_ptr<CopiedRange> range_;
  std::uint64_t position_;
  std::uint64_t end_position_;
  std::uint64_t encoded_position_;
  std::uint64_t offset_;
  std::uint64_t end_offset_;
  PageEncoder encoder_;
};

// `payload` fills whole pages. Each buffer of the result is one slice of the disk's queue.
BufferList encode_pages(PageEncoder encoder, const BufferList& payload, Loop& /*loop*/, LoopTag loop_tag) {
  constexpr std::uint64_t kSlicePayloadSize = kDiskSliceBytes / DiskCopy::kPageSize * DiskCopy::kPagePayloadSize;
  const std::uint64_t payload_size = get_total_size(payload);
  BufferList pages;
  for (std::uint64_t offset = 0; offset < payload_size; offset += kSlicePayloadSize) {
    pages.emplace_back(encoder.encode_full_pages(slice_buffers(payload, offset, kSlicePayloadSize)))
        .set_loop_tag(loop_tag);
  }
  return pages;
}

// A range of a chunk, and the positions of the pages that hold it.
struct PageRead {
  std::uint64_t offset;
  std::uint64_t end_offset;
  std::uint64_t begin_position;
  std::uint64_t end_position;
  Checksum identity_checksum;
  bool needs_checksum;
};

// Returns the verified range, or the offset of the first damaged page.
std::variant<ChunkData, std::uint64_t> decode_pages(const PageRead& read, BufferList blocks) {
  ChunkData data;
  BufferCursor cursor(std::move(blocks));
  for (std::uint64_t position = read.begin_position; position < read.end_position; position += DiskCopy::kPageSize) {
    const std::uint64_t page_index = position / DiskCopy::kPageSize;
    const std::uint64_t page_offset = page_index * DiskCopy::kPagePayloadSize;
    const Buffer page = cursor.take_buffer(std::min(DiskCopy::kPageSize, read.end_position - position));
    const std::uint64_t payload_size = page.size() - sizeof(Checksum);
    const Checksum checksum = compute_checksum({page.data(), payload_size});
    if (load_struct<Checksum>(page.data() + payload_size) !=
        PageEncoder::bind_checksum(checksum, read.identity_checksum, page_index)) {
      return page_offset;
    }
    const std::uint64_t begin = std::max(read.offset, page_offset) - page_offset;
    const Buffer piece = page.get_slice(begin, std::min(payload_size, read.end_offset - page_offset) - begin);
    if (read.needs_checksum) {
      data.checksum = piece.size() == payload_size ? combine_checksums(data.checksum, checksum, payload_size)
                                                   : compute_checksum(piece, data.checksum);
    }
    data.buffers.push_back(piece);
  }
  return data;
}

}  // namespace

Task<Status> DiskCopy::copy_range(ChunkSource source, std::uint64_t offset, std::uint64_t end_offset,
                                  IoPriority priority) {
  const auto range = std::make_shared<CopiedRange>(std::move(source), end_offset, get_identity_checksum());
  const auto create_generator = [range](std::uint64_t position, std::uint64_t size) {
    return PageGenerator(range, position, position + size);
  };
  CO_RETURN_IF_ERROR(co_await volume_->write_generated_range(metadata_, get_stored_size(offset),
                                                             round_up(get_stored_size(end_offset - offset), kBlockSize),
                                                             create_generator, end_offset - offset, priority));
  co_return range->has_failed ? Status(make_damage_error(offset)) : Status();
}

Task<Status> DiskCopy::finish_copy(std::uint64_t length, IoPriority priority) {
  appended_length_ = completed_length_ = length;
  return finish_appends(priority);
}

Result<PreparedWrite> DiskCopy::encode_append(const Buffer& payload, std::span<const Checksum> /*piece_checksums*/) {
  const std::uint64_t end_offset = appended_length_ + payload.size();
  RETURN_IF_ERROR(allocate_length(end_offset));
  const std::uint64_t page_index = appended_length_ / kPagePayloadSize;
  const std::uint64_t full_size = round_down(end_offset, kPagePayloadSize) - page_index * kPagePayloadSize;
  PreparedWrite write{appended_length_, end_offset, page_index * kPageSize, {}, full_size};
  const BufferList bytes{partial_page_, payload};
  write.buffers = slice_buffers(bytes, 0, full_size);
  // The copy releases the payload.
  partial_page_ = Buffer::copy_from(concatenate_buffers(slice_buffers(bytes, full_size, kPagePayloadSize)));
  appended_length_ = end_offset;
  return write;
}

Task<Status> DiskCopy::write_append(PreparedWrite write, IoPriority priority) {
  const IoWork work = describe_io_work(write.buffers);
  BufferList pages = co_await volume_->get_io_loops().run_on_chosen_loop(
      work, std::bind_front(encode_pages, PageEncoder(get_identity_checksum(), write.position / kPageSize),
                            std::move(write.buffers)));
  co_return co_await volume_->write_range(metadata_, write.position, std::move(pages), write.chunk_bytes, priority);
}

Task<Status> DiskCopy::finish_appends(IoPriority priority) {
  const Semaphore::Permit permit = co_await finish_mutex_.acquire_permit();
  CO_RETURN_IF_ERROR(co_await wait_for_appends());
  if (metadata_.is_sealed || metadata_.length == appended_length_) co_return Status{};
  if (!partial_page_.empty()) {
    PageEncoder encoder(get_identity_checksum(), appended_length_ / kPagePayloadSize);
    encoder.encode_full_pages({partial_page_});
    const Buffer page = encoder.encode_last_page();
    CO_RETURN_IF_ERROR(co_await volume_->write_range(metadata_, appended_length_ / kPagePayloadSize * kPageSize, {page},
                                                     appended_length_ % kPagePayloadSize, priority));
    partial_page_ = {};
  }
  CO_RETURN_IF_ERROR(co_await volume_->commit_writes());
  metadata_.length = appended_length_;
  metadata_.stored_size = get_stored_size(appended_length_);
  co_return Status{};
}

Task<Result<ChunkData>> DiskCopy::read_data(std::uint64_t offset, std::uint64_t length, ReadOptions options) {
  const std::uint64_t end_offset = offset + length;
  if (get_stored_size(end_offset) > metadata_.stored_size) co_return make_damage_error(offset);
  const std::uint64_t end_position =
      std::min(divide_rounding_up(end_offset, kPagePayloadSize) * kPageSize, metadata_.stored_size);
  const std::uint64_t begin_position = offset / kPagePayloadSize * kPageSize;
  const PageRead read{
      offset, end_offset, begin_position, end_position, get_identity_checksum(), options.needs_checksum};
  const DeviceRange positions{begin_position, round_up(end_position - begin_position, kBlockSize)};
  CO_ASSIGN_OR_RETURN(auto decoded,
                      co_await volume_->read_range(metadata_, positions, options, std::bind_front(decode_pages, read)));
  if (const auto* damaged_offset = std::get_if<std::uint64_t>(&decoded)) co_return make_damage_error(*damaged_offset);
  co_return std::get<ChunkData>(std::move(decoded));
}

}  // namespace paldera
