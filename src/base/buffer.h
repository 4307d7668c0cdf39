#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace paldera {

// Alignment of memory, offsets and sizes in device I/O.
inline constexpr std::size_t kBlockSize = 4096;

using ByteSpan = std::span<const std::uint8_t>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// Names the I/O loop that filled a buffer, so that further work on its bytes finds them in the cache.
enum class LoopTag : std::uint8_t {};
inline constexpr LoopTag kNoLoopTag{};

// A reference-counted slice of memory. Copies and slices share the bytes, which must not change once the buffer has
// been passed to a device, a connection or another thread.
class Buffer {
 public:
  Buffer() = default;

  // Uninitialized memory, aligned to kBlockSize if size >= kBlockSize.
  static Buffer allocate(std::size_t size);
  static Buffer allocate_zeroed(std::size_t size);
  static Buffer copy_from(ByteSpan bytes);
  static Buffer copy_from(std::string_view text) { return copy_from(as_byte_span(text)); }

  std::uint8_t* data() const { return bytes_.get(); }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  operator ByteSpan() const { return {data(), size()}; }
  std::string_view as_string_view() const { return {reinterpret_cast<const char*>(data()), size()}; }

  Buffer get_slice(std::size_t offset, std::size_t size) const;

  // Slices inherit the tag.
  LoopTag get_loop_tag() const { return loop_tag_; }
  void set_loop_tag(LoopTag loop_tag) { loop_tag_ = loop_tag; }

 private:
  Buffer(std::shared_ptr<std::uint8_t> bytes, std::size_t size, LoopTag loop_tag = kNoLoopTag)
      : bytes_(std::move(bytes)), size_(size), loop_tag_(loop_tag) {}

  std::shared_ptr<std::uint8_t> bytes_;
  std::size_t size_ : 56 = 0;
  LoopTag loop_tag_ : 8 = kNoLoopTag;
};

using BufferList = std::vector<Buffer>;

std::size_t get_total_size(const BufferList& buffers);
// Copies nothing if `buffers` has one element.
Buffer concatenate_buffers(const BufferList& buffers);
// Returns the part of the concatenation of `buffers` that lies in [offset, offset + size), without copying.
BufferList slice_buffers(const BufferList& buffers, std::size_t offset, std::size_t size);

}  // namespace paldera
