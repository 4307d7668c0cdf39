#include "base/buffer.h"

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "base/buffer_pool.h"
#include "base/check.h"
#include "base/units.h"

namespace paldera {

Buffer Buffer::allocate(std::size_t size) {
  if (size == 0) return {};
  if (BufferPool* const pool = size >= BufferPool::kMinSizeBytes ? find_buffer_pool() : nullptr) {
    if (std::uint8_t* const pooled = pool->allocate_memory(size)) {
      return {std::shared_ptr<std::uint8_t>(pooled, std::bind_front(&BufferPool::free_memory, pool)), size};
    }
  }
  void* memory = size >= kBlockSize ? std::aligned_alloc(kBlockSize, round_up(size, kBlockSize)) : std::malloc(size);
  CHECK(memory != nullptr);
  return {std::shared_ptr<std::uint8_t>(static_cast<std::uint8_t*>(memory), &std::free), size};
}

Buffer Buffer::allocate_zeroed(std::size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::get_slice(std::size_t offset, std::size_t size) const {
  CHECK(offset <= size_ && size <= size_ - offset);
  return {std::shared_ptr<std::uint8_t>(bytes_, data() + offset), size, loop_tag_};
}

std::size_t get_total_size(const BufferList& buffers) {
  std::size_t total_size = 0;
  for (const Buffer& buffer : buffers) total_size += buffer.size();
  return total_size;
}

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) return buffers.front();
  Buffer joined = Buffer::allocate(get_total_size(buffers));
  std::uint8_t* position = joined.data();
  for (const Buffer& buffer : buffers) position = std::copy_n(buffer.data(), buffer.size(), position);
  return joined;
}

BufferList slice_buffers(const BufferList& buffers, std::size_t offset, std::size_t size) {
  BufferList slices;
  for (const Buffer& buffer : buffers) {
    const std::size_t skipped_size = std::min(offset, buffer.size());
    const std::size_t slice_size = std::min(size, buffer.size() - skipped_size);
    if (slice_size > 0) slices.push_back(buffer.get_slice(skipped_size, slice_size));
    offset -= skipped_size;
    size -= slice_size;
  }
  return slices;
}

}  // namespace paldera
